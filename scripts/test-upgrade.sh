#!/usr/bin/env bash
# Usage: test-upgrade.sh [COMMIT [UNITTEST_OPTION...]]
# Builds each earlier release, or the one at COMMIT, from the git history, and tests its clients and an upgrade from it under load.
# HST_RELEASED_PROGRAM and HST_BUILD_DIRECTORY select existing builds of COMMIT and of this checkout.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
commits=(9cff477 e07677a 2aa85e4 2217f52b)
(($# == 0)) || commits=("$1")

[[ -n ${HST_BUILD_DIRECTORY:-} ]] || "$root/scripts/build.sh"
PATH=$(realpath "${HST_BUILD_DIRECTORY:-$root/build/release}"):$PATH
for commit in "${commits[@]}"; do
  source_directory=$root/build/released/$commit
  if [[ -z ${HST_RELEASED_PROGRAM:-} ]]; then
    mkdir -p "$source_directory"
    git -C "$root" archive "$commit" | tar -x -C "$source_directory"
    "$source_directory/scripts/build.sh"
  fi
  HST_RELEASED_PROGRAM=${HST_RELEASED_PROGRAM:-$source_directory/build/release/hst} \
    python3 -B -m unittest discover -v -s "$root/tests/system/upgrade" -p "test_$commit.py" "${@:2}"
done
