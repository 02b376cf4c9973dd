#include "feed/feed_session.h"

#include "hst/log_payload.h"
#include "storage/records.h"
#include "storage/seal_command.h"

namespace hst::feed {
namespace {

// It bounds how late a consumer learns of a new log, or that another holder has what a dead owner did not
// send.
constexpr Duration kInventoryInterval = std::chrono::milliseconds{50};
// Together they bound a session's memory at a few MiB.
constexpr std::size_t kMaxOutputSize = 1 << 20;
constexpr std::size_t kMaxRunningReadCount = 4;
constexpr std::size_t kMaxRequestSize = 1024;
// A name and a share.
constexpr std::size_t kMaxConsumerNameSize = core::kMaxNameSize + 32;

// `payload` is the parsed payload of `delivery`.
SelectedRecord make_selected_record(std::uint64_t record_index, const DeliveryRecord& delivery,
                                    const std::optional<LogPayload>& payload) {
  SelectedRecord record{record_index, delivery.connection, delivery.epoch, delivery.begin_offset,
                        delivery.end_offset};
  if (!payload) return record;
  record.payload.reserve(delivery.payload.size());
  append_log_payload(record.payload, {payload->account, payload->stream_bytes});
  record.account_epoch = payload->account_epoch;
  return record;
}

std::optional<ReadReply::Extension::AccountEpochs> list_account_epochs(const ReadReply& reply) {
  std::vector<Epoch> epochs;
  for (const SelectedEntry& entry : reply.entries) {
    for (const SelectedRecord& record : entry.records) epochs.push_back(record.account_epoch);
  }
  if (std::ranges::count(epochs, Epoch{}) == std::ssize(epochs)) return std::nullopt;
  return ReadReply::Extension::AccountEpochs{std::move(epochs)};
}

}  // namespace

FeedSession::~FeedSession() {
  if (connection_key_) consumers_.remove_connection(*connection_key_);
}

bool FeedSession::serve_requests(TimePoint now) {
  if (!read_requests(now)) return false;
  if (now >= get_next_deadline()) {
    send_inventory(/*is_complete=*/round_ == 0 || answered_round_ != round_);
    inventory_deadline_ = now + kInventoryInterval;
  }
  serve_reads();
  return true;
}

bool FeedSession::has_output_capacity() const { return channel_.get_output().size() < kMaxOutputSize; }

bool FeedSession::read_requests(TimePoint now) {
  while (std::optional<Request> request = channel_.read_message<Request>()) {
    std::visit([&](const auto& body) { handle_request(body, now); }, *request);
  }
  return channel_.is_valid() && channel_.get_input_size() <= kMaxRequestSize &&
         subscription_.share_index < subscription_.share_count;
}

void FeedSession::handle_request(const Subscription& subscription, TimePoint) {
  subscription_ = subscription;
  if (!subscription.extension || connection_key_) return;
  connection_key_ =
      consumers_.add_connection(subscription.extension->consumer_name.substr(0, kMaxConsumerNameSize));
}

void FeedSession::handle_request(const InventoryRequest& request, TimePoint now) {
  round_ = request.round;
  inventory_deadline_ = now;
  if (connection_key_ && request.extension)
    consumers_.set_read_time(*connection_key_, request.extension->unread_time.value_or(source_.get_time()));
}

void FeedSession::handle_request(const ReadRequest& request, TimePoint) {
  if (!reported_logs_.contains(request.log)) return;
  if (Read& current = reads_[request.log]; current.index != request.index) current = {request.index};
}

// Each earlier start of a node has left a log. Those change rarely, so only the answer to a round lists them.
void FeedSession::send_inventory(bool is_complete) {
  Inventory inventory{round_, source_.get_incarnation()};
  inventory.extension = {source_.get_history_start_time(), source_.list_draining_peers()};
  std::vector<Dependency> end_positions;
  std::vector<storage::LogDescription> logs =
      is_complete ? source_.list_logs() : source_.list_open_logs(open_logs_);
  open_logs_.clear();
  decltype(reported_logs_) previous_logs;
  if (is_complete) previous_logs.swap(reported_logs_);
  for (storage::LogDescription& log : logs) {
    if (log.appended_index > 0 || log.member.generation > 0) open_logs_.insert(log.log);
    const auto previous = (is_complete ? previous_logs : reported_logs_).extract(log.log);
    if (!previous || previous.mapped() != log) {
      inventory.changed_logs.push_back(log);
      inventory.extension->end_times.push_back(log.end_time);
      if (log.end_position && log.expired_index > 0) end_positions.push_back({log.log, *log.end_position});
    }
    reported_logs_.emplace(log.log, std::move(log));
  }
  for (const auto& [log, description] : previous_logs) {
    inventory.removed_logs.push_back(log);
    reads_.erase(log);
  }
  const bool is_answer = std::exchange(answered_round_, round_) != round_;
  if (is_answer || has_last_record_ || !end_positions.empty()) {
    inventory.extension->extension = make_node_report();
    inventory.extension->extension->end_positions = std::move(end_positions);
  }
  if (inventory.extension->extension || !inventory.changed_logs.empty() || !inventory.removed_logs.empty())
    channel_.write_message(inventory);
}

NodeReport FeedSession::make_node_report() {
  NodeReport report{.time = source_.get_time(), .has_last_record = has_last_record_};
  if (std::vector<std::string> names = source_.get_peer_history().confirmed_names;
      names != reported_confirmed_names_)
    report.confirmed_names = reported_confirmed_names_ = std::move(names);
  if (!list_members_) return report;
  if (std::vector<std::string> names = list_members_(); names != reported_members_)
    report.member_names = reported_members_ = std::move(names);
  return report;
}

void FeedSession::announce_last_record() {
  has_last_record_ = true;
  if (round_ > 0) send_inventory(/*is_complete=*/true);
}

void FeedSession::serve_reads() {
  std::size_t running_count = 0;
  std::vector<Incarnation> waiting_logs;
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const auto& [log, read] = *entry++;
    if (!read.entries) {
      waiting_logs.push_back(log);
    } else if (!finish_read(log)) {
      ++running_count;
    }
  }
  std::ranges::rotate(waiting_logs, std::ranges::upper_bound(waiting_logs, last_started_log_));
  for (const Incarnation log : waiting_logs) {
    if (running_count == kMaxRunningReadCount || !has_output_capacity()) break;
    Read& read = reads_.at(log);
    read.entries = source_.start_read(log, read.index);
    if (!read.entries) continue;
    last_started_log_ = log;
    if (!finish_read(log)) ++running_count;
  }
}

bool FeedSession::finish_read(Incarnation log) {
  Read& read = reads_.at(log);
  if (!storage::is_read_finished(*read.entries)) return false;
  ReadReply reply{log, read.index};
  ReadReply::Extension& extension = reply.extension.emplace(ReadReply::Extension{});
  for (const storage::Entry& entry : read.entries->get()) {
    SelectedEntry selected = select_records(read.index++, entry);
    if (selected.is_empty() && reply.entries.size() > 1 && reply.entries.back().is_empty())
      reply.entries.pop_back();
    extension.events.insert(extension.events.end(), selected.events.begin(), selected.events.end());
    reply.entries.push_back(std::move(selected));
    // Unconfirmed records always precede such a seal, and must stop the consumer as it does.
    extension.ends_with_lossy_seal = entry.is_unconfirmed() || storage::is_lossy_seal(entry);
    if (extension.ends_with_lossy_seal) break;
  }
  extension.extension = list_account_epochs(reply);
  channel_.write_message(reply);
  reads_.erase(log);
  return true;
}

SelectedEntry FeedSession::select_records(std::uint64_t index, const storage::Entry& entry) const {
  SelectedEntry selected{index, entry.position, entry.time};
  ByteView data = entry.kind == storage::kRecordsEntryKind ? ByteView(entry.data) : ByteView();
  for (std::uint64_t record_index = 0; const auto record = storage::decode_record(data); ++record_index) {
    if (const auto* delivery = std::get_if<DeliveryRecord>(&*record)) {
      const std::optional<LogPayload> payload = parse_log_payload(delivery->payload);
      if (payload && !subscription_.includes_account(payload->account)) continue;
      selected.records.push_back(make_selected_record(record_index, *delivery, payload));
    } else if (const auto* activation =
                   std::get_if<ActivationRecord>(&std::get<OwnershipRecord>(*record).details)) {
      const LogPosition& predecessor = activation->predecessor;
      if (predecessor.incarnation != Incarnation{})
        selected.dependencies.push_back({predecessor.incarnation, predecessor.position});
    } else if (const auto* session =
                   std::get_if<SessionRecord>(&std::get<OwnershipRecord>(*record).details)) {
      if (session->kind == SessionRecord::Kind::kUpdate || !subscription_.includes_events() ||
          !subscription_.includes_account(session->account))
        continue;
      selected.events.push_back({index, record_index, session->kind == SessionRecord::Kind::kEnd,
                                 std::get<OwnershipRecord>(*record).connection, std::string(session->account),
                                 session->offset, session->cause, session->reason_code});
    }
  }
  return selected;
}

}  // namespace hst::feed
