#pragma once

#include <ranges>
#include <vector>

#include "connection/channel.h"

namespace hst::core {

// A client's channels to former owners and aborted targets, which may still lack a handoff's outcome.
class RetiredChannels {
 public:
  // Removes the oldest channel if the list is full.
  void add_channel(Channel channel, TimePoint expiry_time);
  void remove_expired(TimePoint now);
  // Sends each former owner its vote once more.
  void repeat_votes();
  std::optional<Transmit> poll_transmit(EndpointContext& context, const Stream& stream,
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
  };

  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace hst::core
