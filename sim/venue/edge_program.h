#pragma once

#include <list>

#include "edge/framed_session.h"
#include "sim/simulator/host.h"

namespace hst::sim {

// A TCP connection between a terminal and an edge. Each direction is ordered, and splits its bytes at random.
class TcpConnection : public std::enable_shared_from_this<TcpConnection> {
 public:
  // Empty `data` reports the end of the connection.
  using InputHandler = std::function<void(ByteView data)>;

  // It reaches the edge's current process, or nothing if there is none.
  static std::shared_ptr<TcpConnection> connect(Scheduler& scheduler, Host& edge, InputHandler handler);

  void send_to_edge(ByteView data);
  void send_to_terminal(ByteView data);
  // What the terminal has sent still arrives. The edge may never learn of the end.
  void abandon();
  // Delays one direction, and what follows in it.
  void stall(bool is_to_edge, Duration duration);

 private:
  TcpConnection(Scheduler& scheduler, InputHandler handler);

  // Calls `schedule` for each part of `data`, with its arrival time.
  void split_bytes(ByteView data, TimePoint& last_time,
                   const std::function<void(TimePoint, Bytes)>& schedule);

  Scheduler& scheduler_;
  InputHandler handler_;
  std::weak_ptr<Process> process_;
  const Duration delay_;
  TimePoint edge_time_;
  TimePoint terminal_time_;
  bool is_abandoned_ = false;
};

// The real core of `hst edge`.
class EdgeProgram final : public Program {
 public:
  EdgeProgram(Process& process, EndpointConfig endpoint, edge::EdgeConfig config);

  void accept_connection(const std::shared_ptr<TcpConnection>& connection);
  void handle_bytes(const TcpConnection& connection, ByteView data);
  // Acts like SIGTERM, and restarts the process once it has no terminal.
  void start_drain() { edge_.start_drain(); }

  Endpoint& get_endpoint() override { return endpoint_; }
  void handle_input() override { client_.advance_time(process_.get_local_time()); }
  void handle_event(const Event& event) override;
  void run_due_work() override;
  TimePoint get_next_deadline() const override;
  std::size_t get_session_count() const override { return edge_.get_session_count(); }

 private:
  struct Entry {
    std::shared_ptr<TcpConnection> connection;
    std::unique_ptr<edge::FramedSession> session;
    bool is_ready = false;
  };

  Process& process_;
  Endpoint endpoint_;
  Client client_{endpoint_};
  edge::Edge edge_;
  std::list<Entry> entries_;
  bool has_exited_ = false;
};

}  // namespace hst::sim
