#include "sim/venue/edge_program.h"

#include "sim/simulator/coverage.h"
#include "sim/simulator/event_contract.h"

namespace hst::sim {

TcpConnection::TcpConnection(Scheduler& scheduler, InputHandler handler)
    : scheduler_(scheduler),
      handler_(std::move(handler)),
      delay_(scheduler.get_random().draw_log_uniform(50us, 100ms)) {}

std::shared_ptr<TcpConnection> TcpConnection::connect(Scheduler& scheduler, Host& edge,
                                                      InputHandler handler) {
  const std::shared_ptr<TcpConnection> connection(new TcpConnection(scheduler, std::move(handler)));
  if (!edge.is_running()) return connection;
  connection->process_ = edge.get_process().weak_from_this();
  connection->edge_time_ = scheduler.get_time() + connection->delay_;
  edge.schedule_task(connection->edge_time_,
                     [&edge, connection] { edge.get_program<EdgeProgram>().accept_connection(connection); });
  return connection;
}

void TcpConnection::split_bytes(ByteView data, TimePoint& last_time,
                                const std::function<void(TimePoint, Bytes)>& schedule) {
  Random& random = scheduler_.get_random();
  do {
    const std::size_t size =
        data.empty() || random.draw_bool(0.8) ? data.size() : random.draw_integer(1, data.size());
    last_time = std::max(last_time + 1ns, scheduler_.get_time() + delay_ + random.draw_duration(delay_ / 4));
    schedule(last_time, Bytes(data.begin(), data.begin() + static_cast<std::ptrdiff_t>(size)));
    data = data.subspan(size);
  } while (!data.empty());
}

void TcpConnection::send_to_edge(ByteView data) {
  const std::shared_ptr<Process> process = process_.lock();
  if (!process) return;
  split_bytes(data, edge_time_, [&](TimePoint time, Bytes part) {
    process->schedule_task(
        time, [self = shared_from_this(), &program = process->get_program(), part = std::move(part)] {
          dynamic_cast<EdgeProgram&>(program).handle_bytes(*self, part);
        });
  });
}

void TcpConnection::send_to_terminal(ByteView data) {
  split_bytes(data, terminal_time_, [&](TimePoint time, Bytes part) {
    scheduler_.schedule_after(time - scheduler_.get_time(),
                              [self = shared_from_this(), part = std::move(part)] {
                                if (!self->is_abandoned_) self->handler_(part);
                              });
  });
}

void TcpConnection::abandon() {
  is_abandoned_ = true;
  if (scheduler_.get_random().draw_bool(0.6)) send_to_edge({});
}

void TcpConnection::stall(bool is_to_edge, Duration duration) {
  TimePoint& last_time = is_to_edge ? edge_time_ : terminal_time_;
  last_time = std::max(last_time, scheduler_.get_time() + duration);
}

EdgeProgram::EdgeProgram(Process& process, EndpointConfig endpoint, edge::EdgeConfig config)
    : process_(process),
      endpoint_(edge::apply_window_size(std::move(endpoint), config), process.get_local_time()),
      edge_(client_, std::move(config), {Secret{1}}, [&process] { return process.get_local_time(); }) {}

void EdgeProgram::accept_connection(const std::shared_ptr<TcpConnection>& connection) {
  Entry& entry = entries_.emplace_back(Entry{connection});
  entry.session = std::make_unique<edge::FramedSession>(edge_, SocketAddress{}, process_.get_local_time(),
                                                        [&entry] { entry.is_ready = true; });
}

void EdgeProgram::handle_bytes(const TcpConnection& connection, ByteView data) {
  const auto entry =
      std::ranges::find(entries_, &connection, [](const Entry& other) { return other.connection.get(); });
  if (entry == entries_.end()) return;
  if (!data.empty()) return entry->session->handle_input(data);
  entries_.erase(entry);
}

void EdgeProgram::handle_event(const Event& event) {
  SIM_TRACE(process_.get_environment().scheduler, process_.get_host().get_name(), "{} on handle {:x}",
            describe_event(event.details), event.handle.get_value());
  Event copy = event;
  client_.handle_event(copy);
}

// A session is polled only after its wakeup, so a missing one stalls it.
void EdgeProgram::run_due_work() {
  edge_.advance_time();
  entries_.remove_if([](Entry& entry) {
    if (!entry.is_ready) return false;
    for (Bytes output; entry.session->write_output(output), !output.empty(); output.clear())
      entry.connection->send_to_terminal(output);
    entry.is_ready = false;
    if (entry.session->is_finished()) entry.connection->send_to_terminal({});
    return entry.session->is_finished();
  });
  if (!edge_.is_draining() || !entries_.empty() || std::exchange(has_exited_, true)) return;
  process_.get_environment().scheduler.schedule_after(
      100ms, [&host = process_.get_host(), process = process_.weak_from_this()] {
        if (!process.expired()) host.crash_process(100ms);
      });
}

TimePoint EdgeProgram::get_next_deadline() const {
  return std::min(client_.get_next_deadline(), edge_.get_next_deadline());
}

}  // namespace hst::sim
