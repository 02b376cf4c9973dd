#!/usr/bin/env bash
# Usage: test.sh [CTEST_OPTION...]
# Installs missing dependencies, builds everything and runs the tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test package
scripts/unpack-servers.sh
scripts/build-clients.sh --test
cmake --preset release -DHST_BUILD_TESTS=ON
cmake --build build/release --parallel "$(nproc)"
ctest --test-dir build/release --output-on-failure --parallel "$(nproc)" "$@"
