#pragma once

#include "edge/edge.h"

namespace hst::edge {

// One terminal's connection to an edge, and the Connector that continues it. The caller carries the bytes,
// and destroys the session when the terminal's connection ends.
class Session {
 public:
  // Says that write_output(), is_finished() or accepts_input() has news. It must not call the session.
  using WakeupCallback = std::function<void()>;

  virtual ~Session();
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  virtual void handle_input(ByteView input) = 0;
  // The terminal has closed its direction in good order. Returns whether the session continues.
  virtual bool handle_input_end() { return false; }
  virtual bool accepts_input() const { return true; }
  // Appends little more than kMaxOutputSize. Call it again once that is sent, until it appends nothing.
  virtual void write_output(Bytes& output) = 0;
  // Whether write_output() has appended the last byte.
  virtual bool is_finished() const = 0;
  // After is_finished(): whether the terminal must see an error instead of a regular end.
  virtual bool has_failed() const { return false; }

 protected:
  static constexpr std::size_t kMaxOutputSize = 32768;
  // For the cluster's answer to a logon or a takeover.
  static constexpr Duration kClusterTimeout = std::chrono::seconds{15};

  Session(Edge& edge, const SocketAddress& client_address, WakeupCallback wakeup_callback);

  virtual void apply_timeouts() = 0;
  // Returns false if the session is ending already.
  virtual bool try_drain() = 0;

  // Both queue what the Connector does not accept yet.
  void write_upstream(ByteView data);
  void finish_upstream();
  // Call it for each Writable.
  void flush_upstream();
  std::size_t get_queued_size() const { return queued_bytes_.size(); }
  bool is_upstream_finished() const { return is_upstream_finished_; }

  Edge& edge_;
  const SocketAddress client_address_;
  const WakeupCallback wakeup_callback_;
  std::optional<Connector> connector_;
  // While set, bytes and the end of the stream stay in the queue.
  bool is_upstream_held_ = false;

 private:
  friend class Edge;

  std::size_t index_ = 0;  // In the Edge.
  Bytes queued_bytes_;
  bool is_upstream_finished_ = false;
};

}  // namespace hst::edge
