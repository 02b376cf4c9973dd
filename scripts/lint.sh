#!/usr/bin/env bash
# Usage: lint.sh [PATH...]
# Checks the format of, and lints, the tracked files under each PATH. Warnings are errors.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test lint

paths=("$@")
list_files() { git ls-files -- "${paths[@]}" | grep -E "$1" || true; }

list_files '\.(c|cpp|h)$' | xargs -r clang-format-19 --dry-run --Werror
list_files '\.sh$|^packaging/debian/p|^\.ci/run$' | xargs -r shellcheck
list_files '\.lua$' | xargs -r luacheck --quiet
list_files '\.py$' | xargs -r black --quiet --check --diff --line-length 110
list_files '\.py$' | xargs -r flake8 --max-line-length 110 --extend-ignore E203
# Each directory is checked separately, because scripts in different directories may have the same name.
list_files '\.py$' | xargs -r dirname | sort -u | MYPYPATH=python:clients/conformance xargs -r -n 1 mypy --strict --no-error-summary
[[ -z $(list_files '\.(java|ts|m?js)$') ]] || scripts/build-clients.sh --lint

# Configures build/lint. The whole tree is linted as unity batches, because most of the time goes to the headers.
list_translation_units() {
  local configure=(cmake --preset release -B build/lint -DHST_BUILD_TESTS=ON)
  if ((${#paths[@]} > 0)); then
    "${configure[@]}" -DCMAKE_UNITY_BUILD=OFF >/dev/null
    list_files '\.(c|cpp)$'
  else
    "${configure[@]}" -UCMAKE_UNITY_BUILD >/dev/null
    grep -oP '"file": "\K[^"]+' build/lint/compile_commands.json
  fi
}

list_translation_units | xargs -r -d '\n' -n 1 -P "${LINT_JOBS:-$(nproc)}" clang-tidy-19 -p build/lint --quiet
