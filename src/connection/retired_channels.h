#pragma once

#include <ranges>
#include <vector>

#include "connection/channel.h"
#include "connection/close_state.h"

namespace hst::core {

// A client's channels to former owners and aborted targets, which may still lack a handoff's outcome.
class RetiredChannels {
 public:
  // Removes the oldest channel if the list is full.
  void add_channel(Channel channel, TimePoint expiry_time);
  // For a target that may have become the owner. It repeats CLOSE until that target answers.
  void add_closing_channel(Channel channel, TimePoint expiry_time);
  void handle_close(Epoch epoch);
  void remove_expired(TimePoint now);
  // Sends each former owner its vote once more.
  void repeat_votes();
  // `close_state` may be null until add_closing_channel().
  std::optional<Transmit> poll_transmit(EndpointContext& context, const Stream& stream,
                                        const CloseState* close_state, Capabilities peer_capabilities,
                                        MutableByteView buffer);

  // Newest first.
  auto get_channels() const {
    return entries_ | std::views::reverse | std::views::transform(&Entry::channel);
  }
  // Returns null if no channel has `epoch`.
  Channel* find_channel(Epoch epoch);
  // Whether every former owner has confirmed the outcome.
  bool is_confirmed() const;
  TimePoint get_deadline() const;

 private:
  struct Entry {
    Channel channel;
    TimePoint expiry_time;
    RepeatTimer close_timer{};
  };

  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace hst::core
