# A destructor's write failed at Python's exit

**Problem.** The client closed after the `atexit` handlers, but before the destructors of global objects. Their writes raised, which Python
prints and ignores, so the exit code was 0. If a daemon thread held the result of `gc.get_objects()`, the close never ran.

**Options.**

| Option | Result |
| --- | --- |
| Leave the files to the garbage collector, and disconnect in a C `atexit` handler | It finalizes a cycle in any order, so a file can close before its `GzipFile` |
| Flush at exit, and write through afterwards | `BufferedWriter` has no such mode, a bound `write` bypasses any patch, and a `GzipFile` still needs its close |
| Close from an object in `sys` or in the interpreter's state | The globals of `os` and `gzip` are `None` by then |
| **Close from a module that an exit handler adds to `sys.modules`** | Chosen |

CPython's finalization empties `sys.modules`, collects the garbage, which runs the destructors of global objects, and then clears the modules that
are still reachable, the newest first. So an object in the newest module is released after those destructors, and while every other module still works.
Until then the client holds its writable files and their wrappers, so that the collector closes none. It has flushed its own files before.

**Where it does not apply.** By that time a daemon thread has stopped with its locks held, and closing a buffered file whose lock it holds aborts
the interpreter. So if a running thread has used the client, the close stays after the exit handlers, and a destructor's call raises as before.
[A later change](python-destructor-beside-a-daemon-thread.md) limits that to the files that the thread has used.
A forked worker ends with `os._exit`, and runs no such destructor.

**A bug found on the way.** On Python 3.12 the destructors did not run at all. The search for wrappers unfreezes the heap and freezes it again if
`gc.get_freeze_count()` was positive, which there it always is. So each close with a writable file had frozen every object of the program.

**Tests.** `test_library_process_events.py`, run on Python 3.11, 3.12 and 3.13.
