#include "feed/feed_session.h"

#include "feed/record_selector.h"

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

LogDescription describe_log(const storage::ChunkStore& chunks, Incarnation log,
                            const storage::OpenCopy& member) {
  LogDescription description{.log = log, .member = member};
  for (const auto& range : chunks.get_indexes(log)) description.ranges.push_back({range.begin, range.end});
  description.has_links = description.ranges.empty() || chunks.get_first_generation(log) > 0;
  return description;
}

}  // namespace

FeedSession::~FeedSession() {
  if (connection_key_) consumers_.remove_connection(*connection_key_);
}

bool FeedSession::serve_requests(TimePoint now) {
  if (!read_requests(now)) return false;
  if (now >= get_next_deadline()) {
    send_inventory();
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
         subscription_->share_index < subscription_->share_count;
}

void FeedSession::handle_request(const Subscription& subscription, TimePoint) {
  subscription_ = std::make_shared<Subscription>(subscription);
  if (!connection_key_)
    connection_key_ = consumers_.add_connection(subscription.consumer_name.substr(0, kMaxConsumerNameSize));
}

void FeedSession::handle_request(const InventoryRequest& request, TimePoint now) {
  round_ = request.round;
  inventory_deadline_ = now;
  if (connection_key_ && request.read_time) consumers_.set_read_time(*connection_key_, *request.read_time);
}

void FeedSession::handle_request(const ReadRequest& request, TimePoint) {
  if (request.log != source_.incarnation && source_.chunks.get_indexes(request.log).empty()) return;
  if (Read& current = reads_[request.log]; current.index != request.index) current = {request.index};
}

// Its cost follows the open and the changed logs, and not those of earlier starts.
void FeedSession::send_inventory() {
  Inventory inventory{round_, source_.incarnation, source_.file_system.get_time()};
  storage::OpenCopies copies = source_.list_open_copies();
  std::erase_if(copies, [](const auto& copy) { return copy.second.is_sealed; });
  copies.try_emplace(source_.incarnation);
  const auto previous_logs = std::exchange(open_logs_, {});
  for (const auto& [log, member] : copies) {
    const LogDescription& description = open_logs_[log] = describe_log(source_.chunks, log, member);
    const auto previous = previous_logs.find(log);
    if (previous == previous_logs.end() || previous->second != description)
      inventory.changed_logs.push_back(description);
  }
  std::vector<Incarnation> other_logs = source_.chunks.list_changed_logs(chunk_version_);
  for (const auto& [log, description] : previous_logs) other_logs.push_back(log);
  for (const Incarnation log : other_logs) {
    if (!copies.contains(log)) inventory.changed_logs.push_back(describe_log(source_.chunks, log, {}));
  }
  if (std::exchange(answered_round_, round_) != round_ || !inventory.changed_logs.empty())
    channel_.write_message(inventory);
}

void FeedSession::serve_reads() {
  std::size_t running_count = 0;
  std::vector<Incarnation> waiting_logs;
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const auto& [log, read] = *entry++;
    if (!read.frame) {
      waiting_logs.push_back(log);
    } else if (!finish_read(log)) {
      ++running_count;
    }
  }
  std::ranges::rotate(waiting_logs, std::ranges::upper_bound(waiting_logs, last_started_log_));
  for (const Incarnation log : waiting_logs) {
    if (running_count == kMaxRunningReadCount || !has_output_capacity()) break;
    Read& read = reads_.at(log);
    read.frame = source_.chunks.start_read(
        log, read.index, [log, subscription = subscription_](const storage::ChunkEntries& entries) {
          Bytes frame;
          FrameChannel::append_frame(frame, select_records(log, entries, *subscription));
          return frame;
        });
    if (!read.frame) {
      if (log != source_.incarnation) reads_.erase(log);
      continue;
    }
    last_started_log_ = log;
    if (!finish_read(log)) ++running_count;
  }
}

bool FeedSession::finish_read(Incarnation log) {
  std::future<Bytes>& frame = reads_.at(log).frame.value();
  if (!storage::is_ready(frame)) return false;
  channel_.write_frame(frame.get());
  reads_.erase(log);
  return true;
}

}  // namespace hst::feed
