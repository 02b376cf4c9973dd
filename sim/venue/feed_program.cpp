#include "sim/venue/feed_program.h"

#include "sim/simulator/payload.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

void FeedProgram::start_consumer() {
  FeedOptions options;
  if (client_) options.cursor = parse_feed_cursor(format_feed_cursor(client_->get_cursor()));
  client_.emplace(endpoint_, options, ReplicatedLogConfig{}.replica_count,
                  std::bind_front(&FeedProgram::verify_record, this));
  std::map<std::string, SocketAddress> addresses;
  for (const Host* node : process_.get_environment().servers)
    addresses[node->get_name()] = node->get_target().public_address;
  client_->set_nodes(addresses, process_.get_local_time());
}

void FeedProgram::handle_event(const Event& event) {
  if (client_) client_->handle_event(event, process_.get_local_time());
}

void FeedProgram::run_due_work() {
  if (client_) client_->advance_time(process_.get_local_time());
}

void FeedProgram::verify_record(const FeedRecord& record) {
  StreamOffset& end_offset = end_offsets_[record.connection];
  SIM_REQUIRE(record.begin_offset == end_offset, "feed: ID {:x}: a record at {} follows offset {}",
              record.connection.get_value(), record.begin_offset.get_value(), end_offset.get_value());
  end_offset = record.end_offset;
  if (record.account.empty()) return;
  const auto terminal = std::ranges::find(venue_.terminals, record.connection, &TerminalHistory::id);
  SIM_REQUIRE(
      terminal != venue_.terminals.end() && record.account == terminal->account &&
          to_text(record.data) == to_text(generate_payload(terminal->index, terminal->fed_count * kOrderSize,
                                                           record.data.size())),
      "feed: ID {:x}: the record at {} has the wrong account or data", record.connection.get_value(),
      record.begin_offset.get_value());
  terminal->fed_count += record.data.size() / kOrderSize;
  venue_.coverage["venue orders in the feed"] += record.data.size() / kOrderSize;
}

}  // namespace hst::sim
