#!/usr/bin/env bash
# Follows "From source" in docs/guides/installation.md with a temporary prefix. It proves most in a checkout with no build.
set -euo pipefail
cd "$(dirname "$0")/.."
prefix=$(mktemp -d)
trap 'rm -rf "$prefix"' EXIT

scripts/build.sh
cmake --install build/release --prefix "$prefix" >/dev/null
"$prefix/bin/hst" --version
