#!/usr/bin/env bash
# Installs missing dependencies and builds the Debian package, build/package/hst_VERSION_ARCHITECTURE.deb.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build package
# This prefix selects Debian's multiarch library directory.
cmake --preset release -B build/package -DCMAKE_INSTALL_PREFIX=/usr
cmake --build build/package --target package
