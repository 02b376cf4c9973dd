#!/usr/bin/env bash
# Usage: bench.sh CASE [--json] [OPTION...]
#        bench.sh suite [OPTION...]
# Builds and runs one benchmark, or each published one. --help lists the cases and options.
set -euo pipefail
root=$(dirname "$0")/..

"$root/scripts/install-packages.sh" build test
cmake -S "$root" --preset release -DHST_BUILD_TESTS=ON >&2
cmake --build "$root/build/release" --target hst_bench >&2
if [[ ${1-} == log_group || ${1-} == suite ]]; then "$root/scripts/unpack-servers.sh" >&2; fi
PATH=$PATH:$(realpath "$root")/build/servers/usr/bin
ulimit -n "$(ulimit -H -n)"
if [[ ${1-} == suite ]]; then
  exec python3 "$root/bench/run_suite.py" --program "$root/build/release/hst_bench" "${@:2}"
fi
exec "$root/build/release/hst_bench" "$@"
