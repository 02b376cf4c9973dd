#include "sim/simulator/stream_worker.h"

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

void apply_ending(const StreamWorker& worker, TimePoint now) {
  const auto& [endpoint, handle, history, side] = worker;
  const Ending ending = history.get_workload(side).ending;
  if (ending == Ending::kClose) {
    if (endpoint.close(handle, kCloseReason) == Status::kOk) history.record_close(side, now);
  } else if (ending == Ending::kFinish || history.get_stream(get_peer(side)).is_finish_received) {
    if (endpoint.finish(handle) == Status::kOk) history.record_finish(side);
  }
}

}  // namespace

bool StreamWorker::write_up_to(std::uint64_t end_offset) const {
  const StreamHistory& stream = history.get_stream(side);
  while (stream.written_offset < end_offset) {
    const std::size_t capacity = endpoint.get_send_capacity(handle);
    // One byte beyond the capacity is enough to request Writable.
    const std::size_t size =
        std::min({end_offset - stream.written_offset, history.get_workload(side).write_size, capacity + 1});
    const WriteResult result =
        endpoint.write(handle, history.generate_stream_bytes(side, stream.written_offset, size));
    SIM_REQUIRE((result.status == Status::kOk || result.status == Status::kClosed) &&
                    result.size == std::min(size, capacity),
                "API: connection {}: write() of {} bytes with capacity={} returned {} and size={}",
                history.get_index(), size, capacity, to_string(result.status), result.size);
    history.record_write(side, result.size);
    if (result.size < size) return false;
  }
  return true;
}

TimePoint StreamWorker::write_due_bytes(TimePoint now) const {
  if (history.get_stream(side).is_finished || history.is_ended_by(side)) return kNever;
  const SideWorkload& workload = history.get_workload(side);
  std::uint64_t due_offset = workload.total_size;
  TimePoint next_write_time = kNever;
  if (workload.is_replying) {
    due_offset = std::min(due_offset, history.get_stream(get_peer(side)).acknowledged_offset);
  } else if (workload.write_interval > Duration::zero()) {
    const std::int64_t write_count = (now - history.get_start_time()) / workload.write_interval + 1;
    due_offset = std::min(due_offset, write_count * workload.write_size);
    next_write_time = history.get_start_time() + write_count * workload.write_interval;
  }
  if (!write_up_to(due_offset)) return kNever;
  if (due_offset < workload.total_size) return next_write_time;
  if (now < workload.end_time) return workload.end_time;
  apply_ending(*this, now);
  return kNever;
}

std::size_t StreamWorker::get_read_size() const {
  const SideWorkload& workload = history.get_workload(side);
  const std::uint64_t size = std::min(endpoint.peek(handle).size(), workload.max_read_size);
  const std::uint64_t end_offset = history.get_stream(get_peer(side)).consumed_offset + size;
  const bool is_last = end_offset >= history.get_workload(get_peer(side)).total_size;
  return is_last ? size : size - size % workload.message_size;
}

void StreamWorker::consume_bytes(std::size_t size) const {
  history.record_delivery(side, endpoint.get_info(handle).value(), endpoint.peek(handle).first(size));
  const Status status =
      endpoint.consume(handle, size, endpoint.peek(handle).first(std::min<std::size_t>(size, 200)));
  SIM_REQUIRE(status == Status::kOk, "API: connection {}: consume() of {} peeked bytes returned {}",
              history.get_index(), size, to_string(status));
}

}  // namespace hst::sim
