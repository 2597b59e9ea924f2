#!/usr/bin/env bash
# Usage: test-kernel.sh 6.1|6.12 [PYTEST_ARGUMENT...]
# Boots that kernel of Debian 12 under QEMU, and runs the mount tests or the given tests on it. The
# guest needs no KVM, has no network device, and can write only to the build directory.
# EPOCHFS_BUILD_DIRECTORY selects an existing build.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-} in
  6.1) metapackage=linux-image-amd64 ;;
  6.12) metapackage=linux-image-6.12-amd64 ;;
  *)
    echo "expected the kernel version 6.1 or 6.12, got '${1:-}'" >&2
    exit 2
    ;;
esac
shift

scripts/install-packages.sh run test kernel
if [[ -z ${EPOCHFS_BUILD_DIRECTORY:-} ]]; then scripts/build.sh all; fi
build_directory=$(realpath "${EPOCHFS_BUILD_DIRECTORY:-build/release}")
PATH=$PATH:/usr/sbin
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT

package=$(apt-cache depends "$metapackage" | awk '$1 == "Depends:" {print $2}')
release=${package#linux-image-}
kernel_directory=$PWD/build/kernels/$release

# Installing the package would change the host's boot loader.
unpack_kernel() {
  (cd "$temporary_directory" && apt-get -qq download "$package" && dpkg -x ./*.deb kernel)
  depmod --basedir "$temporary_directory/kernel" "$release"
  mkdir -p "$(dirname "$kernel_directory")"
  mv "$temporary_directory/kernel" "$kernel_directory"
}

# The arguments are the guest's command.
write_initramfs() {
  local root=$temporary_directory/initramfs
  mkdir -p "$root/modules"
  cp /bin/busybox "$root"
  cp scripts/test-kernel-init.sh "$root/init"
  modprobe --dirname "$kernel_directory" --set-version "$release" --show-depends --all \
    virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 fuse |
    awk '$1 == "insmod" && !seen[$2]++ {print 100 + NR, $2}' |
    while read -r load_order module; do
      xz --decompress --force --stdout "$module" >"$root/modules/$load_order.ko"
    done
  printf '%s\n' "$PWD" "$build_directory" >"$root/directories"
  echo "cd ${PWD@Q} && EPOCHFS_BUILD_DIRECTORY=${build_directory@Q} ${*@Q}" >"$root/command"
  (cd "$root" && find . | cpio --quiet --create --format=newc) >"$temporary_directory/initrd"
}

[[ -d $kernel_directory ]] || unpack_kernel
cpu_count=$(($(nproc) < 8 ? $(nproc) : 8))
# With a cluster for each emulated CPU, etcd misses its timeouts.
write_initramfs /usr/bin/python3 -m pytest --numprocesses="$(((cpu_count + 1) / 2))" --dist=loadfile \
  -p no:cacheprovider -o 'python_files=test_mount*.py' "$@"
truncate --size=64G "$temporary_directory/disk"
mkfs.ext4 -q -E lazy_journal_init "$temporary_directory/disk"

export_options=local,security_model=none,multidevs=remap
qemu-system-x86_64 -nodefaults -no-reboot -display none -nic none \
  -accel tcg,thread=multi -cpu Westmere -smp "$cpu_count" -m 8G \
  -kernel "$kernel_directory/boot/vmlinuz-$release" -initrd "$temporary_directory/initrd" \
  -append "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable" \
  -serial stdio -serial "file:$temporary_directory/exit-code" \
  -drive "file=$temporary_directory/disk,format=raw,if=virtio,cache=unsafe" \
  -virtfs "$export_options,mount_tag=usr,path=/usr,readonly=on" \
  -virtfs "$export_options,mount_tag=etc,path=/etc,readonly=on" \
  -virtfs "$export_options,mount_tag=source,path=$PWD,readonly=on" \
  -virtfs "$export_options,mount_tag=build,path=$build_directory" </dev/null

exit_code=$(tr -cd 0-9 <"$temporary_directory/exit-code")
exit "${exit_code:?the guest stopped before the tests ended}"
