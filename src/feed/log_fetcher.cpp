#include "feed/log_fetcher.h"

#include <algorithm>

namespace hst::feed {
namespace {

// Over a second of a gateway's orders at the design load.
constexpr std::size_t kMaxBufferedSize = 1 << 20;

std::size_t get_buffered_size(const SelectedEntry& entry) { return core::get_max_encoded_size(entry); }

}  // namespace

void LogFetcher::request_entries(const LogTable& table, NodeChannels& nodes, TimePoint now) {
  if (is_full()) return;
  const std::vector<std::string> names = table.get_log(log_).list_holders(index_);
  if (names.empty()) {
    // The writer is the first to know that the entry is committed.
    const std::string* writer_name = table.find_writer(log_);
    if (!has_request_ && writer_name) send_request(nodes, *writer_name);
    return;
  }
  if (!first_request_time_) first_request_time_ = now;
  // A node whose reply is still arriving is limited by the link, which a duplicate reply would load further.
  if (has_request_ && now >= retry_time_.value_or(kNever) && nodes.is_receiving(node_name_, read_timeout_))
    retry_time_.reset();
  if (!has_request_ || now >= retry_time_.value_or(kNever)) {
    if (has_request_) read_timeout_ = std::min(2 * read_timeout_, kMaxReadTimeout);
    const auto name = has_request_ ? std::ranges::upper_bound(names, node_name_)
                                   : std::ranges::lower_bound(names, node_name_);
    send_request(nodes, name == names.end() ? names.front() : *name);
  }
  if (!retry_time_) retry_time_ = now + read_timeout_;
}

void LogFetcher::add_reply(const std::string& node_name, ReadReply reply, std::uint64_t next_round,
                           TimePoint now) {
  skip_reply(node_name, reply, now);
  for (SelectedEntry& entry : reply.entries) {
    buffered_size_ += get_buffered_size(entry);
    entries_.push_back({std::move(entry), next_round});
  }
  entries_.back().follows_loss = reply.ends_with_loss;
}

void LogFetcher::skip_reply(const std::string& node_name, const ReadReply& reply, TimePoint now) {
  node_name_ = node_name;
  read_timeout_ = std::clamp(2 * (now - first_request_time_.value_or(now)), kMinReadTimeout, kMaxReadTimeout);
  skip_to(reply.entries.back().index + 1);
}

void LogFetcher::handle_reconnection(const std::string& node_name) {
  if (node_name == node_name_) has_request_ = false;
}

void LogFetcher::skip_to(std::uint64_t index) {
  index_ = index;
  has_request_ = false;
  first_request_time_.reset();
}

void LogFetcher::clear_entries() {
  entries_.clear();
  buffered_size_ = 0;
}

void LogFetcher::pop_entry() {
  buffered_size_ -= get_buffered_size(entries_.front());
  entries_.pop_front();
}

bool LogFetcher::is_full() const { return buffered_size_ >= kMaxBufferedSize; }

void LogFetcher::send_request(NodeChannels& nodes, const std::string& node_name) {
  nodes.get_channel(node_name).write_message(ReadRequest{log_, index_});
  node_name_ = node_name;
  has_request_ = true;
  retry_time_.reset();
}

}  // namespace hst::feed
