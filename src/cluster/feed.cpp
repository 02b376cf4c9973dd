#include "hst/feed.h"

#include "cluster/control_client.h"
#include "cluster/directory_watcher.h"
#include "controller/feed_records.h"
#include "hst/cluster_credentials.h"
#include "hst/feed_client.h"
#include "support/logging.h"

namespace hst {
namespace {

// A consumer runs for longer than its certificate is valid, and needs the renewed one only to reconnect.
constexpr Duration kCredentialsReloadInterval = std::chrono::seconds{10};

}  // namespace

class Feed::Implementation {
 public:
  Implementation(EventLoop& loop, const std::filesystem::path& cluster_file, const FeedOptions& options,
                 FeedCallback callback, std::function<void()> batch_callback)
      : loop_(loop),
        cluster_(load_cluster_file(cluster_file)),
        batch_callback_(std::move(batch_callback)),
        endpoint_(make_operator_endpoint_config(cluster_, credentials_), read_clock()),
        driver_(loop, endpoint_, make_client_socket_config(cluster_.nodes),
                [this](const Event& event) { handle_event(event); }),
        client_(endpoint_, options, std::move(callback)),
        directory_(
            loop, cluster_,
            {.credentials = credentials_,
             .change_callback =
                 [this](const DirectoryChange&) {
                   update_nodes();
                   return false;
                 },
             .extra_prefixes = controller::list_feed_prefixes(),
             .cursor = controller::summarize_cursor(options.cursor),
             .record_callback = [this](const controller::RecordMap& changes) { update_logs(changes); }}) {}
  ~Implementation() { loop_.cancel_timer(timer_); }

  const FeedClient& get_client() const { return client_; }
  FeedStatus get_status() const {
    if (directory_.is_fresh()) return client_.get_status();
    return {.blockers = {directory_.get_client().describe_delay()}};
  }

 private:
  void update_nodes() {
    const Directory& directory = directory_.get_directory();
    std::map<std::string, SocketAddress> addresses;
    for (const ClusterNode& node : directory.get_state().members) addresses[node.name] = node.control_address;
    client_.set_nodes(addresses, read_clock());
    for (const auto& [handle, identity] : identities_) abort_if_revoked(handle);
    schedule_client();
  }

  void update_logs(const controller::RecordMap& changes) {
    client_.update_logs(controller::decode_feed_update(changes, directory_.get_client().is_verified(),
                                                       directory_.take_passed_logs()),
                        read_clock());
    schedule_client();
  }

  void handle_event(const Event& event) {
    if (const auto* connected = std::get_if<Connected>(&event.details)) {
      identities_[event.handle] = connected->peer;
      abort_if_revoked(event.handle);
    }
    if (std::holds_alternative<Readable>(event.details) && is_revoked(event.handle)) return;
    client_.handle_event(event, loop_.get_time());
    schedule_client();
    if (const auto* closed = std::get_if<Closed>(&event.details)) {
      if (closed->reason_code == ReasonCode::kUnauthorized &&
          std::exchange(last_refusal_, closed->reason) != closed->reason)
        log_warning("the feed cannot read from a node", {{"reason", closed->reason}});
      identities_.erase(event.handle);
      reload_credentials();
    }
  }

  bool is_revoked(ConnectionHandle handle) const {
    const auto entry = identities_.find(handle);
    return entry != identities_.end() && directory_.get_directory().is_certificate_revoked(entry->second);
  }

  void abort_if_revoked(ConnectionHandle handle) {
    if (is_revoked(handle))
      endpoint_.abort(handle, {ReasonCode::kUnauthorized, "the node's certificate is revoked"});
  }

  void schedule_client() {
    loop_.cancel_timer(timer_);
    timer_ = loop_.add_timer(client_.get_next_deadline(), [this] {
      endpoint_.advance_time(loop_.get_time());
      schedule_client();  // In case a callback throws.
      client_.set_controller_reachable(directory_.get_client().is_subscribed());
      const bool has_progressed = client_.advance_time(loop_.get_time());
      schedule_client();
      if (has_progressed && batch_callback_) batch_callback_();
    });
  }

  void reload_credentials() {
    if (loop_.get_time() - credentials_time_ < kCredentialsReloadInterval) return;
    credentials_time_ = loop_.get_time();
    try {
      credentials_ = load_feed_credentials(cluster_);
      endpoint_.set_credentials(credentials_);
      directory_.set_credentials(credentials_);
    } catch (const Error& error) {
      log_warning("cannot reload the feed's credentials", {{"error", error.what()}});
    }
  }

  EventLoop& loop_;
  const ClusterConfig cluster_;
  const std::function<void()> batch_callback_;
  std::shared_ptr<const Credentials> credentials_ = load_feed_credentials(cluster_);
  Endpoint endpoint_;
  UdpDriver driver_;
  FeedClient client_;
  DirectoryWatcher directory_;
  std::map<ConnectionHandle, PeerIdentity> identities_;  // Of the connected nodes.
  std::string last_refusal_;
  TimerId timer_;
  TimePoint credentials_time_ = read_clock();
};

Feed::Feed(EventLoop& loop, const std::filesystem::path& cluster_file, const FeedOptions& options,
           FeedCallback callback, std::function<void()> batch_callback)
    : implementation_(std::make_unique<Implementation>(loop, cluster_file, options, std::move(callback),
                                                       std::move(batch_callback))) {}
Feed::~Feed() = default;

const FeedCursor& Feed::get_cursor() const { return implementation_->get_client().get_cursor(); }
bool Feed::is_caught_up() const { return implementation_->get_client().is_caught_up(); }
FeedStatus Feed::get_status() const { return implementation_->get_status(); }

}  // namespace hst
