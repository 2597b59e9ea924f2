#!/busybox sh
# shellcheck shell=dash
# Process 1 of the guest of test-kernel.sh. Runs /command on the host's programs, and writes its exit
# code to the second serial port.
set -e

mount_directory() {
  mkdir -p "/guest$3"
  mount -t "$1" -o "${4:-rw}" "$2" "/guest$3"
}

/busybox mkdir /bin
/busybox --install -s /bin
for module in /modules/*; do insmod "$module"; done
ip link set lo up
hostname localhost
{ read -r source_directory && read -r build_directory; } </directories

share_options=trans=virtio,cache=loose,msize=512000
mount_directory tmpfs tmpfs / mode=755
mount_directory proc proc /proc
mount_directory sysfs sysfs /sys
mount_directory fusectl fusectl /sys/fs/fuse/connections
mount_directory devtmpfs devtmpfs /dev
mount_directory tmpfs tmpfs /dev/shm
mount_directory ext4 /guest/dev/vda /tmp noinit_itable
mount_directory none /guest/tmp /var/tmp bind
mount_directory 9p usr /usr "$share_options"
mount_directory 9p etc /etc "$share_options"
mount_directory 9p source "$source_directory" "$share_options"
mount_directory 9p build "$build_directory" "$share_options"
chmod 1777 /guest/tmp
chmod 666 /guest/dev/fuse
mkdir /guest/run
ln -s usr/bin usr/sbin usr/lib usr/lib64 /guest
ln -s /proc/self/fd /guest/dev/fd

ulimit -Hn 524288 # As under systemd.
export PATH=/usr/sbin:/usr/bin LANG=C.UTF-8 HOME=/tmp TERM=dumb EPOCHFS_SMALL_CLUSTERS=1
export EPOCHFS_BUSY_POLL=0 # Polling starves the other processes of an emulated CPU.
exec /busybox switch_root /guest /bin/bash -c \
  "uname -sr; $(/busybox cat /command); echo \$? >/dev/ttyS1; busybox poweroff -f"
