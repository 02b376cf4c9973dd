#include "sim/simulator/stream_worker.h"

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

void apply_ending(EndpointMonitor& monitor, const HandleState& state) {
  const ConnectionHistory& history = *state.history;
  const Ending ending = history.get_workload(state.side).ending;
  if (ending == Ending::kClose) {
    monitor.close(state.handle);
  } else if (ending == Ending::kFinish || history.get_stream(get_peer(state.side)).is_finish_received) {
    // Repeating the finish() of a frozen source would hide its loss.
    if (!history.get_stream(state.side).is_finish_requested) monitor.finish(state.handle);
  }
}

}  // namespace

bool StreamWorker::write_up_to(std::uint64_t end_offset) const {
  const ConnectionHistory& history = *state.history;
  const StreamHistory& stream = history.get_stream(state.side);
  while (stream.written_offset < end_offset) {
    // One byte beyond the capacity is enough to request Writable.
    const std::size_t size =
        std::min({end_offset - stream.written_offset, history.get_workload(state.side).write_size,
                  monitor.get_endpoint().get_send_capacity(state.handle) + 1});
    const WriteResult result = monitor.write(state.handle, size);
    SIM_REQUIRE(result.status == Status::kOk || result.status == Status::kClosed,
                "API: connection {}: the owner's write() returned {}", history.get_index(),
                to_string(result.status));
    if (result.size < size) return false;
  }
  return true;
}

TimePoint StreamWorker::write_due_bytes(TimePoint now) const {
  if (state.is_superseded()) {
    std::ignore = monitor.write(state.handle, kOrderSize);
    return kNever;
  }
  const ConnectionHistory& history = *state.history;
  if (history.get_stream(state.side).is_finished || history.is_ended_by(state.side)) return kNever;
  const SideWorkload& workload = history.get_workload(state.side);
  const StreamHistory& incoming = history.get_stream(get_peer(state.side));
  std::uint64_t due_offset = workload.total_size;
  TimePoint next_write_time = kNever;
  if (workload.is_replying) {
    const bool is_input_complete =
        incoming.is_finish_received && incoming.consumed_offset == incoming.written_offset;
    if (!is_input_complete) due_offset = std::min(due_offset, incoming.consumed_offset);
  } else if (!workload.schedule.empty()) {
    const auto next = std::ranges::upper_bound(workload.schedule, now - history.get_start_time(), {},
                                               &ScheduledWrite::time);
    due_offset = std::min(due_offset, std::prev(next)->end_offset);
    if (next != workload.schedule.end()) next_write_time = history.get_start_time() + next->time;
  } else if (workload.write_interval > Duration::zero()) {
    const std::int64_t write_count = (now - history.get_start_time()) / workload.write_interval + 1;
    due_offset = std::min(due_offset, write_count * workload.write_size);
    next_write_time = history.get_start_time() + write_count * workload.write_interval;
  }
  if (!write_up_to(due_offset)) return kNever;
  if (due_offset < workload.total_size) return next_write_time;
  if (now < workload.end_time) return workload.end_time;
  apply_ending(monitor, state);
  return kNever;
}

std::size_t StreamWorker::get_read_size() const {
  const ConnectionHistory& history = *state.history;
  const SideWorkload& workload = history.get_workload(state.side);
  const std::uint64_t size =
      std::min(monitor.get_endpoint().peek(state.handle).size(), workload.max_read_size);
  const std::uint64_t end_offset = history.get_stream(get_peer(state.side)).consumed_offset + size;
  const bool is_last = end_offset >= history.get_workload(get_peer(state.side)).total_size;
  return is_last ? size : size - size % workload.message_size;
}

}  // namespace hst::sim
