#include "io/datagram_sender.h"
#include "io/loop_implementation.h"
#include "io/udp_socket.h"

namespace hst {
namespace {

// Datagrams per driver and iteration, after which no further batch is started. Reading is ten times cheaper
// than handling, so under overload the queue forms in the endpoint, which can prioritize it.
constexpr std::size_t kReceiveLimit = 2048;
constexpr std::size_t kSendLimit = 1024;
// On a slow or shared CPU, those counts would leave the log's members without an answer for too long.
constexpr Duration kMaxIoTime = std::chrono::milliseconds{3};

// While the socket buffer is full, the endpoint has waiting datagrams, so it reports neither its next timer
// nor new events. It is polled at this interval instead.
constexpr Duration kBlockedPollInterval = std::chrono::milliseconds{1};
// A link of 1 Gbit/s empties Debian's largest send buffer in this time. One that stays full for longer holds
// datagrams that wait for ARP, and the kernel keeps those for seconds.
constexpr Duration kMaxBlockedTime = std::chrono::milliseconds{4};

}  // namespace

class UdpDriver::Implementation final : public io::Task {
 public:
  Implementation(EventLoop::Implementation& loop, Endpoint& endpoint, const SocketConfig& config,
                 EventHandler handler)
      : loop_(loop),
        endpoint_(endpoint),
        handler_(std::make_shared<EventHandler>(std::move(handler))),
        buffer_size_(config.buffer_size),
        socket_(config.bind_address, buffer_size_),
        sender_(socket_.supports_segmentation_offload(), config.warning_callback) {
    if (config.warning_callback) {
      if (const auto warning = socket_.check_buffer_sizes()) config.warning_callback(*warning);
    }
    // A client, which binds no fixed port, rarely uses more than a few pages.
    if (config.bind_address.port != 0) loop_.receive_batch.prefault_buffer();
    watch_socket(socket_);
    if (config.alternate_bind_address) open_alternate_socket(config);
    endpoint_.set_wakeup_callback([this] { loop_.tasks.add_task(*this); });
    endpoint_.set_commit_callback([&loop, driver = std::weak_ptr(self_)] {
      loop.post_callback([driver] {
        if (const auto self = driver.lock()) (*self)->advance_endpoint();
      });
    });
    set_deadline(endpoint_.get_next_deadline());
  }

  ~Implementation() {
    endpoint_.set_wakeup_callback([] {});
    endpoint_.set_commit_callback({});
    loop_.poller.unwatch_descriptor(socket_.get_descriptor());
    if (alternate_socket_) loop_.poller.unwatch_descriptor(alternate_socket_->get_descriptor());
    loop_.timers.remove_timer(timer_);
    loop_.tasks.remove_task(*this);
  }

  const SocketAddress& get_local_address() const { return socket_.get_local_address(); }

  SocketStatistics get_statistics() const {
    return {.receive_drops = replaced_socket_drops_ + socket_.read_drop_count() +
                             (alternate_socket_ ? alternate_socket_->read_drop_count() : 0),
            .send_errors = sender_.get_error_count()};
  }

  void replace_socket(const SocketAddress& bind_address) {
    io::UdpSocket socket(bind_address, buffer_size_);
    watch_socket(socket);
    loop_.poller.unwatch_descriptor(socket_.get_descriptor());
    replaced_socket_drops_ += socket_.read_drop_count();
    socket_ = std::move(socket);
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
    is_socket_backlogged_ = false;
    if (sender_.is_blocked()) send_backlog();
    TimePoint deadline = kNever;
    for (std::size_t count = 0; count < kSendLimit && !sender_.is_blocked();) {
      // The batch callback, a pause or the previous batch may have taken long enough to distort RTT samples.
      const TimePoint now = read_clock();
      deadline = std::min(deadline, now + kMaxIoTime);
      if (now >= deadline) break;
      endpoint_.advance_time(now);
      const std::size_t batch_size = send_batch();
      if (batch_size < io::SendBatch::kMaxDatagramCount) break;
      count += batch_size;
    }
    if (should_watch_writable(socket_) != is_watching_writable_) watch_socket(socket_);
    // If events or datagrams remain, the deadline is due and the next iteration does not wait.
    set_deadline(sender_.is_blocked() ? read_clock() + kBlockedPollInterval : endpoint_.get_next_deadline());
  }

 private:
  void send_backlog() {
    sender_.send_backlog(socket_.get_send_descriptor());
    if (!sender_.is_blocked() || read_clock() < block_time_ + kMaxBlockedTime) return;
    block_time_ = read_clock();
    try {
      socket_.replace_send_buffer();
    } catch (const Error&) {
      return;  // For example at the descriptor limit. The backlog waits for the next attempt.
    }
    sender_.send_backlog(socket_.get_send_descriptor());
  }

  // Returns the number of datagrams.
  std::size_t send_batch() {
    const io::DatagramSequence datagrams = loop_.send_batch.collect_datagrams(
        [&](MutableByteView buffer) { return endpoint_.poll_transmit(buffer); });
    sender_.send_datagrams(socket_.get_send_descriptor(), datagrams);
    if (sender_.is_blocked()) block_time_ = read_clock();
    return datagrams.transmits.size();
  }

  // A separate send descriptor is only polled.
  bool should_watch_writable(const io::UdpSocket& socket) const {
    return sender_.is_blocked() && socket.get_send_descriptor() == socket.get_descriptor();
  }

  void watch_socket(const io::UdpSocket& socket) {
    is_watching_writable_ = should_watch_writable(socket);
    const Readiness interest{.is_readable = true, .is_writable = is_watching_writable_};
    loop_.poller.watch_descriptor(socket.get_descriptor(), interest, [this](Readiness readiness) {
      loop_.tasks.add_task(*this);
      if (readiness.is_readable) receive_datagrams(socket_);
    });
  }

  void open_alternate_socket(const SocketConfig& config) try {
    const io::UdpSocket& socket =
        alternate_socket_.emplace(config.alternate_bind_address.value(), buffer_size_);
    loop_.poller.watch_descriptor(socket.get_descriptor(), {.is_readable = true}, [this, &socket](Readiness) {
      loop_.tasks.add_task(*this);
      receive_datagrams(socket);
    });
    sender_.set_alternate_socket(socket.get_descriptor(), socket.get_local_address());
  } catch (const Error& error) {
    if (config.warning_callback) config.warning_callback(error.what());
  }

  void receive_datagrams(const io::UdpSocket& socket) {
    std::size_t count = 0;
    TimePoint now;
    TimePoint deadline = kNever;
    do {
      const auto datagrams = loop_.receive_batch.receive_datagrams(socket.get_descriptor());
      // After a pause, expired liveness deadlines must apply before queued datagrams can renew them.
      now = read_clock();
      deadline = std::min(deadline, now + kMaxIoTime);
      endpoint_.advance_time(now);
      for (const auto& [source, payload, local_ip] : datagrams) {
        if (local_ip) sender_.set_source_address(source, *local_ip);
        endpoint_.queue_datagram(source, payload, now);
      }
      count += datagrams.size();
    } while (loop_.receive_batch.is_full() && count < kReceiveLimit && now < deadline);
    is_socket_backlogged_ = loop_.receive_batch.is_full();
    endpoint_.handle_queued_datagrams(is_socket_backlogged_);
  }

  void set_deadline(TimePoint deadline) {
    if (std::exchange(deadline_, deadline) == deadline) return;
    loop_.timers.remove_timer(timer_);
    if (deadline == kNever) return;
    timer_ = loop_.timers.add_timer(deadline, [this] {
      deadline_ = kNever;
      advance_endpoint();
    });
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
  io::UdpSocket socket_;
  std::optional<io::UdpSocket> alternate_socket_;
  io::DatagramSender sender_;
  bool is_watching_writable_ = false;
  bool is_socket_backlogged_ = false;  // In this iteration.
  TimePoint block_time_;               // Since when the backlog has waited for the current send buffer.
  std::uint64_t replaced_socket_drops_ = 0;
  TimerId timer_;
  TimePoint deadline_ = kNever;  // Of timer_, or kNever if that is not pending.
};

UdpDriver::UdpDriver(EventLoop& loop, Endpoint& endpoint, const SocketConfig& config, EventHandler handler)
    : implementation_(
          std::make_unique<Implementation>(*loop.implementation_, endpoint, config, std::move(handler))) {}

UdpDriver::~UdpDriver() = default;

SocketAddress UdpDriver::get_local_address() const { return implementation_->get_local_address(); }

void UdpDriver::rebind(const SocketAddress& bind_address) { implementation_->replace_socket(bind_address); }

SocketStatistics UdpDriver::get_statistics() const { return implementation_->get_statistics(); }

}  // namespace hst
