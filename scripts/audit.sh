#!/usr/bin/env bash
# Usage: audit.sh [--soak] [OPTION...]
# Audits the echo and the orders application under random faults. docs/internals/audit.md lists the options.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ${1:-} == --soak ]]; then
  set -- --duration 1800 --clients 4 "${@:2}"
fi
scripts/install-packages.sh test
scripts/build.sh
export PYTHONPATH=$PWD/python LD_LIBRARY_PATH=$PWD/build/release/src
printf '%s\n' echo orders | xargs -P 2 -I {} python3 -m tests.system.audit run {} "$@"
