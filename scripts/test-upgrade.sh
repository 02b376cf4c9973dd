#!/usr/bin/env bash
# Usage: test-upgrade.sh
# Builds release 0.1.0 from the git history, and tests its clients and an upgrade from it under load.
# HST_RELEASED_PROGRAM and HST_BUILD_DIRECTORY select existing builds of that release and of this checkout.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
released_commit=9cff477

if [[ -z ${HST_RELEASED_PROGRAM:-} ]]; then
  source_directory=$root/build/released
  mkdir -p "$source_directory"
  git -C "$root" archive "$released_commit" | tar -x -C "$source_directory"
  "$source_directory/scripts/build.sh"
  export HST_RELEASED_PROGRAM=$source_directory/build/release/hst
fi
[[ -n ${HST_BUILD_DIRECTORY:-} ]] || "$root/scripts/build.sh"
PATH=${HST_BUILD_DIRECTORY:-$root/build/release}:$PATH exec python3 -B -m unittest discover -v -s "$root/tests/upgrade"
