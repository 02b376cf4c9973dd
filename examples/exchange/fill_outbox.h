// An account's fills, from their arrival until a trader has acknowledged them.
#pragma once

#include <hst/endpoint.h>
#include <hst/state_codec.h>

#include <map>
#include <optional>

namespace exchange {

// A fill is a line of text. If a connection fails, the gateway cannot know whether its trader has read the
// unacknowledged ones, so it sends them again with the word "resent".
class FillOutbox {
 public:
  void write_state(hst::StateWriter& writer) const;
  // Version 2 of the account's state ends after the unsent fills.
  void read_state(hst::StateReader& reader);

  std::size_t get_unacknowledged_size(hst::ConnectionId connection) const;
  // Whether that connection may still have to send, or to await the acknowledgement of, a fill.
  bool has_fills_for(hst::ConnectionId connection) const;
  void add_fill(std::string_view line) { unsent_fills_ += line; }
  const std::string& get_unsent_fills() const { return unsent_fills_; }
  bool has_unacknowledged_fills() const { return !deliveries_.empty(); }
  void mark_sent(hst::ConnectionId connection);
  // `info.written_offset` must include every fill that was sent to that connection.
  void remove_acknowledged_fills(const hst::ConnectionInfo& info);
  // The connection has ended for good. `unsaved_size` is that of its hst::SessionEnd.
  void requeue_fills(hst::ConnectionId connection, std::optional<std::uint64_t> unsaved_size = std::nullopt);
  // The restored fills count as abandoned from `now` on, until their sessions run on this node.
  void start_checks(hst::TimePoint now) { check_time_ = now; }
  // Call it periodically, for each session. The fills of a connection without such calls become unsent.
  void requeue_abandoned_fills(hst::ConnectionId caller, hst::TimePoint now);

 private:
  struct Delivery {
    std::string fills;
    // The other fields are not saved. The first `measured_size` bytes precede `measured_offset` in the
    // stream.
    std::size_t measured_size = 0;
    hst::StreamOffset measured_offset;
    hst::Duration absence_duration{};
    bool has_session = false;  // Its session has run on this node recently.
  };

  std::string unsent_fills_;
  std::map<hst::ConnectionId, Delivery> deliveries_;
  hst::TimePoint check_time_;
};

}  // namespace exchange
