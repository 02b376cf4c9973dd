#!/usr/bin/env bash
# Usage: install-packages.sh GROUP...
# Installs the Debian packages of scripts/packages-GROUP.txt that are missing. A line is PACKAGE [ONLY_ARCHITECTURE].
set -euo pipefail
cd "$(dirname "$0")"

missing_packages=()
for group in "$@"; do
  while read -r package architecture; do
    [[ -z $architecture || $architecture == "$(dpkg --print-architecture)" ]] || continue
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done <"packages-$group.txt"
done
((${#missing_packages[@]} > 0)) || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
echo "installing ${missing_packages[*]}" >&2
"${apt_get[@]}" update >&2
"${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}" >&2
