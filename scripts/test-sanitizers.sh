#!/usr/bin/env bash
# Usage: test-sanitizers.sh [--all]
# Runs the libraries' tests, the simulator and two clusters of the hst program under AddressSanitizer, with its
# leak check, and UndefinedBehaviorSanitizer, and the threaded code under ThreadSanitizer. --all adds the other
# tests of the hst program.
set -euo pipefail
cd "$(dirname "$0")/.."

asan_tests=(c_api chunks client controller crypto feed io journal log_repair replication server simulation storage
  transport)
tsan_tests=(crypto io journal storage)
if [[ $* == --all ]]; then
  asan_tests+=(cli cluster connect ctl directory history node proxy report runner scenario support terminals venue)
  tsan_tests+=(connect directory node runner support)
elif [[ -n $* ]]; then
  echo "usage: $0 [--all]" >&2
  exit 2
else
  export GTEST_FILTER='-PerformanceTest.*' # They take minutes under a sanitizer.
  export HST_TEST_SEEDS=0:25 # Each seed of RandomFaultTest takes about 3 s under a sanitizer.
fi

# build_targets PRESET TARGET...
build_targets() {
  cmake --preset "$1" >/dev/null
  cmake --build "build/$1" --target "${@:2}"
}

# run_tests PRESET NAME...: runs each program NAME_test.
run_tests() {
  ctest --test-dir "build/$1" --output-on-failure --parallel "$(nproc)" \
    --tests-regex "^($(IFS='|' && echo "${*:2}"))_test"
}

scripts/install-packages.sh build test fuzz
build_targets asan "${asan_tests[@]/%/_test}" hst_sim hst_program
build_targets tsan "${tsan_tests[@]/%/_test}"

# A test may ignore the exit status of a node that it stops, so every report goes to a file and fails the script.
report_directory=$PWD/build/sanitizer-reports
rm -rf "$report_directory"
mkdir -p "$report_directory"
trap 'find "$report_directory" -type f -exec cat {} +' EXIT
export {A,UB,T}SAN_OPTIONS="log_path=$report_directory/report"
UBSAN_OPTIONS+=:print_stacktrace=1

# The sweeps have a low priority, so they use the cores that the tests leave idle.
run_sweep() { nice -n 19 build/asan/hst_sim --suite "$1" --seeds "1-$2" --jobs "$(nproc)"; }
run_sweeps() {
  for suite in transport calls replication; do run_sweep "$suite" 500; done
  for suite in machines server accounts; do run_sweep "$suite" 250; done
  for suite in controller edges messages spans; do run_sweep "$suite" 100; done
}

job_ids=()
run_tests asan "${asan_tests[@]}" &
job_ids+=($!)
run_tests tsan "${tsan_tests[@]}" &
job_ids+=($!)
run_sweeps &
job_ids+=($!)
failure_count=0
for job_id in "${job_ids[@]}"; do wait "$job_id" || ((++failure_count)); done
# These have timeouts, so they follow the load.
PATH=$PWD/build/asan:$PATH python3 -B -m tests.system.regression \
  test_nodes_keep_no_descriptor_of_finished_requests test_upgrade_keeps_stored_accounts_session_events_and_cursor
((failure_count == 0))
[[ -z $(ls "$report_directory") ]]
