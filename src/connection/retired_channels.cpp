#include "connection/retired_channels.h"

#include <algorithm>

namespace hst::core {
namespace {

constexpr std::size_t kMaxChannelCount = 16;

}  // namespace

void RetiredChannels::add_channel(Channel channel, TimePoint expiry_time) {
  if (entries_.size() == kMaxChannelCount) entries_.erase(entries_.begin());
  entries_.push_back({std::move(channel), expiry_time});
}

void RetiredChannels::add_closing_channel(Channel channel, TimePoint expiry_time) {
  add_channel(std::move(channel), expiry_time);
  entries_.back().close_timer.start();
}

void RetiredChannels::handle_close(Epoch epoch) {
  for (Entry& entry : entries_) {
    if (entry.channel.get_epoch() == epoch) entry.close_timer.stop();
  }
}

void RetiredChannels::remove_expired(TimePoint now) {
  if (entries_.empty() || now < std::min(entries_.front().expiry_time, entries_.back().expiry_time)) return;
  std::erase_if(entries_, [&](const Entry& entry) { return now >= entry.expiry_time; });
  entries_.shrink_to_fit();
}

void RetiredChannels::repeat_votes() {
  for (Entry& entry : entries_) entry.channel.get_votes().exit.repeat_once();
}

std::optional<Transmit> RetiredChannels::poll_transmit(EndpointContext& context, const Stream& stream,
                                                       const CloseState* close_state,
                                                       Capabilities peer_capabilities,
                                                       MutableByteView buffer) {
  for (Entry& entry : entries_) {
    OutgoingPacket packet = entry.channel.start_packet(context, stream);
    if (entry.close_timer.poll_due(context.now, stream.get_repeat_schedule()))
      close_state->write_close_frames(/*saved_offset=*/{}, /*requests_reply=*/true, peer_capabilities,
                                      packet.frames);
    if (const auto transmit = entry.channel.send_control_packet(context, stream, packet, buffer))
      return transmit;
  }
  return std::nullopt;
}

Channel* RetiredChannels::find_channel(Epoch epoch) {
  for (Entry& entry : entries_) {
    if (entry.channel.get_epoch() == epoch) return &entry.channel;
  }
  return nullptr;
}

bool RetiredChannels::is_confirmed() const {
  return std::ranges::all_of(
      entries_, [](const Entry& entry) { return entry.channel.get_votes().exit.is_confirmed(); });
}

TimePoint RetiredChannels::get_deadline() const {
  TimePoint deadline = kNever;
  for (const Entry& entry : entries_)
    deadline = std::min({deadline, entry.expiry_time, entry.channel.get_votes().get_deadline(),
                         entry.close_timer.get_deadline()});
  return deadline;
}

}  // namespace hst::core
