#include "controller/node_log_records.h"

#include <fmt/format.h>

#include "controller/log_records.h"
#include "controller/span_records.h"

namespace hst::controller {
namespace {

// A node cannot authenticate a client's query before it has the log's secret, so these bound what queries
// for arbitrary logs cost the node and the controller.
constexpr Duration kLookupInterval = std::chrono::milliseconds{250};
constexpr std::size_t kMaxLookupKeyCount = 256;
constexpr Duration kLookupAnswerLifetime = std::chrono::minutes{1};

}  // namespace

NodeLogRecords::NodeLogRecords(NodeClient& client) : client_(client) {
  const RecordMap& records = client.get_saved_view().records;
  for (auto entry = records.lower_bound(kLogPrefix);
       entry != records.end() && entry->first.starts_with(kLogPrefix); ++entry) {
    const std::string& value = entry->second.value;
    if (decode_log_state(value) == LogState::kFinished) continue;
    changed_logs_.push_back(decode_log_id(value));
    update_duty(value);
  }
  client.add_update_listener(std::bind_front(&NodeLogRecords::handle_update, this));
  client.add_save_listener(std::bind_front(&NodeLogRecords::handle_save, this));
  client.add_lookup_listener(std::bind_front(&NodeLogRecords::handle_lookup_answer, this));
}

const LogRecord* NodeLogRecords::find_log(Incarnation log) const {
  if (const auto entry = decoded_records_.find(log); entry != decoded_records_.end()) return &entry->second;
  const std::string_view value = client_.get_saved_view().get_value(make_log_key(log));
  return value.empty() ? nullptr : &decoded_records_.emplace(log, decode_log(value)).first->second;
}

void NodeLogRecords::handle_update(const RecordMap& changes) {
  for (const auto& [key, record] : changes) {
    if (key.starts_with(kLogPrefix)) update_duty(record.value);
  }
  const std::string& name = client_.get_name();
  const std::string_view node = client_.get_client().get_view().get_value(make_key(kNodePrefix, name));
  const MemberState state = node.empty() ? MemberState::kServing : decode_node(name, node).state;
  is_drain_mark_verified_ = (state == MemberState::kDraining || state == MemberState::kRemoved) &&
                            (is_drain_mark_verified_ || is_verified());
}

void NodeLogRecords::update_duty(std::string_view value) {
  if (decode_log_state(value) != LogState::kFinished && decode_log(value).needs_node(client_.get_name())) {
    needing_logs_.insert(decode_log_id(value));
  } else {
    needing_logs_.erase(decode_log_id(value));
  }
}

std::uint64_t NodeLogRecords::get_disk_epoch() const {
  const std::string_view value =
      client_.get_saved_view().get_value(make_key(kProcessPrefix, client_.get_name()));
  return value.empty() ? 0 : decode_process(value).disk_epoch;
}

void NodeLogRecords::handle_save(const RecordMap& changes) {
  for (const auto& [key, record] : changes) {
    if (!key.starts_with(kLogPrefix)) continue;
    decoded_records_.erase(changed_logs_.emplace_back(decode_log_id(record.value)));
    const Request* request = client_.find_request(key);
    if (request != nullptr && is_recorded(std::get<RecordLog>(*request).record)) client_.cancel_request(key);
  }
}

bool NodeLogRecords::is_recorded(const LogRecord& request) const {
  const std::string_view value = client_.get_client().get_view().get_value(make_log_key(request.log));
  return !value.empty() && !decode_log(value).merge_record(request);
}

void NodeLogRecords::submit_log(const LogRecord& request) {
  const std::string key = make_log_key(request.log);
  const Request* pending = client_.find_request(key);
  LogRecord record = pending != nullptr ? std::get<RecordLog>(*pending).record : LogRecord{};
  if (!record.merge_record(request)) return;
  if (is_recorded(record)) return client_.cancel_request(key);
  client_.submit_request(key, RecordLog{std::move(record)});
}

void NodeLogRecords::add_lookup(std::string key) {
  if (lookup_keys_.empty()) {
    lookup_timer_.set_deadline(std::max(next_lookup_time_, client_.get_timers().get_time()));
    client_.wake_driver();
  }
  if (lookup_keys_.size() < kMaxLookupKeyCount) lookup_keys_.insert(std::move(key));
}

const LogRecord* NodeLogRecords::look_up_log(Incarnation log) {
  add_lookup(make_log_key(log));
  return find_looked_up_log(log);
}

const LogRecord* NodeLogRecords::find_looked_up_log(Incarnation log) const {
  const auto entry = answers_.find(log);
  return entry == answers_.end() || entry->second.record.members.empty() ? nullptr : &entry->second.record;
}

std::vector<std::string> NodeLogRecords::look_up_holders(Incarnation log, std::uint64_t first_index) {
  add_lookup(fmt::format("{}{:016x}/", kSpanPrefix, log.get_value()));
  const auto entry = answers_.find(log);
  if (entry == answers_.end()) return {};
  std::vector<std::string> names;
  for (const auto& [name, end_index] : entry->second.end_indexes) {
    if (end_index > first_index) names.push_back(name);
  }
  return names;
}

void NodeLogRecords::send_lookups() {
  const TimePoint now = client_.get_timers().get_time();
  std::erase_if(answers_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  next_lookup_time_ = now + kLookupInterval;
  client_.get_client().send_message(LookUpRecords{{lookup_keys_.begin(), lookup_keys_.end()}});
  lookup_keys_.clear();
}

void NodeLogRecords::handle_lookup_answer(const RecordMap& records) {
  const auto renew_answer = [this](Incarnation log) -> Answer& {
    answers_[log].expiry_time = client_.get_timers().get_time() + kLookupAnswerLifetime;
    return answers_[log];
  };
  for (const auto& [key, record] : records) {
    if (key.starts_with(kLogPrefix))
      renew_answer(decode_log_id(record.value)).record.merge_record(decode_log(record.value));
    if (!key.starts_with(kSpanPrefix) || record.value.empty()) continue;
    const SpanRecord span = decode_span(record.value);
    for (const auto& [name, role] : span.roles) {
      if (role == SpanRole::kFormerHolder) continue;
      std::uint64_t& end_index = renew_answer(span.range.log).end_indexes[name];
      end_index = std::max(end_index, span.range.end_index);
    }
  }
}

}  // namespace hst::controller
