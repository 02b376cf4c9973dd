#!/usr/bin/env bash
# Checks the Spin model. docs/model.md describes the commands.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$model_directory"/*.pml "$work_directory"
cd "$work_directory"

# run_verifier OPTIMIZATION DEFINITION...: searches exhaustively and writes result.txt.
run_verifier() {
  spin "${@:2}" -a handoff.pml
  cc "$1" -w -DSAFETY -DNOREDUCE -DMEMLIM=12000 -o pan pan.c
  ./pan -n -m1000 -w24 >result.txt
}

report_failure() {
  cat result.txt >&2
  echo "FAILED: $1" >&2
  exit 1
}

verify_model() {
  local bounds="attempts=$1 bytes=$2"
  run_verifier -O2 -DATTEMPT_COUNT="$1" -DBYTE_COUNT="$2"
  grep -q 'errors: 0$' result.txt || report_failure "$bounds has a counterexample"
  if grep -qE 'Search not completed|depth too small' result.txt; then
    report_failure "the search of $bounds is incomplete"
  fi
  echo "$bounds: no violation in $(awk '/states, stored/ { print $1 }' result.txt) states"
}

find_counterexample() {
  definitions=(-DVARIANT="$1" -DBYTE_COUNT=1)
  if [[ $1 == WitnessThree* ]]; then definitions+=(-DATTEMPT_COUNT=3); fi
  run_verifier -O0 "${definitions[@]}"
  grep -q '^pan:1: assertion violated' result.txt || report_failure "$1 has no counterexample"
  if grep -q 'invalid array index' result.txt; then report_failure "$1 has an invalid array index"; fi
  echo "$1: $(sed -n 's/^pan:1: //p' result.txt)"
}

case "${1:-}:$#" in
  verify:3) verify_model "$2" "$3" ;;
  large:1) verify_model 4 2 ;;
  variants:1)
    variants=$(grep -oP '^  \K(Mutant|Witness)\w+' state.pml)
    for variant in $variants; do find_counterexample "$variant"; done
    ;;
  trace:2)
    find_counterexample "$2"
    spin "${definitions[@]}" -t -p handoff.pml
    ;;
  *)
    echo "usage: check.sh verify ATTEMPT_COUNT BYTE_COUNT | large | variants | trace VARIANT" >&2
    exit 2
    ;;
esac
