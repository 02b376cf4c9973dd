// One stream over several TCP connections. Each write goes to `copy_count` of them, in rotation, and the
// receiver keeps the copy that arrives first.
#include <absl/container/node_hash_map.h>

#include <cstring>
#include <deque>
#include <map>

#include "bench/transports/transport.h"
#include "crypto/key_schedule.h"

namespace hst::bench {
namespace {

// A late copy would make a closed socket send a reset, and discard its unacknowledged data.
constexpr Duration kStripeLingerTime = std::chrono::seconds{5};

struct FrameHeader {
  std::uint32_t sequence = 0;
  std::uint32_t size = 0;
};

class StripedStream final : public Stream {
 public:
  StripedStream(EventLoop& loop, StreamHandler& handler, std::size_t copy_count)
      : loop_(loop), handler_(handler), copy_count_(copy_count) {}

  void add_connection(Stream& connection) { connections_.push_back(&connection); }
  void remove_connection(Stream* connection) { std::erase(connections_, connection); }
  std::size_t get_connection_count() const { return connections_.size(); }
  void report_connect() { handler_.handle_connect(*this); }

  void send_data(ByteView data) override {
    const FrameHeader header{sent_count_++, static_cast<std::uint32_t>(data.size())};
    Bytes frame(sizeof header);
    std::memcpy(frame.data(), &header, sizeof header);
    frame.insert(frame.end(), data.begin(), data.end());
    for (std::size_t copy = 0; copy < std::min(copy_count_, connections_.size()); ++copy)
      connections_[next_index_++ % connections_.size()]->send_data(frame);
  }

  void close_stream() override {
    loop_.add_timer(read_clock() + kStripeLingerTime, [this] {
      for (Stream* connection : std::exchange(connections_, {})) connection->close_stream();
    });
  }

  void deliver_unread_data() override {
    if (unread_.empty()) return;
    const auto size = static_cast<std::ptrdiff_t>(handler_.handle_data(*this, unread_));
    unread_.erase(unread_.begin(), unread_.begin() + size);
  }

  void receive_frame(std::uint32_t sequence, ByteView data) {
    if (sequence < received_count_) return;
    frames_.try_emplace(sequence, data.begin(), data.end());
    for (; const auto frame = frames_.extract(received_count_); ++received_count_)
      unread_.insert(unread_.end(), frame.mapped().begin(), frame.mapped().end());
    deliver_unread_data();
  }

 private:
  EventLoop& loop_;
  StreamHandler& handler_;
  std::size_t copy_count_;
  std::vector<Stream*> connections_;
  std::size_t next_index_ = 0;
  std::uint32_t sent_count_ = 0;
  std::uint32_t received_count_ = 0;
  std::map<std::uint32_t, Bytes> frames_;
  Bytes unread_;
};

class StripedTransport final : public Transport {
 public:
  StripedTransport(TransportConfig config, const TransportFactory& create_tcp, std::uint32_t connection_count,
                   std::size_t copy_count)
      : loop_(config.loop),
        create_handler_(config.handler_factory),
        connection_count_(connection_count),
        copy_count_(copy_count) {
    config.handler_factory = [this]() -> StreamHandler& { return connections_.emplace_back(*this); };
    tcp_ = create_tcp(config);
  }

  void open_stream(std::uint32_t terminal_index, const SocketAddress& address,
                   StreamHandler& handler) override {
    std::uint64_t id = 0;
    fill_random({reinterpret_cast<std::uint8_t*>(&id), sizeof id});
    StripedStream& stream = streams_.try_emplace(id, loop_, handler, copy_count_).first->second;
    for (std::uint32_t index = 0; index < connection_count_; ++index) {
      tcp_->open_stream(terminal_index * connection_count_ + index, address,
                        connections_.emplace_back(*this, &stream, id));
    }
  }

  void flush_output() override { tcp_->flush_output(); }

 private:
  // The client starts each connection with the ID of its stream.
  class Connection final : public StreamHandler {
   public:
    explicit Connection(StripedTransport& owner, StripedStream* stream = nullptr, std::uint64_t id = 0)
        : owner_(owner), stream_(stream), id_(id) {}

    void handle_connect(Stream& connection) override {
      connection_ = &connection;
      if (stream_ == nullptr) return;
      connection.send_data({reinterpret_cast<const std::uint8_t*>(&id_), sizeof id_});
      stream_->add_connection(connection);
      if (stream_->get_connection_count() == owner_.connection_count_) stream_->report_connect();
    }

    std::size_t handle_data(Stream&, ByteView data) override {
      std::size_t size = 0;
      if (stream_ == nullptr) {
        if (data.size() < sizeof id_) return 0;
        size = sizeof id_;
        std::memcpy(&id_, data.data(), size);
        stream_ = &owner_.accept_stream(id_);
        stream_->add_connection(*connection_);
      }
      for (FrameHeader header; data.size() >= size + sizeof header; size += sizeof header + header.size) {
        std::memcpy(static_cast<void*>(&header), &data[size], sizeof header);
        if (data.size() < size + sizeof header + header.size) break;
        stream_->receive_frame(header.sequence, data.subspan(size + sizeof header, header.size));
      }
      return size;
    }

    void handle_close(std::string_view) override {
      if (stream_ != nullptr) stream_->remove_connection(connection_);
    }

   private:
    StripedTransport& owner_;
    StripedStream* stream_;
    std::uint64_t id_;
    Stream* connection_ = nullptr;
  };

  StripedStream& accept_stream(std::uint64_t id) {
    if (!streams_.contains(id))
      streams_.try_emplace(id, loop_, create_handler_(), copy_count_).first->second.report_connect();
    return streams_.at(id);
  }

  EventLoop& loop_;
  HandlerFactory create_handler_;
  std::uint32_t connection_count_;
  std::size_t copy_count_;
  absl::node_hash_map<std::uint64_t, StripedStream> streams_;
  std::deque<Connection> connections_;
  std::unique_ptr<Transport> tcp_;
};

}  // namespace

std::unique_ptr<Transport> create_striped_transport(const TransportConfig& config,
                                                    const TransportFactory& create_tcp,
                                                    std::uint32_t connection_count, std::size_t copy_count) {
  return std::make_unique<StripedTransport>(config, create_tcp, connection_count, copy_count);
}

}  // namespace hst::bench
