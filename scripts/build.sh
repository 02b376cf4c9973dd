#!/usr/bin/env bash
# Installs missing dependencies and builds build/release/hst and the libraries that `cmake --install` needs.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build
cmake --preset release >&2
cmake --build build/release --target hst_check_layers hst_program hst_server_shared hst_shared hst_static >&2
