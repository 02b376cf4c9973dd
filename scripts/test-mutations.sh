#!/usr/bin/env bash
# Usage: test-mutations.sh [HST_SIM_OPTION...]
# Introduces one bug at a time into a copy of the source in build/mutations, and requires that a simulator seed
# or a scripted case fails for each.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test
rm -rf build/mutations
mkdir -p build/mutations
git ls-files -z | xargs -0 cp --parents --target-directory=build/mutations
cd build/mutations
cmake --preset release -DHST_BUILD_TESTS=ON -DCMAKE_COMPILE_WARNING_AS_ERROR=OFF >/dev/null

options=("$@")
missed_count=0
ulimit -c 0

build_simulator() {
  cmake --build build/release --target hst_sim simulation_test >build.log || { cat build.log && exit 1; }
}

run_simulations() {
  build/release/hst_sim --seeds 1-10000 --max-failures 1 "${options[@]}" >seeds.log 2>&1 &&
    build/release/tests/simulation/simulation_test 2>&1 | sed -n '/FAILED/p' >seeds.log
}

# check_mutation DESCRIPTION FILE OLD_TEXT NEW_TEXT
check_mutation() {
  local description=$1 file=src/$2 old_text=$3 new_text=$4 original
  original=$(<"$file")
  if [[ $original != *"$old_text"* ]]; then
    echo "OUTDATED $description: $file no longer contains '$old_text'"
    missed_count=$((missed_count + 1))
    return
  fi
  printf '%s\n' "${original/"$old_text"/"$new_text"}" >"$file"
  build_simulator
  if run_simulations; then
    echo "MISSED $description"
    missed_count=$((missed_count + 1))
  else
    printf 'caught %s\n    %s\n' "$description" "$(head -n 1 seeds.log)"
  fi
  printf '%s\n' "$original" >"$file"
}

build_simulator
if ! run_simulations; then
  cat seeds.log
  echo "the unmodified source must pass first" >&2
  exit 1
fi

check_mutation "acknowledging before the sync" endpoint/connection.cpp \
  '!context_.config.defer_acknowledgement' 'true'
check_mutation "delivering after the freeze request" endpoint/server_connection.cpp \
  '? Access::kSendOnly' '? Access::kFull'
check_mutation "resuming on a timeout" handoff/source.cpp \
  'Trigger::kCancel, describe_timeout()' 'Trigger::kAbortOutcome, describe_timeout()'
check_mutation "a source that votes twice" handoff/source.cpp \
  'to_trigger(message->verdict)' \
  'message->verdict == Verdict::kCommitVote ? Trigger::kCommitOutcome : to_trigger(message->verdict)'
check_mutation "activating on one vote" handoff/target.cpp \
  'apply_trigger(Trigger::kState);' 'apply_trigger(Trigger::kState); apply_trigger(Trigger::kCommitOutcome);'
check_mutation "counting expiry as a vote" handoff/target.cpp \
  'ForgottenMessage{}' 'VerdictMessage{Verdict::kAborted}'
check_mutation "trusting the SACKs of an earlier epoch" stream/segment_sender.cpp \
  'buffer.forget_receipts();' ''
check_mutation "storing the wrong part of an overlapping segment" stream/receive_buffer.cpp \
  'data.last(' 'data.first('
check_mutation "omitting FIN from STATE" stream/send_buffer.cpp \
  'state.has_written_fin = is_finished_;' ''
check_mutation "acknowledging FIN while frozen" handoff/source.cpp \
  'get_acknowledged_offset()' 'get_saved_offset()'
check_mutation "omitting Readable after an abort" endpoint/connection.cpp \
  'readiness_.rearm_readable(stream_.get_receive_buffer().get_consumed_offset());' ''
check_mutation "delivering after a fence" endpoint/server_connection.cpp \
  'handle_fence() {' \
  'handle_fence() { if (!has_ended()) return {DeliveryState::kDelivered, get_info().consumed_offset};'
check_mutation "answering a fence before the application settles" endpoint/server_connection.cpp \
  'if (!is_closed()) return DeliveryAnswer' 'if (false) return DeliveryAnswer'
check_mutation "not asking a target that has the client's consent" endpoint/client_connection.cpp \
  'if (has_consented()) resolver_' 'if (false) resolver_'
check_mutation "treating an unknown answer as no delivery" endpoint/final_offset_resolver.cpp \
  'answer.state == DeliveryState::kUnknown' 'false'
check_mutation "not following a rebinding" endpoint/server_connection.cpp \
  'source != channel_->get_peer_address()' 'channel_->get_peer_address().port == 0'
check_mutation "leaking an expired handshake" endpoint/listener.cpp \
  'table_.release_route(' '(void)('
check_mutation "committing the log without a sync" storage/segment_writer.cpp \
  'active_.file->sync_data();' ''

((missed_count == 0))
