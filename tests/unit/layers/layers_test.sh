#!/usr/bin/env bash
# Usage: layers_test.sh DEPENDENCY_FILE
# Runs the layer check, with the project's real dependencies, on trees that have one #include each.
set -euo pipefail

dependency_file=$1
check_script=$(dirname "$0")/../../../cmake/check_layers.cmake
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
failure_count=0

# check_include EXPECTED_RESULT SOURCE INCLUDE_OPERAND HEADER
check_include() {
  local expected_result=$1 source=$2 operand=$3 header=$4 actual_result=accepted tree output
  tree=$(mktemp -d -p "$temporary_directory")
  mkdir -p "$tree/${source%/*}" "$tree/${header%/*}"
  touch "$tree/$header"
  echo "#include $operand" >"$tree/$source"
  if ! output=$(cmake -DSOURCE_DIRECTORY="$tree" -DDEPENDENCY_FILE="$dependency_file" -P "$check_script" 2>&1); then
    actual_result=rejected
    [[ $output == *"$source includes $header"* ]] || actual_result="another error"
  fi
  if [[ $actual_result != "$expected_result" ]]; then
    echo "$source with #include $operand: expected $expected_result, found $actual_result: $output"
    failure_count=$((failure_count + 1))
  fi
}

check_include accepted src/endpoint/a.cpp '"wire/codec.h"' src/wire/codec.h
check_include accepted src/io/a.cpp '"hst/endpoint.h"' include/hst/endpoint.h
check_include accepted apps/ctl/a.cpp '"hst/event_loop.h"' include/hst/event_loop.h
check_include accepted apps/ctl/a.cpp '"support/files.h"' src/support/files.h
check_include accepted sim/cli/a.cpp '"handoff/transitions.h"' src/handoff/transitions.h
check_include accepted bench/not_built/a.cpp '"support/files.h"' src/support/files.h

check_include rejected src/wire/a.h '"handoff/transitions.h"' src/handoff/transitions.h
check_include rejected src/wire/a.h '<handoff/transitions.h>' src/handoff/transitions.h
check_include rejected src/wire/a.h '"../handoff/transitions.h"' src/handoff/transitions.h
check_include rejected src/crypto/aes_gcm/a.cpp '"wire/codec.h"' src/wire/codec.h
check_include rejected src/endpoint/a.cpp '"hst/event_loop.h"' include/hst/event_loop.h
check_include rejected include/hst/a.h '"base/check.h"' src/base/check.h
check_include rejected apps/ctl/a.cpp '"src/base/range_set.h"' src/base/range_set.h
check_include rejected src/support/a.cpp '"apps/venue/messages.h"' apps/venue/messages.h
check_include rejected apps/venue/a.cpp '"server/context.h"' src/server/context.h
check_include rejected src/server/a.cpp '"hst/event_loop.h"' include/hst/event_loop.h

((failure_count == 0))
