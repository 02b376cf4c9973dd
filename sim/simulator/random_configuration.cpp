#include "sim/simulator/random_configuration.h"

namespace hst::sim {
namespace {

constexpr std::uint64_t kMinBufferSize = 4096;

std::size_t draw_buffer_size(Random& random, std::size_t default_size) {
  return random.draw_bool(0.4) ? random.draw_log_uniform(kMinBufferSize, 128 << 10) : default_size;
}

SideWorkload draw_side_workload(Random& random, TimePoint start_time, Duration duration) {
  SideWorkload workload;
  if (random.draw_bool(0.25)) {
    workload.total_size = random.draw_log_uniform(4000, random.draw_bool(0.03) ? 4'000'000 : 130'000);
    workload.write_size = random.draw_log_uniform(500, 1 << 20);
  } else if (random.draw_bool(0.9)) {
    const std::int64_t write_count = random.draw_log_uniform(1, 40);
    workload.write_size = random.draw_log_uniform(1, 4000);
    workload.total_size = write_count * workload.write_size;
    workload.write_interval = duration / write_count;
  }
  if (random.draw_bool(0.4)) workload.message_size = random.draw_log_uniform(2, kMinBufferSize);
  if (random.draw_bool(0.3)) {
    workload.max_read_size = workload.message_size + random.draw_log_uniform(1000, 20'000);
    workload.max_read_delay = random.draw_log_uniform(100us, 200ms);
  }
  if (random.draw_bool(0.1)) workload.read_start_time = start_time + random.draw_duration(2 * duration);
  if (random.draw_bool(0.6)) workload.end_time = start_time + random.draw_duration(2 * duration);
  if (random.draw_bool(0.08)) workload.ending = Ending::kClose;

  return workload;
}

}  // namespace

LinkConditions draw_link_conditions(Random& random, Duration min_delay, Duration max_delay) {
  LinkConditions link{.delay = random.draw_log_uniform(min_delay, max_delay)};
  if (random.draw_bool(0.4)) link.jitter = random.draw_log_uniform(10us, 2 * link.delay);
  if (random.draw_bool(0.6)) link.loss_probability = random.draw_choice({0.01, 0.1, 0.3, 0.3});
  if (random.draw_bool(0.25)) link.mean_burst_length = random.draw_choice({2, 3});
  if (random.draw_bool(0.3)) link.duplication_probability = random.draw_choice({0.02, 0.3});
  if (random.draw_bool(0.2)) link.corruption_probability = random.draw_choice({0.005, 0.05});
  if (random.draw_bool(0.3)) link.replay_probability = random.draw_choice({0.02, 0.2});
  if (random.draw_bool(0.3)) link.mtu = random.draw_choice({1280, 1400, 9000});
  if (random.draw_bool(0.25)) {
    link.bits_per_second = random.draw_log_uniform(2'000'000, 1'000'000'000);
    link.queue_size = random.draw_log_uniform(4000, 100'000);
  }
  return link;
}

HostConfig draw_host_config(Random& random, Side side) {
  HostConfig config;
  EndpointConfig& endpoint = config.endpoint;
  endpoint.defer_acknowledgement = random.draw_bool(side == Side::kServer ? 0.4 : 0.2);
  endpoint.send_buffer_size = draw_buffer_size(random, endpoint.send_buffer_size);
  endpoint.receive_buffer_size = draw_buffer_size(random, endpoint.receive_buffer_size);
  if (random.draw_bool(0.1)) endpoint.max_buffered_bytes = random.draw_log_uniform(64 << 10, 256 << 10);
  if (random.draw_bool(0.2)) endpoint.max_mtu = random.draw_choice({1280, 9000});
  if (random.draw_bool(0.3)) config.max_wakeup_delay = random.draw_log_uniform(10us, 10ms);
  config.queues_datagrams = random.draw_bool(0.7);
  config.max_acknowledge_delay = random.draw_log_uniform(10us, random.draw_bool(0.1) ? 500ms : 10ms);
  if (side == Side::kClient) return config;

  if (random.draw_bool(0.85)) config.store = StoreKind::kLocal;
  config.has_torn_writes = true;
  config.max_sync_delay = random.draw_log_uniform(10us, random.draw_bool(0.1) ? 500ms : 10ms);
  if (random.draw_bool(0.2)) endpoint.max_uncommitted_bytes = random.draw_log_uniform(1, 4000);

  if (random.draw_bool(0.15)) endpoint.prepare_timeout = random.draw_log_uniform(1ms, 1s);
  if (random.draw_bool(0.15)) endpoint.freeze_timeout = random.draw_log_uniform(1ms, 100ms);
  if (random.draw_bool(0.3)) endpoint.vote_timeout = random.draw_log_uniform(1ms, 100ms);
  if (random.draw_bool(0.1)) endpoint.max_pending_handshakes = 8;
  if (random.draw_bool(0.2)) config.max_offer_delay = random.draw_log_uniform(100us, 8s);
  if (random.draw_bool(0.3)) config.max_freeze_delay = random.draw_log_uniform(100us, 3s);
  if (random.draw_bool(0.15)) config.refusal_probability = 0.4;
  if (random.draw_bool(0.1)) config.state_refusal_probability = 0.4;
  if (random.draw_bool(0.2)) config.max_state_size = random.draw_log_uniform(500, 100'000);
  if (random.draw_bool(0.15)) endpoint.max_application_state_size = config.max_state_size;
  config.log.segment_size = random.draw_choice({4 << 10, 16 << 10});
  return config;
}

void draw_replication_config(Random& random, Side side, HostConfig& config) {
  if (side == Side::kClient) {
    if (random.draw_bool(0.3)) config.max_resume_delay = random.draw_log_uniform(1ms, 3s);
    return;
  }
  config.store = StoreKind::kReplicated;
  // With smaller segments, each commit would wait for the two syncs that create the next one.
  config.log.segment_size = 64 << 10;
  config.endpoint.prepare_timeout = EndpointConfig{}.prepare_timeout;  // It also limits a resume.
  config.replication.repair_delay = random.draw_log_uniform(1s, 20s);
  // The small sizes cause passes of many parts, and state transfers. A copy of the generator draws them, so
  // that the seeds of regression tests keep their faults.
  config.replication.entry_cache_size = Random(random).draw_choice({2 << 10, 16 << 10, 8 << 20});
}

void draw_tight_limits(Random& random, EndpointConfig& config) {
  if (random.draw_bool(0.5)) config.liveness_timeout = random.draw_log_uniform(20ms, 10s);
  if (random.draw_bool(0.1)) config.max_connections = random.draw_integer(1, 3);
}

Workload draw_workload(Random& random, TimePoint start_time, Duration duration) {
  Workload workload{draw_side_workload(random, start_time, duration),
                    draw_side_workload(random, start_time, duration)};
  if (random.draw_bool(0.4)) {
    workload.server.is_replying = true;
    workload.server.total_size = workload.client.total_size;
    workload.server.write_size = workload.client.write_size;
  }
  workload.server.flushes_before_freeze = random.draw_bool(0.2);
  SideWorkload& follower = random.draw_bool(0.7) ? workload.server : workload.client;
  if (follower.ending == Ending::kFinish && random.draw_bool(0.5)) follower.ending = Ending::kFinishAfterPeer;
  return workload;
}

std::string describe_link(const LinkConditions& link) {
  return fmt::format(
      "delay={:.6f} jitter={:.6f} loss={} burst={} duplication={} corruption={} replay={} mtu={} "
      "bits_per_second={} "
      "queue_size={}",
      to_seconds(link.delay), to_seconds(link.jitter), link.loss_probability, link.mean_burst_length,
      link.duplication_probability, link.corruption_probability, link.replay_probability, link.mtu,
      link.bits_per_second, link.queue_size);
}

std::string describe_host(const HostConfig& config) {
  const EndpointConfig& endpoint = config.endpoint;
  return fmt::format(
      "store={} max_uncommitted_bytes={} "
      "defer_acknowledgement={} send_buffer_size={} receive_buffer_size={} max_buffered_bytes={} max_mtu={} "
      "max_pending_handshakes={} max_connections={} liveness_timeout={:.3f} prepare_timeout={:.3f} "
      "freeze_timeout={:.3f} vote_timeout={:.3f}",
      static_cast<int>(config.store), endpoint.max_uncommitted_bytes, endpoint.defer_acknowledgement,
      endpoint.send_buffer_size, endpoint.receive_buffer_size, endpoint.max_buffered_bytes, endpoint.max_mtu,
      endpoint.max_pending_handshakes, endpoint.max_connections, to_seconds(endpoint.liveness_timeout),
      to_seconds(endpoint.prepare_timeout), to_seconds(endpoint.freeze_timeout),
      to_seconds(endpoint.vote_timeout));
}

std::string describe_workload(const SideWorkload& workload) {
  return fmt::format("total_size={} write_size={} write_interval={:.6f} is_replying={} message_size={}",
                     workload.total_size, workload.write_size, to_seconds(workload.write_interval),
                     workload.is_replying, workload.message_size);
}

}  // namespace hst::sim
