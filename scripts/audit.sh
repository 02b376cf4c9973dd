#!/usr/bin/env bash
# Usage: audit.sh [--soak] [--seed N] [--duration SECONDS] [--liveness-timeout SECONDS] [--clients N] [--survivable]
# Audits the echo and the orders application under random faults; see docs/audit.md.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ${1:-} == --soak ]]; then
  set -- --duration 1800 --clients 4 "${@:2}"
fi
scripts/install-packages.sh test
scripts/build.sh
printf '%s\n' echo orders | xargs -P 2 -I {} python3 -m tests.audit run {} "$@"
