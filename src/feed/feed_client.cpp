#include "hst/feed_client.h"

#include "feed/feed_reader.h"

namespace hst {
namespace {

constexpr Duration kReconnectDelay = std::chrono::milliseconds{250};
// A new attempt replaces a silent one, whose exponential backoff would delay contact with a restarted node.
constexpr Duration kAttemptTimeout = std::chrono::seconds{2};
// A slow callback makes polls rare, and each round trip of an attempt needs one.
constexpr int kMinAttemptPollCount = 8;

}  // namespace

class FeedClient::Implementation {
 public:
  Implementation(Endpoint& endpoint, const FeedOptions& options, FeedCallback callback)
      : endpoint_(endpoint), reader_(options, std::move(callback)) {}
  ~Implementation() {
    for (const auto& [handle, name] : node_names_) (void)endpoint_.abort(handle);
  }

  void set_nodes(const std::map<std::string, SocketAddress>& addresses, TimePoint now) {
    for (auto& [name, node] : nodes_) {
      const auto address = addresses.find(name);
      if (address == addresses.end() || address->second != node.address) disconnect_node(name, now);
    }
    std::erase_if(nodes_, [&](const auto& entry) { return !addresses.contains(entry.first); });
    std::set<std::string> names;
    for (const auto& [name, address] : addresses) nodes_[*names.insert(name).first].address = address;
    reader_.set_nodes(names, now);
    deadline_ = poll_time_ = now;
  }

  void update_logs(const FeedLogUpdate& update, TimePoint now) {
    reader_.update_logs(update);
    deadline_ = now;
  }

  void handle_event(const Event& event, TimePoint now) {
    const auto entry = node_names_.find(event.handle);
    if (entry == node_names_.end()) return;
    const std::string name = entry->second;
    deadline_ = now;
    if (std::holds_alternative<Closed>(event.details)) return disconnect_node(name, now + kReconnectDelay);
    if (!std::holds_alternative<Readable>(event.details)) return send_requests(name);
    reader_.get_channel(name).receive_bytes(endpoint_, event.handle);
    if (!reader_.read_replies(name, now)) disconnect_node(name, now + kReconnectDelay);
  }

  bool advance_time(TimePoint now) {
    const bool is_poll = now >= poll_time_;
    if (is_poll) poll_time_ = now + feed::FeedReader::kPollInterval;
    deadline_ = poll_time_;
    const bool has_progressed = reader_.advance_time(now);
    if (is_poll) connect_nodes(now);
    for (const std::string& name : reader_.take_used_channels()) send_requests(name);
    (void)reader_.take_used_channels();  // Sending has used them again.
    return has_progressed;
  }

  TimePoint get_next_deadline() const { return deadline_; }
  feed::FeedReader& get_reader() { return reader_; }

 private:
  struct Node {
    SocketAddress address;
    std::optional<ConnectionHandle> handle;
    TimePoint connect_time;          // Of the current connection, or of the next.
    int unreachable_poll_count = 0;  // Since `connect_time`.
  };

  void connect_nodes(TimePoint now) {
    for (const std::string& name : reader_.list_unreachable_nodes()) {
      Node& node = nodes_.at(name);
      if (++node.unreachable_poll_count >= kMinAttemptPollCount && now - node.connect_time >= kAttemptTimeout)
        disconnect_node(name, now);
    }
    for (auto& [name, node] : nodes_) {
      if (node.handle || now < node.connect_time) continue;
      node = {node.address, endpoint_.connect(node.address, name), now};
      node_names_.emplace(*node.handle, name);
      send_requests(name);
    }
  }

  void send_requests(const std::string& name) {
    if (const auto handle = nodes_.at(name).handle) reader_.get_channel(name).send_bytes(endpoint_, *handle);
  }

  void disconnect_node(const std::string& name, TimePoint connect_time) {
    Node& node = nodes_.at(name);
    if (!node.handle) return;
    (void)endpoint_.abort(*node.handle);
    node_names_.erase(*node.handle);
    node = {node.address, std::nullopt, connect_time};
    reader_.open_channel(name);
  }

  Endpoint& endpoint_;
  feed::FeedReader reader_;
  std::map<std::string, Node> nodes_;
  std::map<ConnectionHandle, std::string> node_names_;
  TimePoint deadline_ = kNever;
  TimePoint poll_time_ = TimePoint::min();
};

FeedClient::FeedClient(Endpoint& endpoint, const FeedOptions& options, FeedCallback callback)
    : implementation_(std::make_unique<Implementation>(endpoint, options, std::move(callback))) {}
FeedClient::~FeedClient() = default;

void FeedClient::set_nodes(const std::map<std::string, SocketAddress>& addresses, TimePoint now) {
  implementation_->set_nodes(addresses, now);
}
void FeedClient::update_logs(const FeedLogUpdate& update, TimePoint now) {
  implementation_->update_logs(update, now);
}
void FeedClient::set_controller_reachable(bool is_reachable) {
  implementation_->get_reader().set_controller_reachable(is_reachable);
}
void FeedClient::handle_event(const Event& event, TimePoint now) {
  implementation_->handle_event(event, now);
}
bool FeedClient::advance_time(TimePoint now) { return implementation_->advance_time(now); }
TimePoint FeedClient::get_next_deadline() const { return implementation_->get_next_deadline(); }
const FeedCursor& FeedClient::get_cursor() const { return implementation_->get_reader().get_cursor(); }
bool FeedClient::is_caught_up() const { return implementation_->get_reader().is_caught_up(); }
FeedStatus FeedClient::get_status() const { return implementation_->get_reader().get_status(); }

}  // namespace hst
