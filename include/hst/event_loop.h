// A single-threaded Linux event loop, and the driver that runs an Endpoint on it.
#pragma once

#include <functional>
#include <memory>

#include "hst/datagram_socket.h"
#include "hst/endpoint.h"

namespace hst {

// Reads the clock of every EventLoop. It keeps running while the machine is suspended.
TimePoint read_clock();

using TimerId = StrongInteger<struct TimerIdTag>;

struct Readiness {
  bool is_readable = false;  // Also set on error and hang-up.
  bool is_writable = false;

  bool operator==(const Readiness&) const = default;
};

// The time from the end of an iteration's wait to the end of its work.
struct IterationProfile {
  Duration duration{};
  Duration longest_work_duration{};  // Of one callback, of the event handlers, or of sending.
  const char* longest_work_class = "";
};

// Each iteration waits, receives datagrams, runs callbacks and event handlers, runs the batch callback, and
// then sends. Its cost is proportional to the drivers that have work. Only post() and stop() are thread-safe.
// Requires Linux 5.11, and sets the timer slack of the thread that runs it to the minimum.
// A `work_class` is a string literal that names its callback in an IterationProfile. It defaults to the
// caller.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  // Iterates until stop(). An exception from a callback propagates.
  void run();
  // One iteration, which waits no longer than until `deadline`.
  void run_once(TimePoint deadline);
  // Makes the current or next run() return, after the current iteration has sent its datagrams.
  void stop();
  void post(std::function<void()> callback, const char* work_class = __builtin_FUNCTION());
  // Runs `callback` once, after the current or next iteration has sent its datagrams.
  void post_after_sending(std::function<void()> callback, const char* work_class = __builtin_FUNCTION());

  // Each wait polls for this long before it sleeps. The default is zero.
  void set_busy_poll_duration(Duration duration);

  // To nest this loop in another one: wait until the descriptor is readable or the deadline has passed, then
  // call run_once(read_clock()). Any call on the loop or on one of its endpoints can change the deadline.
  int get_descriptor() const;
  TimePoint get_next_deadline() const;

  // The time at which the current iteration's wait ended.
  TimePoint get_time() const;
  TimerId add_timer(TimePoint deadline, std::function<void()> callback,
                    const char* work_class = __builtin_FUNCTION());
  // Has no effect on a timer that has run.
  void cancel_timer(TimerId timer);
  // Level-triggered. Replaces an earlier watch of `descriptor`. Throws Error, also for a regular file.
  void watch_descriptor(int descriptor, Readiness interest, std::function<void(Readiness)> callback,
                        const char* work_class = __builtin_FUNCTION());
  // Call it before closing `descriptor`. Has no effect if that is not watched.
  void unwatch_descriptor(int descriptor);
  // `callback` runs once per iteration, between event handling and sending.
  // Nothing that an event handler wrote or consumed is sent or acknowledged before it has run. Events that it
  // raises are handled in the next iteration, which does not wait.
  void set_batch_callback(std::function<void()> callback);
  // Adds a callback that runs after the batch callback, and that nothing replaces or removes.
  void add_batch_callback(std::function<void()> callback);
  // `callback` runs at the end of each iteration. It costs one reading of the clock for each piece of work.
  void set_iteration_callback(std::function<void(const IterationProfile&)> callback);

 private:
  friend class UdpDriver;
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

struct SocketConfig {
  // Port 0 selects a free port. The default, [::], carries IPv4 and IPv6. A wildcard with a fixed port
  // answers each peer from the address that it contacted.
  SocketAddress bind_address;
  std::size_t buffer_size = std::size_t{4} << 20;          // Requested from the kernel for each direction.
  std::function<void(std::string_view)> warning_callback;  // Must not call the driver or the Endpoint.
  // A second socket, which carries the other address family. If it cannot be bound, that is only a warning.
  std::optional<SocketAddress> alternate_bind_address;
  // Peer links get their own socket on `bind_address`. While the next commit is not due, only they wake the
  // loop, and the datagrams of clients wait.
  bool has_link_socket = false;
  // A second thread sends the datagrams of an iteration that serves many clients, which is up to 40% of a
  // busy loop's work. It is off because only a server with a spare core gains
  // (journal/order-path-profile.md).
  bool has_send_thread = false;
};

// Connects an Endpoint to a UDP socket. Any callback of the loop may call the Endpoint or destroy the driver.
// Destruction sends nothing: run one more iteration first if the peer is to receive a final abort().
class UdpDriver {
 public:
  using EventHandler = std::function<void(Event&)>;

  // `loop` and `endpoint` must outlive the driver. Throws Error if the socket cannot be bound.
  UdpDriver(EventLoop& loop, Endpoint& endpoint, const SocketConfig& config, EventHandler handler);
  ~UdpDriver();
  UdpDriver(const UdpDriver&) = delete;
  UdpDriver& operator=(const UdpDriver&) = delete;

  SocketAddress get_local_address() const;
  // Replaces the socket. Client connections continue from the new address.
  void rebind(const SocketAddress& bind_address);
  // The driver also receives from `socket`. Each datagram leaves through the first added socket that can send
  // it, or else through the driver's own.
  void add_socket(std::unique_ptr<DatagramSocket> socket);
  // The sum over all sockets.
  SocketStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst
