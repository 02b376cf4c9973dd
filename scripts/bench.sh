#!/usr/bin/env bash
# Usage: bench.sh CASE [--json] [OPTION...]
# Builds and runs one benchmark. --help lists the cases and options.
set -euo pipefail
root=$(dirname "$0")/..

"$root/scripts/install-packages.sh" build test
cmake -S "$root" --preset release -DHST_BUILD_TESTS=ON >&2
cmake --build "$root/build/release" --target hst_bench >&2
ulimit -n "$(ulimit -H -n)"
exec "$root/build/release/hst_bench" "$@"
