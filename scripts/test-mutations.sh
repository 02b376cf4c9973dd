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

run_seeds() {
  build/release/hst_sim --suite "$suite" --seeds 1-10000 --max-failures 1 "${options[@]}" >seeds.log 2>&1
}

run_scripted_cases() {
  build/release/tests/simulation/simulation_test --gtest_fail_fast 2>&1 | sed -n '/FAILED/p' >seeds.log
}

# check_mutation DESCRIPTION FILE OLD_TEXT NEW_TEXT: runs the seeds of $suite.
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
  if run_seeds && run_scripted_cases; then
    echo "MISSED $description"
    missed_count=$((missed_count + 1))
  else
    printf 'caught %s\n    %s\n' "$description" "$(head -n 1 seeds.log)"
  fi
  printf '%s\n' "$original" >"$file"
}

require_success() {
  "$@" && return
  cat seeds.log
  echo "the unmodified source must pass first" >&2
  exit 1
}

build_simulator
require_success run_scripted_cases
for suite in transport calls replication machines server accounts; do require_success run_seeds; done

suite=transport
check_mutation "acknowledging before the application does" connection/connection.cpp \
  'group_.profile.defers_acknowledgement ?' 'false ?'
check_mutation "acknowledging before the commit" connection/server_connection.cpp \
  'void ServerConnection::hold_output() {' \
  'void ServerConnection::hold_output() { acknowledgement_gate_.handle_commit(get_info().consumed_offset);'
check_mutation "handing off before the last commit" connection/server_connection.cpp \
  'context_.recorder.is_committed(last_batch_)}' 'true}'
check_mutation "telling the client the vote on a provisional STATE" handoff/target.cpp \
  'if (!is_state_provisional_) await_source_vote();' 'await_source_vote();'
check_mutation "delivering after the freeze request" connection/server_connection.cpp \
  '? Access::kSendOnly' '? Access::kFull'
check_mutation "resuming on a timeout" handoff/source.cpp \
  'Trigger::kCancel, describe_timeout()' 'Trigger::kAbortOutcome, describe_timeout()'
check_mutation "a source that votes twice" handoff/source.cpp \
  'to_trigger(message->vote)' \
  'message->vote == Vote::kCommitVote ? Trigger::kCommitOutcome : to_trigger(message->vote)'
check_mutation "activating on one vote" handoff/target.cpp \
  'refusal.value_or(Reason{}));' 'refusal.value_or(Reason{})); apply_trigger(Trigger::kCommitOutcome);'
check_mutation "counting expiry as a vote" handoff/target.cpp \
  'ForgottenMessage{}' 'VoteMessage{Vote::kAborted}'
check_mutation "trusting the SACKs of an earlier epoch" stream/segment_sender.cpp \
  'buffer.forget_receipts();' ''
check_mutation "storing the wrong part of an overlapping segment" stream/receive_buffer.cpp \
  'data.last(' 'data.first('
check_mutation "omitting FIN from STATE" stream/send_buffer.cpp \
  'state.has_written_fin = is_finished_;' ''
check_mutation "acknowledging FIN while frozen" handoff/source.cpp \
  'get_acknowledged_offset()' 'get_saved_offset()'
check_mutation "omitting Readable after an abort or a stall" connection/connection.cpp \
  'readiness_.rearm_readable(stream_.get_receive_buffer().get_consumed_offset());' ''
check_mutation "delivering after a fence" connection/server_connection.cpp \
  'handle_client_fence() {' \
  'handle_client_fence() { if (!has_ended()) return {DeliveryState::kDelivered, get_info().consumed_offset};'
check_mutation "answering a fence before the last acknowledgement" connection/server_connection.cpp \
  'if (!is_closed()) return DeliveryAnswer' 'if (false) return DeliveryAnswer'
check_mutation "not asking a target that has the client's consent" connection/client_connection.cpp \
  'if (has_consented()) resolver_' 'if (false) resolver_'
check_mutation "treating an unknown answer as no delivery" connection/final_offset_resolver.cpp \
  'has_state(owner, DeliveryState::kUnknown)' 'false'
check_mutation "not following a rebinding" connection/server_connection.cpp \
  'address != channel_->get_peer_address()' 'channel_->get_peer_address().port == 0'
check_mutation "leaking an expired handshake" endpoint/listener.cpp \
  'table_.release_route(' '(void)('
check_mutation "committing the log without a sync" storage/segment_writer.cpp \
  'active_.file->sync_data();' ''

suite=calls
check_mutation "sending a reply before the commit" connection/server_connection.cpp \
  'set_release_limit(output.send_end_offset)' 'set_release_limit(stream_.get_send_buffer().get_end_offset())'
check_mutation "freezing with the state of an earlier attempt" connection/server_connection.cpp \
  'epoch == last_epoch_' 'true'
check_mutation "not telling the target that a frozen source has closed" connection/server_connection.cpp \
  'source->forward_end_request(request);' ''

suite=replication
check_mutation "counting a restarted member in a majority" consensus/generation.cpp \
  'supporters[slot] == members[slot].original' 'true'
check_mutation "committing with one copy" consensus/leader.cpp \
  'group_.is_quorum(supporters)' 'true'
check_mutation "leading without the best copy of the voters" consensus/candidate.cpp \
  'if (best_suffix_)' 'if (false)'
check_mutation "confirming entries before their sync" consensus/follower.cpp \
  'term, synced.end_index}' 'term, replica.get_end_index()}'
check_mutation "appending the records of a fenced ownership" log_group/endpoint_batch_queue.cpp \
  'table.is_fenced(key) ||' ''
check_mutation "appending records behind an uncommitted fence" log_group/endpoint_batch_queue.cpp \
  '|| leader.has_uncommitted_fence(key)' ''
check_mutation "answering without a committed fence" ownership/ownership_table.cpp \
  'if (!row || !row->is_fenced)' 'if (!row)'
check_mutation "keeping the changes that precede a checkpoint" ownership/resumable_state.cpp \
  'changes_.remove_all();' ''
check_mutation "omitting the records that are applied during a pass" ownership/table_pass.cpp \
  'PassEntry{entry}' 'PassEntry{{entry.term, entry.position, entry.kind, {}, entry.time}}'
check_mutation "omitting FIN from a pass" ownership/resumable_state.cpp \
  'has_fin_(image.has_fin)' 'has_fin_(false)'
check_mutation "confirming a handoff before its activation is committed" connection/server_connection.cpp \
  'activation_batch_ = last_batch_;' ''
check_mutation "not fencing the former owner" connection/client_connection.cpp \
  'if (failover_->get_former_owner())' 'if (false)'
check_mutation "repairing a range to two copies" storage/failure_domains.cpp \
  'max(replica_count_ - std::min(replica_count_, holders.size()),' 'min<std::size_t>(holders.size() < 2,'

suite=machines
check_mutation "one failure domain commits alone" storage/failure_domains.cpp \
  'is_spread_required_ = replica_count > 1 && indexes.size() > 1;' ''
check_mutation "the repair ignores failure domains" storage/failure_domains.cpp \
  'target_count_ = std::min(replica_count, serving_domains.size());' ''

suite=server
check_mutation "continuing a drain after the undrain" server/drainer.cpp \
  $'LogNodeState::kServing);\n  scheduler_.cancel_requests(MoveCause::kDrain);' 'LogNodeState::kServing);'
check_mutation "omitting lost connections from a command's result" server/move_operation.cpp \
  '!is_closed_by_node && !is_failure(end.cause)' 'true'
check_mutation "leaving an account on another gateway" server/event_router.cpp \
  'reconciler.check_placement(host);' ''
check_mutation "feeding a record before those of the previous owner" feed/feed_session.cpp \
  'predecessor.incarnation != Incarnation{}' 'false'

suite=accounts
check_mutation "voiding only one half of a turn" log_group/endpoint_batch_queue.cpp \
  'fence_bound_rows(position + 1, leader, table);' ''
check_mutation "granting an account without its changes" ownership/account_state.cpp \
  'result.changes.emplace_back(change.begin() + 1, change.end());' ''
check_mutation "replacing an activated successor of an account" accounts/account_holder.cpp \
  'has_account_state(successor.epoch)) return false;' 'has_account_state(successor.epoch)) return true;'
check_mutation "creating an account that the registry lists" accounts/account_owner.cpp \
  '!partition->registered_accounts->insert(account).second' 'false'

((missed_count == 0))
