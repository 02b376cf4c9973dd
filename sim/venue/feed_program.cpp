#include "sim/venue/feed_program.h"

#include "controller/feed_records.h"
#include "sim/simulator/payload.h"
#include "sim/simulator/violation.h"
#include "sim/venue/account_ledger.h"

namespace hst::sim {

void FeedProgram::start_consumer() {
  stop_consumer();
  const FeedOptions options{.cursor = cursor_,
                            .event_callback = std::bind_front(&FeedProgram::verify_event, this)};
  client_.emplace(endpoint_, options, std::bind_front(&FeedProgram::verify_record, this));
  std::map<std::string, SocketAddress> addresses;
  for (const Host* node : process_.get_environment().servers)
    addresses[node->get_name()] = node->get_target().public_address;
  client_->set_nodes(addresses, process_.get_local_time());
  records_.clear();
  read_time_ = process_.get_local_time();
}

// Polling the store stands in for a subscription, whose updates are late too.
void FeedProgram::read_records() {
  read_time_ = process_.get_local_time() + 100ms;
  const EmbeddedControlPlane& control_plane = process_.get_environment().control_plane;
  client_->set_controller_reachable(control_plane.is_controller_running());
  if (!control_plane.is_controller_running()) return;
  controller::RecordMap changes;
  for (const std::string& prefix : controller::list_feed_prefixes())
    changes.merge(control_plane.read_store(prefix).records);
  std::erase_if(changes, [&](const auto& entry) {
    return std::exchange(records_[entry.first], entry.second) == entry.second;
  });
  client_->update_logs(controller::decode_feed_update(changes, control_plane.is_verified()),
                       process_.get_local_time());
}

TimePoint FeedProgram::get_next_deadline() const {
  return client_ ? std::min(client_->get_next_deadline(), read_time_) : kNever;
}

void FeedProgram::stop_consumer() {
  if (client_) cursor_ = parse_feed_cursor(format_feed_cursor(client_->get_cursor()));
  client_.reset();
}

void FeedProgram::handle_event(const Event& event) {
  if (client_) client_->handle_event(event, process_.get_local_time());
}

void FeedProgram::run_due_work() {
  if (client_ && process_.get_local_time() >= read_time_) read_records();
  if (client_) client_->advance_time(process_.get_local_time());
}

void FeedProgram::verify_record(const FeedRecord& record) {
  if (record.message) return record_fed_events(venue_, record, /*order_count=*/0);
  StreamOffset& end_offset = end_offsets_[record.connection];
  SIM_REQUIRE(record.begin_offset == end_offset, "feed: ID {:x}: a record at {} follows offset {}",
              record.connection.get_value(), record.begin_offset.get_value(), end_offset.get_value());
  end_offset = record.end_offset;
  const auto session = sessions_.find(record.connection);
  SIM_REQUIRE(session == sessions_.end() ? record.account.empty() : !session->second.has_ended,
              "feed: ID {:x}: the record at {} is outside its session", record.connection.get_value(),
              record.begin_offset.get_value());
  if (record.account.empty()) return;
  const auto terminal = std::ranges::find(venue_.terminals, record.connection, &TerminalHistory::id);
  SIM_REQUIRE(
      terminal != venue_.terminals.end() && record.account == terminal->account &&
          to_text(record.data) == to_text(generate_payload(terminal->index, terminal->fed_count * kOrderSize,
                                                           record.data.size())),
      "feed: ID {:x}: the record at {} has the wrong account or data", record.connection.get_value(),
      record.begin_offset.get_value());
  if (venue_.has_accounts) record_fed_orders(venue_, *terminal, record.data.size() / kOrderSize);
  record_fed_events(venue_, record, record.data.size() / kOrderSize);
  terminal->fed_count += record.data.size() / kOrderSize;
  venue_.coverage["venue orders in the feed"] += record.data.size() / kOrderSize;
}

void FeedProgram::verify_event(const SessionEvent& event) {
  const std::uint64_t id = event.connection.get_value();
  SIM_TRACE(process_.get_environment().scheduler, "feed", "ID {:x}: session event at {}: {}", id,
            event.offset.get_value(),
            event.kind == SessionEvent::Kind::kStart ? "start" : to_string(event.cause));
  const auto [session, is_new] =
      sessions_.try_emplace(event.connection, FedSession{std::string(event.account)});
  if (event.kind == SessionEvent::Kind::kStart) {
    SIM_REQUIRE(is_new, "feed: ID {:x}: its session starts twice", id);
    return;
  }
  SIM_REQUIRE(!is_new && session->second.account == event.account,
              "feed: ID {:x}: its session ends without a start", id);
  SIM_REQUIRE(!std::exchange(session->second.has_ended, true), "feed: ID {:x}: its session ends twice", id);
  SIM_REQUIRE(event.offset == end_offsets_[event.connection],
              "feed: ID {:x}: final_offset={}, but its records end at {}", id, event.offset.get_value(),
              end_offsets_[event.connection].get_value());
  ++venue_.coverage[fmt::format("venue session end: {}", to_string(event.cause))];
}

std::string FeedProgram::describe_open_sessions() const {
  std::string text;
  for (const auto& [connection, session] : sessions_) {
    if (!session.has_ended) text += fmt::format("; ID {:x}", connection.get_value());
  }
  return text;
}

}  // namespace hst::sim
