#include "io/kernel_socket.h"
#include "io/loop_implementation.h"

namespace hst {
namespace {

// The CPU time that a driver has for reading, or for sending, in one iteration (protocol.md, "Scheduler"). A
// wait for a core does not count, because a shorter iteration would not shorten it.
class IoQuantum {
 public:
  // Call it after each full batch. The first is free, so a short iteration never reads the clock.
  bool has_time() {
    const Duration cpu_time = read_thread_cpu_time();
    end_time_ = std::min(end_time_, cpu_time + std::chrono::milliseconds{3});
    return cpu_time < end_time_;
  }

 private:
  Duration end_time_ = Duration::max();
};

// While the socket buffer is full, the endpoint has waiting datagrams, so it reports neither its next timer
// nor new events. It is polled at this interval instead.
constexpr Duration kBlockedPollInterval = std::chrono::milliseconds{1};
// Slow commits make batches rare, but handoffs, queries and acknowledgements use the same socket as orders.
constexpr Duration kMaxInputPause = std::chrono::milliseconds{2};

}  // namespace

class UdpDriver::Implementation final : public io::Task {
 public:
  Implementation(EventLoop::Implementation& loop, Endpoint& endpoint, const SocketConfig& config,
                 EventHandler handler)
      : loop_(loop),
        endpoint_(endpoint),
        handler_(std::make_shared<EventHandler>(std::move(handler))),
        buffer_size_(config.buffer_size),
        socket_(loop.receive_batch, config, io::KernelSocket::Role::kPrimary) {
    if (config.warning_callback) {
      if (const auto warning = socket_.get_socket().check_buffer_sizes()) config.warning_callback(*warning);
    }
    // A client, which binds no fixed port, rarely uses more than a few pages.
    if (config.bind_address.port != 0) loop_.receive_batch.prefault_buffer();
    if (config.has_link_socket) open_link_socket();
    watch_socket(socket_.get_socket());
    if (config.alternate_bind_address) open_alternate_socket(config);
    endpoint_.set_wakeup_callback([this] { loop_.tasks.add_task(*this); });
    endpoint_.set_commit_callback([&loop, driver = std::weak_ptr(self_)] {
      loop.post_callback(
          [driver] {
            if (const auto self = driver.lock()) (*self)->advance_endpoint();
          },
          "apply_commits");
    });
    set_deadline(endpoint_.get_next_deadline());
  }

  ~Implementation() {
    endpoint_.set_wakeup_callback([] {});
    endpoint_.set_commit_callback({});
    unwatch_kernel_socket();
    for (const auto& socket : added_sockets_) loop_.poller.unwatch_descriptor(socket->get_descriptor());
    loop_.timers.remove_timer(timer_);
    loop_.tasks.remove_task(*this);
  }

  const SocketAddress& get_local_address() const { return socket_.get_socket().get_local_address(); }

  SocketStatistics get_statistics() const {
    SocketStatistics total = socket_.get_statistics();
    for (const auto& socket : added_sockets_) {
      const SocketStatistics statistics = socket->get_statistics();
      total.receive_drops += statistics.receive_drops;
      total.send_errors += statistics.send_errors;
    }
    return total;
  }

  void replace_socket(const SocketAddress& bind_address) {
    io::UdpSocket socket(bind_address, buffer_size_);
    is_input_paused_ = false;
    watch_socket(socket);
    unwatch_kernel_socket();
    socket_.replace_socket(std::move(socket));
  }

  void add_socket(std::unique_ptr<DatagramSocket> socket) {
    loop_.poller.watch_descriptor(
        socket->get_descriptor(), {.is_readable = true},
        [this, &added_socket = *socket](Readiness) {
          loop_.tasks.add_task(*this);
          receive_datagrams(added_socket);
        },
        "receive_datagrams");
    added_sockets_.push_back(std::move(socket));
  }

  bool dispatch_event() override {
    std::optional<Event> event = endpoint_.poll_event();
    if (!event) return false;
    // The copy outlives the driver if the handler destroys that.
    const std::shared_ptr<EventHandler> handler = handler_;
    (*handler)(*event);
    return true;
  }

  void send_datagrams() override {
    const bool is_socket_backlogged = std::exchange(is_socket_backlogged_, false);
    if (socket_.is_blocked()) socket_.send_backlog();
    for (IoQuantum quantum; !socket_.is_blocked();) {
      // The batch callback, a pause or the previous batch may have taken long enough to distort RTT samples.
      endpoint_.advance_time(read_clock());
      if (send_batch() < io::SendBatch::kMaxDatagramCount || !quantum.has_time()) break;
    }
    const TimePoint now = read_clock();
    const TimePoint pause_end_time =
        socket_.get_link_socket()
            ? std::min(endpoint_.get_input_pause_end_time(), last_read_time_ + kMaxInputPause)
            : now;
    const bool was_input_paused =
        std::exchange(is_input_paused_, now < pause_end_time && !is_socket_backlogged);
    if (should_watch_writable(socket_.get_socket()) != is_watching_writable_ ||
        is_input_paused_ != was_input_paused)
      watch_socket(socket_.get_socket());
    // If events or datagrams remain, the deadline is due and the next iteration does not wait.
    const TimePoint deadline =
        socket_.is_blocked() ? now + kBlockedPollInterval : endpoint_.get_next_deadline();
    set_deadline(is_input_paused_ ? std::min(deadline, pause_end_time) : deadline);
  }

 private:
  // Returns the number of datagrams.
  std::size_t send_batch() {
    DatagramSequence datagrams = loop_.send_batch.collect_datagrams(
        [&](MutableByteView buffer) { return endpoint_.poll_transmit(buffer); });
    const std::size_t datagram_count = datagrams.transmits.size();
    while (!datagrams.is_empty()) {
      DatagramSocket& socket = select_socket(datagrams.transmits.front());
      const auto end = std::ranges::find_if(
          datagrams.transmits, [&](const Transmit& transmit) { return &select_socket(transmit) != &socket; });
      socket.send_datagrams(datagrams.take_prefix(end - datagrams.transmits.begin()));
    }
    return datagram_count;
  }

  DatagramSocket& select_socket(const Transmit& transmit) {
    for (const auto& socket : added_sockets_) {
      if (socket->can_send(transmit)) return *socket;
    }
    return socket_;
  }

  // A separate send descriptor is only polled.
  bool should_watch_writable(const io::UdpSocket& socket) const {
    return socket_.is_blocked() && socket.get_send_descriptor() == socket.get_descriptor();
  }

  void watch_socket(const io::UdpSocket& socket) {
    is_watching_writable_ = should_watch_writable(socket);
    const Readiness interest{.is_readable = !is_input_paused_, .is_writable = is_watching_writable_};
    loop_.poller.watch_descriptor(
        socket.get_descriptor(), interest,
        [this](Readiness readiness) {
          loop_.tasks.add_task(*this);
          if (readiness.is_readable) receive_datagrams(socket_);
        },
        "receive_datagrams");
  }

  void open_alternate_socket(const SocketConfig& config) try {
    add_socket(
        std::make_unique<io::KernelSocket>(loop_.receive_batch, config, io::KernelSocket::Role::kAlternate));
  } catch (const Error& error) {
    if (config.warning_callback) config.warning_callback(error.what());
  }

  void open_link_socket() {
    socket_.open_link_socket();
    loop_.poller.watch_descriptor(
        socket_.get_link_socket()->get_descriptor(), {.is_readable = true},
        [this](Readiness) {
          loop_.tasks.add_task(*this);
          handle_queued_datagrams();
        },
        "receive_link_datagrams");
  }

  void unwatch_kernel_socket() {
    loop_.poller.unwatch_descriptor(socket_.get_descriptor());
    if (socket_.get_link_socket())
      loop_.poller.unwatch_descriptor(socket_.get_link_socket()->get_descriptor());
  }

  void receive_datagrams(DatagramSocket& socket) {
    if (&socket == &socket_) last_read_time_ = loop_.wakeup_time;
    queue_datagrams([&] { return socket.receive_datagrams(); });
    handle_queued_datagrams();
  }

  // The link socket is read last, because it may hold the answer of the owner that a query suspects.
  void handle_queued_datagrams() {
    if (socket_.get_link_socket()) queue_datagrams([this] { return socket_.receive_link_datagrams(); });
    endpoint_.handle_queued_datagrams(is_socket_backlogged_);
  }

  void queue_datagrams(const auto& receive_batch) {
    for (IoQuantum quantum;;) {
      const DatagramSocket::ReceiveResult result = receive_batch();
      // After a pause, expired liveness deadlines must apply before queued datagrams can renew them.
      const TimePoint now = read_clock();
      endpoint_.advance_time(now);
      if (result.has_overflow) endpoint_.report_socket_overflow();
      endpoint_.queue_datagrams(result.datagrams, now - result.wait);
      if (!result.may_have_more) return;
      if (!quantum.has_time()) break;
    }
    is_socket_backlogged_ = true;
  }

  void set_deadline(TimePoint deadline) {
    if (std::exchange(deadline_, deadline) == deadline) return;
    loop_.timers.remove_timer(timer_);
    if (deadline == kNever) return;
    timer_ = loop_.timers.add_timer(
        deadline,
        [this] {
          deadline_ = kNever;
          // An unread answer would cause a retransmission, and so lengthen the backlog.
          if (loop_.poller.has_backlog() || is_input_paused_) receive_datagrams(socket_);
          advance_endpoint();
        },
        "transport_and_log_timers");
  }

  void advance_endpoint() {
    loop_.tasks.add_task(*this);
    endpoint_.advance_time(read_clock());
    endpoint_.handle_queued_datagrams(is_socket_backlogged_);
  }

  EventLoop::Implementation& loop_;
  Endpoint& endpoint_;
  std::shared_ptr<EventHandler> handler_;
  // Expires with this object, which a posted callback can outlive.
  const std::shared_ptr<Implementation*> self_ = std::make_shared<Implementation*>(this);
  std::size_t buffer_size_;
  io::KernelSocket socket_;
  std::vector<std::unique_ptr<DatagramSocket>> added_sockets_;
  bool is_watching_writable_ = false;
  bool is_input_paused_ = false;       // The timer reads socket_, and its datagrams wake nothing.
  bool is_socket_backlogged_ = false;  // In this iteration.
  TimePoint last_read_time_;           // Of socket_.
  TimerId timer_;
  TimePoint deadline_ = kNever;  // Of timer_, or kNever if that is not pending.
};

UdpDriver::UdpDriver(EventLoop& loop, Endpoint& endpoint, const SocketConfig& config, EventHandler handler)
    : implementation_(
          std::make_unique<Implementation>(*loop.implementation_, endpoint, config, std::move(handler))) {}

UdpDriver::~UdpDriver() = default;

SocketAddress UdpDriver::get_local_address() const { return implementation_->get_local_address(); }

void UdpDriver::rebind(const SocketAddress& bind_address) { implementation_->replace_socket(bind_address); }

void UdpDriver::add_socket(std::unique_ptr<DatagramSocket> socket) {
  if (!socket) throw Error(ErrorKind::kInvalidArgument, "socket must not be null");
  implementation_->add_socket(std::move(socket));
}

SocketStatistics UdpDriver::get_statistics() const { return implementation_->get_statistics(); }

}  // namespace hst
