#!/usr/bin/env bash
# Usage: run.sh [SCENARIO [OPTION...]]
# Builds the program and runs SCENARIO, by default scenarios/demo.toml.
set -euo pipefail
root=$(dirname "$0")/..

"$root/scripts/build.sh"
exec "$root/build/release/hst" run "${1:-$root/scenarios/demo.toml}" "${@:2}"
