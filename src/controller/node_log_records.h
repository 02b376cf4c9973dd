#pragma once

#include <set>

#include "controller/node_client.h"
#include "hst/log_record.h"

namespace hst::controller {

// Gives a ReplicatedLog the `logs/` records of a NodeClient.
class NodeLogRecords final : public LogRecordStore {
 public:
  // `client` must outlive this object, and get no event after its destruction.
  explicit NodeLogRecords(NodeClient& client);

  const LogRecord* find_log(Incarnation log) const override;
  std::vector<Incarnation> take_changed_logs() override { return std::exchange(changed_logs_, {}); }
  bool has_changed_logs() const override { return !changed_logs_.empty(); }
  void submit_log(const LogRecord& request) override;
  const LogRecord* look_up_log(Incarnation log) override;
  const LogRecord* find_looked_up_log(Incarnation log) const override;
  std::vector<std::string> look_up_holders(Incarnation log, std::uint64_t first_index) override;
  bool is_verified() const override { return client_.get_client().is_verified(); }
  std::size_t count_duties() const override { return needing_logs_.size(); }
  bool is_drain_mark_verified() const override { return is_drain_mark_verified_; }
  std::uint64_t get_disk_epoch() const override;

 private:
  struct Answer {
    LogRecord record;                                  // Without members if only spans were asked for.
    std::map<std::string, std::uint64_t> end_indexes;  // Of the last span of each holder.
    TimePoint expiry_time;
  };

  void handle_update(const RecordMap& changes);
  void update_duty(std::string_view value);
  void handle_save(const RecordMap& changes);
  // Whether the client's view, which may be unsaved, includes `request`.
  bool is_recorded(const LogRecord& request) const;
  void add_lookup(std::string key);
  void send_lookups();
  void handle_lookup_answer(const RecordMap& records);

  NodeClient& client_;
  mutable std::map<Incarnation, LogRecord> decoded_records_;  // Only those that find_log() has returned.
  std::vector<Incarnation> changed_logs_;
  std::set<Incarnation> needing_logs_;  // See count_duties().
  bool is_drain_mark_verified_ = false;
  std::set<std::string> lookup_keys_;  // For the next question.
  std::map<Incarnation, Answer> answers_;
  TimePoint next_lookup_time_ = TimePoint::min();
  server::Timer lookup_timer_{client_.get_timers(), [this] { send_lookups(); }};
};

}  // namespace hst::controller
