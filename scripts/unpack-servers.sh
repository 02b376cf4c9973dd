#!/usr/bin/env bash
# Usage: unpack-servers.sh
# Unpacks Debian's etcd, etcdctl and promtool into build/servers. Installing their packages would also
# enable and start system services.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ ! -d build/servers ]] || exit 0
mkdir -p build
download_directory=$(mktemp -d "$PWD/build/download.XXXXXX")
trap 'rm -rf "$download_directory"' EXIT
cd "$download_directory"

# Private package lists need no root. From Debian 13 on, promtool is a package of its own.
mkdir lists
apt_get=(apt-get -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
"${apt_get[@]}" update
"${apt_get[@]}" download '?name("^(etcd-client|etcd-server|prometheus|promtool)$")'
for package in *.deb; do dpkg-deb --extract "$package" servers; done
mv servers ..
