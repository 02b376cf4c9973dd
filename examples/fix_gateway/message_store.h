#pragma once

#include <hst/account.h>

#include <map>

namespace fix {

// What a FIX session needs to continue on its account's next connection.
struct SessionHistory {
  static constexpr std::size_t kMaxReportCount = 1000;

  // `report` is empty, or the message before `outgoing_number`. A lower number discards the later reports.
  void advance_numbers(std::uint32_t incoming_number, std::uint32_t outgoing_number, std::string_view report);

  std::uint32_t next_incoming_number = 1;
  std::uint32_t next_outgoing_number = 1;
  std::uint32_t last_evicted_number = 0;
  std::map<std::uint32_t, std::string> reports;  // The latest execution reports, by MsgSeqNum.
};

// Commits the history together with each order and its report.
class MessageStore final : public hst::IncrementalAccount {
 public:
  MessageStore() = default;
  explicit MessageStore(hst::ByteView state);

  hst::Bytes save_state() const override;
  void apply_change(hst::ByteView change, std::uint32_t state_version) override;

  const SessionHistory& get_history() const { return history_; }
  void advance_numbers(std::uint32_t incoming_number, std::uint32_t outgoing_number, std::string_view report);
  void end_other_sessions(hst::ConnectionId connection);

 private:
  SessionHistory history_;
};

}  // namespace fix
