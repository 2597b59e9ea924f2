#!/usr/bin/env bash
# Usage: install-packages.sh GROUP...
# Installs the missing Debian packages of the groups in packages.txt, with sudo if needed.
set -euo pipefail

missing_packages=()
for group in "$@"; do
  packages=$(sed -n "s/^$group //p" "$(dirname "$0")/packages.txt")
  if [[ -z $packages ]]; then
    echo "packages.txt has no group named '$group'" >&2
    exit 2
  fi
  for package in $packages; do
    if [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing_packages+=("$package")
    fi
  done
done
((${#missing_packages[@]} > 0)) || exit 0

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

echo "Installing ${missing_packages[*]}" >&2
run_as_root apt-get -qq update
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600 \
  install --no-install-recommends "${missing_packages[@]}"

# These packages start system-wide services, but EpochFS and its tests run their own processes.
declare -A services=([etcd-server]=etcd [prometheus]=prometheus [samba]="smbd nmbd")
for package in "${missing_packages[@]}"; do
  for service in ${services[$package]:-}; do
    run_as_root invoke-rc.d "$service" stop
    run_as_root update-rc.d "$service" disable
  done
done
