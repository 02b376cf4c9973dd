#!/usr/bin/env bash
# Usage: fuzz.sh [LIBFUZZER_OPTION...]
# Builds the fuzzers in tests/fuzz with AddressSanitizer and UndefinedBehaviorSanitizer, and runs each for a
# fixed number of inputs from a fixed seed. Options override that, for example:
# fuzz.sh -seed=0 -runs=-1 -max_total_time=600
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test fuzz
cmake -S . -B build/fuzz -G Ninja -DHST_BUILD_TESTS=ON -DCMAKE_CXX_COMPILER=clang++-19 \
  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
  -DCMAKE_CXX_FLAGS="-O1 -g1 -D_GLIBCXX_ASSERTIONS -fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all" \
  >/dev/null
cmake --build build/fuzz --target fuzzers

# run_fuzzer SOURCE LIBFUZZER_OPTION...
run_fuzzer() {
  local fuzzer=build/fuzz/${1%.cpp} run_count launcher=()
  case $fuzzer in # Each count takes up to about 5 s.
    *log_fuzzer) run_count=3000 ;;
    *fec_fuzzer) run_count=20000 ;;
    *) run_count=100000 ;;
  esac
  # Compared pointers guide the mutations, so only fixed addresses give the same inputs in each run.
  if setarch --addr-no-randomize true 2>/dev/null; then launcher=(setarch --addr-no-randomize); fi
  if ! "${launcher[@]}" "$fuzzer" -seed=1 -runs=$run_count -artifact_prefix="$fuzzer-" "${@:2}" 2>"$fuzzer.log"; then
    tail -n 60 "$fuzzer.log"
    return 1
  fi
  echo "${fuzzer##*/}: $(grep DONE "$fuzzer.log")"
}

export -f run_fuzzer
printf '%s\n' tests/fuzz/*_fuzzer.cpp | xargs -P "$(nproc)" -I{} bash -c 'run_fuzzer "$@"' bash {} "$@"
