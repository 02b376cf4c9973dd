#!/usr/bin/env bash
# Installs missing dependencies and builds build/release/hst and the libraries.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build
cmake --preset release >&2
cmake --build build/release --target hst_check_layers hst_program hst_shared >&2
