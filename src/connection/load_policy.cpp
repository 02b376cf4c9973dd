#include "connection/load_policy.h"

#include <absl/container/btree_set.h>

#include "connection/endpoint_context.h"

namespace hst::core {
namespace {

class ApplicationLoadPolicy final : public LoadPolicy {
 public:
  explicit ApplicationLoadPolicy(const EndpointContext& context) : context_(context) {}

  Duration get_queue_delay() const override { return context_.queue_delay; }
  Duration get_expected_rtt(const Stream& stream) const override {
    return stream.get_rtt() + stream.get_peer_queue_delay();
  }

 private:
  const EndpointContext& context_;
};

class LinkLoadPolicy final : public LoadPolicy {
 public:
  explicit LinkLoadPolicy(EndpointContext& context) : context_(context) {}

  // A link's packets bypass the ingress queue.
  Duration get_queue_delay() const override { return context_.scheduling_delay; }

  // Control messages are repeated four times in an RTT, which is then once in the common RTT.
  Duration get_expected_rtt(const Stream& stream) const override {
    return std::max(stream.get_rtt(), 4 * context_.link_load.get_common_rtt(context_.now));
  }

  Duration get_max_doubled_interval() const override {
    return context_.link_load.get_max_doubled_interval(context_.now);
  }

  void complete_estimate(PathEstimate& estimate) const override {
    estimate.loss_rate = context_.link_load.loss_rate;
  }

  // The stream measures its latest packet, which misses the time that the earlier ones waited for the peer to
  // run.
  void handle_rtt_sample(Route route, const Stream& stream, Duration answer_time) override {
    if (stream.get_peer_queue_delay() > 0s) context_.link_load.peer_overload_time = context_.now;
    const bool is_lossless =
        stream.get_long_term_loss_rate() == 0 && stream.get_send_buffer().get_unreceived_ranges().empty();
    context_.link_load.add_rtt_sample(
        route, std::max<Duration>(stream.get_latest_rtt(), is_lossless ? answer_time : 0s), context_.now);
  }

  void set_peer_late(Route route, bool is_late) override {
    if (is_late) {
      late_links_.insert(route);
    } else {
      late_links_.erase(route);
    }
  }

  void handle_sent_packet(Route route, Stream& stream, SentPacket packet) override {
    if (packet.has_segment)
      context_.link_load.add_loss_sample(stream.estimate_path(stream.get_rtt()).loss_rate, context_.now);
    // Many late links mean overload rather than loss, so they share one rate of probes.
    if (packet.is_probe || (packet.has_segment && late_links_.contains(route))) {
      stream.postpone_probe(context_.now, static_cast<int>(std::min(late_links_.size(), kMaxLateLinkCount)),
                            get_max_probe_interval(stream));
    }
    if (packet.has_segment && stream.get_long_term_loss_rate() == 0)
      stream.delay_probe_until(context_.now + context_.link_load.get_peak_rtt(context_.now));
  }

 private:
  // However many peers are dead, a link with an RTT of 1 ms still sends eight probes within vote_timeout.
  static constexpr std::size_t kMaxLateLinkCount = 12;

  // Heavy loss makes several links late without any overload, and only a probe repairs their last packets.
  Duration get_max_probe_interval(const Stream& stream) const {
    return (stream.has_heavy_loss() ? context_.config.vote_timeout : context_.config.liveness_timeout) / 8;
  }

  EndpointContext& context_;
  absl::btree_set<Route> late_links_;
};

}  // namespace

std::unique_ptr<LoadPolicy> make_application_load_policy(const EndpointContext& context) {
  return std::make_unique<ApplicationLoadPolicy>(context);
}

std::unique_ptr<LoadPolicy> make_link_load_policy(EndpointContext& context) {
  return std::make_unique<LinkLoadPolicy>(context);
}

}  // namespace hst::core
