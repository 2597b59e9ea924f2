# Hot reference files and shared software

## Mappings and programs

The pages of a hidden inode were freed at the file's last close, so each run of a program loaded its libraries and its mapped index again.
An import of pandas and SciPy read 103 MB through the mount, of which 66 MB were pages of shared libraries.

`RetainedPages` now keeps the hidden inode of a closed file. No program can reach it, so it needs no lease, and no writer waits for it. The
next open uses it only if the content version is the same and the client holds a read grant. The grant matters: another client's page
grant changes the content without a new version, and its start drops pages only on the mounts that have the file open.

| Six processes copy a mapping of 512 MiB, s (load average 20 to 40) | Local disk | Mount |
| --- | --- | --- |
| Before | 0.14; 0.15 | 0.49; 0.50 |
| With retained pages | 0.18; 0.17; 0.27 | 0.28; 0.25; 0.16 |
