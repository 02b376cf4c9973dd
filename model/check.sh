#!/usr/bin/env bash
# Checks a Spin model. docs/internals/model.md describes the commands.
set -euo pipefail

print_usage() {
  echo "usage: check.sh MODEL verify [BOUND=VALUE]... | MODEL variants | MODEL trace VARIANT" >&2
  exit 2
}

models_directory=$(cd "$(dirname "$0")" && pwd)
model=${1:-}
[[ -f $models_directory/$model/$model.pml ]] || print_usage
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$models_directory"/*.pml "$models_directory/$model"/*.pml "$work_directory"
cd "$work_directory"

# run_verifier OPTIMIZATION DEFINITION...: searches exhaustively and writes result.txt.
run_verifier() {
  definitions=("${@:2}")
  spin "${definitions[@]/#/-D}" -a "$model.pml"
  cc "$1" -w -DSAFETY -DNOREDUCE -DMEMLIM="${MEMORY_LIMIT_MIB:-3000}" -o pan pan.c
  ./pan -n -m100000 -w24 >result.txt
}

report_failure() {
  cat result.txt >&2
  echo "FAILED: $model: $1" >&2
  exit 1
}

verify_model() {
  local bounds=${*:-default bounds}
  run_verifier -O2 "$@"
  grep -q 'errors: 0$' result.txt || report_failure "the search with $bounds has a counterexample"
  if grep -qE 'Search not completed|depth too small' result.txt; then
    report_failure "the search with $bounds is incomplete"
  fi
  echo "$model, $bounds: no violation in $(awk '/states, stored/ { print $1 }' result.txt) states"
}

# A variant that needs other bounds than the defaults has them in a comment on its line.
find_counterexample() {
  local bounds
  mapfile -t bounds < <(grep -hP "^  $1\b" ./*.pml | grep -oP '\w+=\d+')
  run_verifier -O0 VARIANT="$1" "${bounds[@]}"
  grep -q '^pan:1: assertion violated' result.txt || report_failure "$1 has no counterexample"
  if grep -q 'invalid array index' result.txt; then report_failure "$1 has an invalid array index"; fi
  echo "$1: $(sed -n 's/^pan:1: //p' result.txt)"
}

case "${2:-}:$#" in
  verify:*) verify_model "${@:3}" ;;
  variants:2)
    variants=$(grep -ohP '^  \K(Mutant|Witness)\w+' ./*.pml)
    for variant in $variants; do find_counterexample "$variant"; done
    ;;
  trace:3)
    find_counterexample "$3"
    spin "${definitions[@]/#/-D}" -t -p "$model.pml"
    ;;
  *) print_usage ;;
esac
