#include "log_group/record_writer.h"

#include <algorithm>

namespace hst::replication {

std::vector<std::string> list_voter_names(const std::vector<Member>& members) {
  std::vector<std::string> names;
  for (const Member& member : members) {
    if (member.is_voter) names.push_back(member.name);
  }
  std::ranges::sort(names);
  return names;
}

void confirm_proposal(GroupContext& context, const LogRecord& record, Peer& leader) {
  const std::string& name = context.config.node_name;
  if (std::ranges::count(record.proposed_names, name) == 0 || record.state == LogState::kFinished ||
      (!record.has_voter(name) && context.nodes.is_removable(name))) {
    return;
  }
  context.peers.send_message(leader, ProposalConfirmation{{record.log, record.rank.generation,
                                                           record.rank.term, record.rank.sequence}});
}

void RecordWriter::handle_record_change() {
  reported_facts_.reset();
  const LogRecord* record = context_.records.find_log(log_);
  if (record == nullptr) return;
  recorded_generation_ = record->rank.generation;
  has_recorded_proposal_ = !record->proposed_names.empty();
}

// Before that, a later term could still commit a CLOSE from an earlier one, whose proposal must stay.
bool RecordWriter::can_propose(const Consensus& consensus) {
  const Leader* leader = consensus.find_leader();
  return leader != nullptr && leader->can_append() && leader->is_term_established();
}

bool RecordWriter::is_last_request_current(const Replica& replica) const {
  return request_rank_.generation == replica.get_generation().number &&
         request_rank_.term == replica.get_promised_term();
}

void RecordWriter::submit_proposal(const Replica& replica, std::vector<std::string> voter_names) {
  if (is_last_request_current(replica) && voter_names == proposed_names_) return;
  request_rank_ = {replica.get_generation().number, replica.get_promised_term(), request_rank_.sequence + 1};
  proposed_names_ = std::move(voter_names);
  confirmed_names_.clear();
  LogRecord request = make_record(replica.get_generation());
  request.rank = request_rank_;
  request.proposed_names = proposed_names_;
  context_.records.get_store().submit_log(request);
}

bool RecordWriter::poll_approval(const Consensus& consensus, const std::vector<Member>& next_members) {
  const Replica& replica = consensus.get_group().get_replica();
  const std::vector<std::string> current_names = list_voter_names(replica.get_generation().members);
  std::vector<std::string> next_names = list_voter_names(next_members);
  if (next_names == current_names) return true;
  if (!can_propose(consensus)) return false;
  is_proposal_renewed_ = true;
  submit_proposal(replica, std::move(next_names));

  const std::string& local_name = context_.config.node_name;
  const auto is_voter = [&](const std::string& name) { return std::ranges::count(current_names, name) > 0; };
  const auto has_confirmed = [&](const std::string& name) {
    if (name != local_name) return confirmed_names_.contains(name);
    const LogRecord* record = context_.records.find_log(log_);
    return record != nullptr && record->rank == request_rank_ &&
           (is_voter(name) || !context_.nodes.is_removable(name));
  };
  // A joining node takes no entry without the record, and the controller may stop before it sends it.
  return 2 * std::ranges::count_if(proposed_names_, has_confirmed) > std::ssize(proposed_names_) &&
         std::ranges::all_of(proposed_names_,
                             [&](const std::string& name) { return is_voter(name) || has_confirmed(name); });
}

void RecordWriter::handle_confirmation(const Peer& sender, const ProposalConfirmation& confirmation) {
  const ProposalQuery& query = confirmation.query;
  if (LogRank{query.generation, query.term, query.sequence} == request_rank_)
    confirmed_names_.insert(sender.get_name());
}

void RecordWriter::run_update(const Consensus& consensus, const OwnershipTable& table, bool is_finished,
                              bool is_tick) {
  const Replica& replica = consensus.get_group().get_replica();
  const Generation& generation = replica.get_generation();
  const Facts facts{generation.number, replica.is_established(),
                    is_finished         ? LogState::kFinished
                    : table.is_sealed() ? LogState::kSealed
                                        : LogState::kOpen};
  if (std::exchange(reported_facts_, facts) != facts) report_facts(generation, table, facts);

  if (!std::exchange(is_proposal_renewed_, false)) {
    const bool may_have_proposal = has_proposal(generation) || !proposed_names_.empty();
    if (may_have_proposal && can_propose(consensus)) submit_proposal(replica, {});
  } else if (is_tick) {
    // A node confirms by itself when it saves the record, but that message can be lost.
    for (const std::string& name : proposed_names_) {
      if (name == context_.config.node_name || confirmed_names_.contains(name)) continue;
      context_.peers.send_message(
          context_.peers.get_peer(name),
          ProposalQuery{log_, request_rank_.generation, request_rank_.term, request_rank_.sequence});
    }
  }
}

// Any holder may report them, because term 0 replaces no proposal of the same generation.
void RecordWriter::report_facts(const Generation& generation, const OwnershipTable& table,
                                const Facts& facts) {
  const LogRecord* record = context_.records.find_log(log_);
  LogRecord request = make_record(generation);
  const bool has_news = record == nullptr || record->rank.generation == 0 ||
                        record->members != request.members || !record->proposed_names.empty();
  if (facts.state == LogState::kFinished) {
    Generation ended_generation = generation;
    if (!table.may_lack_entries()) ended_generation.history.add_generation(table.get_header().term_runs);
    request = make_record(ended_generation);
    request.rank.term = kFinalTerm;
  } else if (!facts.is_established || !has_news) {
    request.rank.generation = 0;
  }
  request.state = facts.state;
  if (table.is_sealed()) {
    request.end_index = table.get_header().seal.value().first_end_index;
    request.may_lack_entries = table.may_lack_entries();
    request.is_empty = !table.has_rows();
    if (!request.may_lack_entries) request.end_position = table.get_position();
  }
  if (record == nullptr || LogRecord{*record}.merge_record(request))
    context_.records.get_store().submit_log(request);
}

}  // namespace hst::replication
