#include "sim/simulator/embedded_control_plane.h"

#include <deque>
#include <set>

#include "controller/controller.h"
#include "controller/node_log_records.h"
#include "controller/node_span_records.h"
#include "hst/control.h"
#include "metadata/memory_database.h"
#include "metadata/simulated_store.h"
#include "sim/simulator/credentials.h"
#include "sim/simulator/random.h"
#include "sim/simulator/record_checker.h"
#include "support/logging.h"

namespace hst::sim {
namespace {

constexpr const char* kControllerName = "controller";
// The index of a party is the last 4 bytes of its address. Each process has a new one, except a controller.
constexpr std::uint32_t kControllerIndex = 1;
constexpr std::size_t kIndexOffset = 12;
constexpr std::size_t kMaxCheckedRecordCount = 200;

SocketAddress make_party_address(std::uint32_t index) {
  SocketAddress address{.ip = {0xfd}, .port = 1};
  std::memcpy(&address.ip[kIndexOffset], &index, sizeof index);
  return address;
}

std::uint32_t get_party_index(const SocketAddress& address) {
  std::uint32_t index = 0;
  std::memcpy(&index, &address.ip[kIndexOffset], sizeof index);
  return index;
}

struct ViewFile final : MemoryDisk::Attachment {
  std::shared_ptr<Attachment> copy_attachment() const override { return std::make_shared<ViewFile>(*this); }

  MemoryDatabase database;
};

// A program with an Endpoint.
struct Party {
  virtual ~Party() = default;
  virtual Endpoint& get_endpoint() = 0;
  virtual void handle_event(const Event& event) = 0;
  virtual void run_due_work(TimePoint now) = 0;
  virtual TimePoint get_next_deadline() const = 0;

  std::string name;
  std::uint32_t index = 0;
  TimePoint due_time = kNever;
  bool is_paused = false;
  std::deque<std::tuple<TimePoint, SocketAddress, Bytes>> inbox;  // With the arrival times and the sources.
};

class PartyNetwork {
 public:
  PartyNetwork(std::function<TimePoint()> time_source, std::function<void()> wake_callback)
      : clock(std::move(time_source)), wake_callback_(std::move(wake_callback)) {}

  EndpointConfig make_endpoint_config(const PeerIdentity& identity) {
    EndpointConfig config{.credentials = create_simulated_credentials(identity, random.draw_bits())};
    config.status_secret = config.credentials->derive_status_secret();
    config.random_source = [this](MutableByteView output) { random.fill_bytes(output); };
    return config;
  }

  void add_party(Party& party, const std::string& name) {
    party.name = name;
    party.index = name == kControllerName ? kControllerIndex : ++last_index_;
    parties_[party.index] = &party;
    wake_party(party);
  }

  void remove_party(Party& party) {
    set_due_time(party, kNever);
    parties_.erase(party.index);
  }

  void wake_party(Party& party) {
    set_due_time(party, clock());
    wake_callback_();
  }

  TimePoint get_next_deadline() const { return due_parties_.empty() ? kNever : due_parties_.begin()->first; }

  void run_due_work() {
    while (get_next_deadline() <= clock()) run_party(*parties_.at(due_parties_.begin()->second));
  }

  const std::function<TimePoint()> clock;
  Random random{1};
  Duration delay{};
  std::set<std::string> cut_names;
  RecordChecker checker;

 private:
  void set_due_time(Party& party, TimePoint time) {
    due_parties_.erase({party.due_time, party.index});
    party.due_time = time;
    if (time != kNever) due_parties_.emplace(time, party.index);
  }

  void run_party(Party& party) {
    const TimePoint now = clock();
    Endpoint& endpoint = party.get_endpoint();
    endpoint.advance_time(now);
    for (; !party.inbox.empty() && std::get<0>(party.inbox.front()) <= now; party.inbox.pop_front())
      endpoint.handle_datagram(std::get<1>(party.inbox.front()), std::get<2>(party.inbox.front()));
    while (const std::optional<Event> event = endpoint.poll_event()) party.handle_event(*event);
    party.run_due_work(now);
    std::array<std::uint8_t, kMaxDatagramSize> buffer;
    while (const std::optional<Transmit> transmit = endpoint.poll_transmit(buffer)) {
      const auto entry = parties_.find(get_party_index(transmit->destination));
      if (entry == parties_.end() || party.is_paused || entry->second->is_paused ||
          cut_names.contains(party.name) || cut_names.contains(entry->second->name))
        continue;
      Party& receiver = *entry->second;
      receiver.inbox.emplace_back(now + delay, make_party_address(party.index),
                                  Bytes(buffer.data(), buffer.data() + transmit->size));
      set_due_time(receiver, std::min(receiver.due_time, std::get<0>(receiver.inbox.front())));
    }
    const TimePoint arrival_time = party.inbox.empty() ? kNever : std::get<0>(party.inbox.front());
    set_due_time(
        party,
        std::max(now, std::min({arrival_time, endpoint.get_next_deadline(), party.get_next_deadline()})));
  }

  const std::function<void()> wake_callback_;
  std::map<std::uint32_t, Party*> parties_;
  std::set<std::pair<TimePoint, std::uint32_t>> due_parties_;
  std::uint32_t last_index_ = kControllerIndex;
};

class ControllerParty final : public Party {
 public:
  ControllerParty(PartyNetwork& network, MetadataDatabase& database, std::vector<ClusterNode> members)
      : network_(network),
        store_(database, network.delay),
        controller_({.initial_nodes = std::move(members),
                     .endpoint = network.make_endpoint_config({PeerRole::kServer, kControllerName}),
                     .clock = network.clock},
                    store_) {
    network.add_party(*this, kControllerName);
  }
  ~ControllerParty() override { network_.remove_party(*this); }

  const controller::Controller& get_controller() const { return controller_; }
  Endpoint& get_endpoint() override { return controller_.get_endpoint(); }
  void handle_event(const Event& event) override { controller_.handle_event(event); }
  void run_due_work(TimePoint now) override {
    store_.advance_time(now);
    controller_.run_due_work();
    const controller::View* view = controller_.find_verified_view();
    // The check visits every log, so a large cluster gets it only at the start of a term.
    const bool is_due =
        view != nullptr && view->version != checked_version_ &&
        (view->version.term_id != checked_version_.term_id || view->records.size() < kMaxCheckedRecordCount);
    if (!is_due) return;
    checked_version_ = view->version;
    network_.checker.check_verified_store(*view);
  }
  TimePoint get_next_deadline() const override {
    return std::min(store_.get_next_deadline(), controller_.get_next_deadline());
  }

 private:
  PartyNetwork& network_;
  SimulatedStore store_;
  controller::Controller controller_;
  controller::Version checked_version_;
};

// What a node's and an operator's party share.
class ClientParty : public Party {
 public:
  ClientParty(PartyNetwork& network, const PeerIdentity& identity)
      : network_(network),
        endpoint_(controller::configure_endpoint(network.make_endpoint_config(identity)), network.clock()) {
    network.add_party(*this, identity.name);
  }
  ~ClientParty() override { network_.remove_party(*this); }

  Endpoint& get_endpoint() override { return endpoint_; }
  void run_due_work(TimePoint) override { timers_.run_due_timers(); }
  TimePoint get_next_deadline() const override { return timers_.get_next_deadline(); }

 protected:
  static std::vector<controller::ControllerAddress> list_controllers() {
    return {{kControllerName, make_party_address(kControllerIndex)}};
  }

  PartyNetwork& network_;
  server::TimerQueue timers_{network_.clock};
  Endpoint endpoint_;
};

class OperatorParty final : public ClientParty {
 public:
  explicit OperatorParty(PartyNetwork& network)
      : ClientParty(network, {PeerRole::kClient, std::string{kOperatorName}}) {}

  void send_request(controller::Request request) {
    client_.send_command({.request = std::move(request)}, std::chrono::days{100}, [](const auto&) {});
    network_.wake_party(*this);
  }
  void handle_event(const Event& event) override { client_.handle_event(event); }

 private:
  controller::ControllerClient client_{
      {.controllers = list_controllers(), .update_callback = [](const auto&) {}}, endpoint_, timers_};
};

class NodeParty final : public ClientParty, public EmbeddedNode {
 public:
  NodeParty(PartyNetwork& network, const std::string& node_name, std::shared_ptr<ViewFile> file,
            const std::function<void()>& change_callback)
      : ClientParty(network, {PeerRole::kServer, node_name}),
        file_(std::move(file)),
        client_({.controllers = list_controllers(),
                 .name = node_name,
                 .saved = controller::open_saved_view(file_->database, network.random.draw_bits()),
                 .apply_callback = [](const auto&) { return false; },
                 .wake_callback = [this] { network_.wake_party(*this); }},
                endpoint_, store_, timers_) {
    client_.add_save_listener([this, change_callback](const controller::RecordMap& changes) {
      network_.checker.observe_saved_records(name, changes);
      change_callback();
    });
  }

  LogRecordStore& get_log_records() { return log_records_; }
  SpanRecordStore& get_span_records() { return span_records_; }
  void set_paused(bool is_process_paused) override { is_paused = is_process_paused; }
  bool is_fresh() const override { return client_.is_saved_view_fresh(); }
  controller::NodeClient& get_client() override { return client_; }
  void check_log(const ReplicatedLog& log) override {
    const bool is_recovered = !std::exchange(has_listed_copies_, true);
    if (!log.update_copy_list(copies_)) return;
    if (is_recovered) checked_copies_ = copies_;
    network_.checker.check_copies(name, client_.get_saved_view(), std::exchange(checked_copies_, copies_),
                                  copies_);
  }
  void handle_event(const Event& event) override { client_.get_client().handle_event(event); }
  void run_due_work(TimePoint now) override {
    timers_.run_due_timers();
    store_.advance_time(now);
  }
  TimePoint get_next_deadline() const override {
    return std::min(store_.get_next_deadline(), timers_.get_next_deadline());
  }

 private:
  std::shared_ptr<ViewFile> file_;
  SimulatedStore store_{file_->database, network_.delay};
  controller::NodeClient client_;
  controller::NodeLogRecords log_records_{client_};
  controller::NodeSpanRecords span_records_{client_};
  bool has_listed_copies_ = false;
  std::vector<LogCopy> copies_;
  std::vector<LogCopy> checked_copies_;
};

}  // namespace

class EmbeddedControlPlane::Implementation {
 public:
  Implementation(std::function<TimePoint()> clock, std::function<void()> wake_callback)
      : network(std::move(clock), std::move(wake_callback)) {
    controller::create_store(store);
    snapshot = store;
  }

  std::vector<ClusterNode> list_members() const {
    std::vector<ClusterNode> members;
    for (const LogNode& node : nodes) {
      members.push_back({.name = node.name,
                         .public_address = node.public_address,
                         .peer_address = node.peer_address,
                         .failure_domain = node.failure_domain});
    }
    return members;
  }

  // A test may remove a node in any state.
  void publish_nodes() {
    if (!operator_party) operator_party.emplace(network);
    operator_party->send_request(
        controller::PublishNodes{list_members(), {known_names.begin(), known_names.end()}});
    controller::ChangeDirectory request;
    for (const LogNode& node : nodes) {
      request.change.drain_marks[node.name] = node.is_draining;
      request.change.drain_marks[make_keep_logs_mark(node.name)] = node.keeps_logs;
    }
    operator_party->send_request(std::move(request));
  }

  PartyNetwork network;
  MemoryDatabase store;
  MemoryDatabase snapshot;
  std::vector<LogNode> nodes;
  std::set<std::string> known_names;
  std::optional<ControllerParty> controller_party;
  std::optional<OperatorParty> operator_party;  // It starts with the first change.
};

EmbeddedControlPlane::EmbeddedControlPlane(std::function<TimePoint()> clock,
                                           std::function<void()> wake_callback)
    : implementation_(std::make_unique<Implementation>(std::move(clock), std::move(wake_callback))) {}

EmbeddedControlPlane::~EmbeddedControlPlane() = default;

EmbeddedNode& EmbeddedControlPlane::start_node(ReplicatedLogConfig& config, MemoryDisk& disk,
                                               const std::function<void()>& change_callback) {
  if (implementation_->nodes.empty()) set_nodes(config.nodes);
  std::shared_ptr<MemoryDisk::Attachment>& file = disk.get_attachment();
  if (!file) file = std::make_shared<ViewFile>();
  const auto node = std::make_shared<NodeParty>(implementation_->network, config.node_name,
                                                std::static_pointer_cast<ViewFile>(file), change_callback);
  config.log_records = {node, &node->get_log_records()};
  config.span_records = {node, &node->get_span_records()};
  return *node;
}

void EmbeddedControlPlane::set_nodes(const std::vector<LogNode>& nodes) {
  Implementation& self = *implementation_;
  if (nodes == self.nodes) return;
  const bool is_first = std::exchange(self.nodes, nodes).empty();
  for (const LogNode& node : nodes) self.known_names.insert(node.name);
  if (is_first) {
    if (is_log_enabled(LogLevel::kWarning)) set_log_level(LogLevel::kError);
    start_controller();
  }
  if (!is_first || std::ranges::any_of(nodes, &LogNode::is_draining)) self.publish_nodes();
}

TimePoint EmbeddedControlPlane::get_next_deadline() const {
  return implementation_->network.get_next_deadline();
}

void EmbeddedControlPlane::run_due_work() { implementation_->network.run_due_work(); }

void EmbeddedControlPlane::set_delay(Duration delay) { implementation_->network.delay = delay; }

void EmbeddedControlPlane::set_link_cut(const std::string& name, bool is_cut) {
  std::set<std::string>& names = implementation_->network.cut_names;
  is_cut ? void(names.insert(name)) : void(names.erase(name));
}

bool EmbeddedControlPlane::is_controller_running() const {
  return implementation_->controller_party.has_value();
}

bool EmbeddedControlPlane::is_verified() const {
  return is_controller_running() && implementation_->controller_party->get_controller().is_verified();
}

void EmbeddedControlPlane::kill_controller() { implementation_->controller_party.reset(); }

void EmbeddedControlPlane::start_controller() {
  Implementation& self = *implementation_;
  if (!is_controller_running()) self.controller_party.emplace(self.network, self.store, self.list_members());
}

void EmbeddedControlPlane::take_snapshot() { implementation_->snapshot = implementation_->store; }

void EmbeddedControlPlane::damage_store(StoreDamage damage) {
  Implementation& self = *implementation_;
  kill_controller();
  if (damage == StoreDamage::kNone) return;
  self.store = damage == StoreDamage::kStale ? self.snapshot : MemoryDatabase{};
  // No node may have saved the last change of the directory.
  if (self.operator_party) self.publish_nodes();
}

controller::View EmbeddedControlPlane::read_store(const std::string& prefix) const {
  controller::View view;
  const auto& records = implementation_->store.get_records();
  for (const auto& [key, text] : std::ranges::subrange(records.lower_bound(prefix), records.end())) {
    if (!key.starts_with(prefix)) break;
    if (!text.empty()) view.records[key] = controller::decode_record(text);
  }
  return view;
}

}  // namespace hst::sim
