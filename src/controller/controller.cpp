#include "controller/controller.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <bit>

#include "controller/drain_rules.h"
#include "controller/state_metrics.h"
#include "hst/control.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst::controller {
namespace {

// A start that takes less announces nothing.
constexpr Duration kDelayAnnouncementInterval = std::chrono::milliseconds{500};
constexpr std::size_t kMaxListedNodeCount = 8;
constexpr std::size_t kMaxLoggedCommandSize = 512;
constexpr const char* kRejectedViewReason =
    "the controller's record-secret does not authenticate the node's view; restore that file, or see \"hst "
    "ctl rebuild --help\"";

std::string describe_absent_witnesses(std::span<const std::string> names) {
  const std::size_t listed_count = std::min(names.size(), kMaxListedNodeCount);
  return fmt::format(
      "the controller cannot tell whether its store is current until more nodes run; start {}{}, or name the "
      "lost ones in \"hst ctl rebuild --lost\"",
      fmt::join(names.first(listed_count), ", "),
      names.size() > listed_count ? fmt::format(" and {} more", names.size() - listed_count) : "");
}

}  // namespace

Controller::Controller(ControllerConfig config, MetadataStore& store)
    : config_(std::move(config)),
      endpoint_(configure_endpoint(config_.endpoint), timers_.get_time()),
      term_keeper_({config_.controller_index, config_.controller_count,
                    RecordAuthenticator{config_.record_secret}, [this] { return generate_id(); },
                    [this] { return server_link_count_ > 0; }, [this] { handle_term_change(); }},
                   store, timers_) {}

// Zero means that there is no term or cluster.
std::uint64_t Controller::generate_id() {
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes{};
  config_.endpoint.random_source(bytes);
  return std::bit_cast<std::uint64_t>(bytes) | 1;
}

void Controller::handle_term_change() {
  term_.reset();
  if (const ClusterState* state = term_keeper_.get_state()) {
    term_.emplace(*state, timers_, config_.settings);
    delay_timer_.set_timeout(kDelayAnnouncementInterval);
  }
  for (auto& [handle, link] : links_) {
    reset_link(link);
    link.channel.send_message(AnnounceTerm{term_keeper_.get_term()});
  }
}

// --- Links ---

void Controller::set_credentials(std::shared_ptr<const Credentials> credentials) {
  identity_ = credentials->get_identity();
  endpoint_.set_credentials(std::move(credentials));
}

void Controller::handle_event(const Event& event) {
  if (const auto* accepted = std::get_if<Accepted>(&event.details))
    return accept_link(event.handle, accepted->peer);
  const auto entry = links_.find(event.handle);
  if (entry == links_.end()) return;
  ClientLink& link = entry->second;
  if (std::holds_alternative<Closed>(event.details)) {
    reset_link(link);
    if (link.identity.role == PeerRole::kServer) --server_link_count_;
    links_.erase(entry);
    return;
  }
  link.channel.exchange_messages([&](Message message) { handle_message(link, std::move(message)); });
}

void Controller::accept_link(ConnectionHandle handle, const PeerIdentity& identity) {
  if (identity.role != PeerRole::kServer && !may_read_feed(identity, config_.settings)) {
    endpoint_.abort(handle, {ReasonCode::kUnauthorized,
                             "this is a controller; it serves only nodes, operators and consumers"});
    return;
  }
  if (identity.role == PeerRole::kServer) ++server_link_count_;
  ClientLink& link = links_.emplace(handle, ClientLink{{endpoint_, handle}, identity}).first->second;
  link.channel.send_message(AnnounceTerm{term_keeper_.get_term()});
}

void Controller::reset_link(ClientLink& link) {
  if (term_) {
    const ConnectionHandle handle = link.channel.get_handle();
    const bool was_newest = term_->publisher.find_node_link(link.get_node_name()) == &link;
    term_->publisher.remove_link(link);
    term_->link_keys.remove_link(link);
    if (was_newest) {
      term_->spans.handle_disconnection(link.get_node_name(), timers_.get_time());
      // The process that has ended may have been a clone.
      if (const ClientLink* other = term_->publisher.find_node_link(link.get_node_name()))
        forward_report(*other);
    }
    term_->released_views.cancel_request(link);
    term_->waiting_handles.erase(handle);
    std::erase_if(term_->commands, [&](const QueuedCommand& command) { return command.handle == handle; });
    if (term_->upload && term_->upload->handle == handle) term_->upload.reset();
    term_->has_new_input = true;
  }
  link.subscription = {};
  link.is_view_merged = false;
  link.view_trust = ClientLink::ViewTrust::kByTags;
  link.announced_delay.clear();
  link.holder_report.reset();
}

void Controller::close_link_if_rejected(ClientLink& link) {
  const View& view = term_->state.get_view();
  const std::string_view cluster_id = view.get_value(kClusterKey);
  const std::string& presented_id = link.subscription.cluster_id;
  std::string reason;
  if (view.is_certificate_revoked(link.identity)) {
    reason = "the client's certificate is revoked";
    term_->publisher.exclude_revoked_node(link);
  } else if (!cluster_id.empty() && !presented_id.empty() && presented_id != cluster_id) {
    reason =
        fmt::format("the node's log_directory belongs to another cluster: cluster_id={:.40}, expected {}",
                    presented_id, cluster_id);
  } else {
    return;
  }
  // Unlike abort(), it delivers the update that tells a node of its own revocation.
  endpoint_.close(link.channel.get_handle(), {ReasonCode::kUnauthorized, reason});
  reset_link(link);
}

void Controller::close_expired_links(std::chrono::sys_seconds wall_time) {
  for (const auto& [handle, link] : links_) {
    if (wall_time >= link.identity.expiry)
      endpoint_.abort(handle, {ReasonCode::kUnauthorized, "the client's certificate has expired"});
  }
}

void Controller::close_links() {
  for (const auto& [handle, link] : links_)
    endpoint_.abort(handle, {ReasonCode::kShuttingDown, "it has stopped"});
}

// --- Messages ---

// A message without a subscription is from an earlier term. Its client repeats it after AnnounceTerm.
void Controller::handle_message(ClientLink& link, Message message) {
  if (!term_) return;
  if (auto* subscription = std::get_if<Subscribe>(&message))
    return handle_subscription(link, std::move(*subscription));
  const std::uint64_t id = link.subscription.id;
  if (id == 0) return;
  std::visit(
      Overloaded{[&](const RequestPage& request) {
                   if (request.subscription_id == id) term_->publisher.handle_page_request(link);
                 },
                 [&](RecordPage& page) {
                   if (page.subscription_id == id) handle_page(link, std::move(page));
                 },
                 [&](const ConfirmVersion& confirmation) {
                   term_->publisher.handle_confirmation(link, confirmation);
                 },
                 [&](ReleasedView& view) {
                   term_->released_views.add_view(link, std::move(view.entries));
                   term_->has_new_input = true;
                 },
                 [&](Command& command) { handle_command(link, std::move(command)); },
                 [&](const StatusQuery& query) { forward_query(link, query); },
                 [&](StatusAnswer& answer) { forward_answer(link, std::move(answer)); },
                 [&](SubmitRequest& submission) { handle_submission(link, std::move(submission.request)); },
                 [&](const NodeLoad& load) { term_->loads.handle_report(link.get_node_name(), load); },
                 [&](LookUpRecords& lookup) { term_->publisher.handle_lookup(link, std::move(lookup.keys)); },
                 [&](const PresentLinkSecret& presentation) {
                   if (term_->publisher.find_node_link(link.get_node_name()) == &link)
                     term_->link_keys.add_node(link, presentation.secret);
                 },
                 [&](HolderReport& report) {
                   validate_report(report);
                   link.holder_report.emplace(std::move(report), timers_.get_time());
                   if (term_->publisher.find_node_link(link.get_node_name()) == &link) forward_report(link);
                 },
                 [](const auto&) { throw_invalid_input("only a controller may send this message"); }},
      message);
}

void Controller::handle_subscription(ClientLink& link, Subscribe subscription) {
  const std::string& name = subscription.process.name;
  if (link.identity.role == PeerRole::kServer ? !link.identity.has_name(name) || name.empty() : !name.empty())
    throw_invalid_input("the certificate of {:?} cannot subscribe as the node {:.100?}", link.identity.name,
                        name);
  if (link.identity.role != PeerRole::kServer && !is_operator(link.identity, config_.settings))
    std::erase_if(subscription.prefixes, std::not_fn(may_consumer_read));
  reset_link(link);
  link.subscription = std::move(subscription);
  term_->waiting_handles.insert(link.channel.get_handle());
  delay_timer_.set_timeout(kDelayAnnouncementInterval);
  close_link_if_rejected(link);
  if (!link.get_node_name().empty() &&
      !term_->state.is_authentic(link.subscription.version, link.subscription.version_tag))
    reject_view(link);
}

void Controller::reject_view(ClientLink& link) {
  link.view_trust = ClientLink::ViewTrust::kRejected;
  ++rejected_view_count_;
  log_error("view rejected", {{"node", link.get_node_name()}, {"reason", kRejectedViewReason}});
}

void Controller::trust_waiting_views() {
  for (const ConnectionHandle handle : term_->waiting_handles)
    links_.at(handle).view_trust = ClientLink::ViewTrust::kByOperator;
  term_->has_new_input = true;
}

void Controller::handle_page(ClientLink& link, RecordPage page) {
  std::optional<Upload>& upload = term_->upload;
  if (!upload || upload->handle != link.channel.get_handle() || upload->is_complete) return;
  term_->has_new_input = true;
  const auto is_authentic = [this](const auto& entry) {
    return term_->state.is_authentic(entry.first, entry.second);
  };
  if (link.view_trust != ClientLink::ViewTrust::kByOperator &&
      !std::ranges::all_of(page.records, is_authentic)) {
    upload.reset();
    return reject_view(link);
  }
  upload->view.records.merge(page.records);
  upload->is_complete = page.is_last;
  if (!page.is_last)
    link.channel.send_message(RequestPage{page.subscription_id, upload->omits_shared_records});
}

void Controller::handle_submission(const ClientLink& link, Request request) {
  if (link.get_node_name().empty() || !is_node_request(request))
    throw_invalid_input("the certificate of {:?} may not submit this request", link.identity.name);
  if (term_->waiting_handles.contains(link.channel.get_handle())) return;
  // The node repeats it, so it takes effect once a rebuild has listed the node.
  if (const auto* report = std::get_if<RecordLog>(&request);
      report != nullptr && !term_->state.may_report_log(link.get_node_name(), report->record.log))
    return log_warning("a node has reported a log that does not list it", {{"node", link.get_node_name()}});
  term_->node_requests.push_back(std::move(request));
  term_->has_new_input = true;
}

void Controller::handle_command(ClientLink& link, Command command) {
  if (!is_operator(link.identity, config_.settings) || is_node_request(command.request) ||
      std::holds_alternative<RegisterProcess>(command.request))
    throw_invalid_input("the certificate of {:?} may not issue this command", link.identity.name);
  auto* const rebuild = std::get_if<RebuildStore>(&command.request);
  // The audit log must not get them.
  const auto secrets =
      rebuild != nullptr ? std::exchange(rebuild->status_secrets, {}) : std::vector<Secret>{};
  write_audit_log("command", {{"operator", link.identity.name},
                              {"key", link.identity.key_fingerprint},
                              {"request", encode_request(command.request).substr(0, kMaxLoggedCommandSize)}});
  if (rebuild != nullptr && !is_active()) {
    const auto is_own_secret = [this](const Secret& secret) {
      const std::optional<Secret>& own_secret = config_.endpoint.status_secret;
      return own_secret && CRYPTO_memcmp(secret.data(), own_secret->data(), secret.size()) == 0;
    };
    if (std::ranges::none_of(secrets, is_own_secret)) {
      return link.channel.send_message(CommandResult{
          command.id,
          fmt::format("rebuild needs credentials/nodes/{}.status-secret; run it on that controller's machine",
                      identity_.name)});
    }
  }
  if (rebuild != nullptr) {
    term_->lost_nodes = rebuild->lost_nodes;
    if (rebuild->trusts_views) trust_waiting_views();
    if (const auto names = is_active() ? std::vector<std::string>{} : list_absent_witnesses();
        !names.empty()) {
      term_->lost_nodes.clear();
      return link.channel.send_message(CommandResult{command.id, describe_absent_witnesses(names)});
    }
  }
  term_->commands.push_back({link.channel.get_handle(), std::move(command)});
  term_->has_new_input = true;
}

void Controller::forward_query(const ClientLink& link, StatusQuery query) {
  if (!is_operator(link.identity, config_.settings))
    throw_invalid_input("the certificate of {:?} may not query the status", link.identity.name);
  query.requester = link.channel.get_handle().get_value();
  for (const auto& [name, record] : term_->state.get_nodes()) {
    if (ClientLink* node = term_->publisher.find_node_link(name)) node->channel.send_message(query);
  }
}

void Controller::forward_answer(const ClientLink& link, StatusAnswer answer) {
  const auto requester = links_.find(ConnectionHandle{answer.query.requester});
  answer.node_name = link.get_node_name();
  if (!answer.node_name.empty() && requester != links_.end() &&
      is_operator(requester->second.identity, config_.settings))
    requester->second.channel.send_message(answer);
}

void Controller::collect_metrics(MetricWriter& writer) const {
  writer.write_value("hst_controller_active", "1 while this controller answers.", is_active());
  writer.write_value("hst_controller_verified", "1 once its term has proved that no record is lost.",
                     is_verified());
  writer.write_value("hst_controller_links", "Links from nodes and tools.", links_.size());
  writer.write_value("hst_controller_merged_views_total",
                     "Views of nodes that were merged because the store had lost commits.",
                     merged_view_count_);
  writer.write_value("hst_controller_rejected_views_total",
                     "Views that the record secret did not authenticate.", rejected_view_count_);
  term_keeper_.collect_metrics(writer);
  if (is_active()) collect_state_metrics(writer, term_->state, term_->publisher);
}

// --- The start of a term ---

std::vector<ClusterNode> Controller::list_members() const {
  std::vector<ClusterNode> members;
  for (const auto& [name, record] : term_->state.get_nodes()) {
    if (record.state != MemberState::kRemoved) members.push_back(record.node);
  }
  return members.empty() ? config_.initial_nodes : members;
}

// An old store may lack a node altogether. The cluster file or the cluster's ID then vouches for it.
bool Controller::is_trusted_node(const ClientLink& link) const {
  const ClusterState& state = term_->state;
  const std::string& name = link.get_node_name();
  const std::string& cluster_id = link.subscription.cluster_id;
  if (name.empty() || link.view_trust == ClientLink::ViewTrust::kRejected) return false;
  if (state.get_nodes().contains(name)) return state.find_member(name) != nullptr;
  return (!cluster_id.empty() && cluster_id == state.get_view().get_value(kClusterKey)) ||
         std::ranges::count(config_.initial_nodes, name, &ClusterNode::name) > 0;
}

Witnesses Controller::list_witnesses() const {
  Witnesses witnesses;
  for (const ConnectionHandle handle : term_->waiting_handles) {
    const ClientLink& link = links_.at(handle);
    if (is_trusted_node(link)) witnesses[link.get_node_name()] = &link.subscription;
  }
  return witnesses;
}

std::vector<std::string> Controller::list_absent_witnesses() const {
  const bool is_new_cluster = term_keeper_.is_store_initialized() && term_->state.get_nodes().empty();
  return list_awaited_nodes(list_members(), list_witnesses(), term_->lost_nodes, is_new_cluster);
}

void Controller::announce_delays() {
  if (!term_ || (is_active() && term_->waiting_handles.empty())) return;
  delay_timer_.set_timeout(kDelayAnnouncementInterval);
  const std::vector<std::string> absent_nodes =
      is_active() ? std::vector<std::string>{} : list_absent_witnesses();
  const std::string term_delay = absent_nodes.empty() ? "" : describe_absent_witnesses(absent_nodes);
  if (std::exchange(logged_delay_, term_delay) != term_delay && !term_delay.empty())
    log_info("waiting for nodes", {{"reason", term_delay}});
  for (const ConnectionHandle handle : term_->waiting_handles) {
    ClientLink& link = links_.at(handle);
    const std::string& name = link.get_node_name();
    const std::string delay =
        link.view_trust == ClientLink::ViewTrust::kRejected ? kRejectedViewReason
        : is_active() && !name.empty() && term_->state.find_member(name) == nullptr
            ? fmt::format(R"({} is not a member; run "hst ctl publish" with a cluster file that has it)",
                          name)
            : term_delay;
    if (!delay.empty() && std::exchange(link.announced_delay, delay) != delay)
      link.channel.send_message(AnnounceDelay{delay});
  }
}

// The newest view comes first, because it usually includes the others' shared records. Each view from a
// branch that the store has lost can have private records of its own.
bool Controller::detect_rollback() {
  if (term_->upload) return true;
  const View& view = term_->state.get_view();
  ClientLink* newest = nullptr;
  for (const ConnectionHandle handle : term_->waiting_handles) {
    ClientLink& link = links_.at(handle);
    const Version& version = link.subscription.version;
    if (link.is_view_merged || view.descends_from(version) || !is_trusted_node(link)) continue;
    if (newest == nullptr || version.number > newest->subscription.version.number) newest = &link;
  }
  if (newest == nullptr) return false;
  const Subscribe& subscription = newest->subscription;
  if (subscription.version.term_id == view.version.term_id) {
    term_keeper_.end_term(
        "a node has a later version of this term, so the process was restored from a snapshot");
    return true;
  }
  const bool has_shared_records = view.includes_version(subscription.version);
  if (!has_shared_records) {
    log_warning("the store has lost commits; rebuilding it from a node's view",
                {{"node", subscription.process.name}, {"version", subscription.version.number}});
  }
  term_->upload = Upload{newest->channel.get_handle(), {.version = subscription.version}, has_shared_records};
  newest->channel.send_message(RequestPage{subscription.id, has_shared_records});
  return true;
}

void Controller::merge_upload() {
  const Upload upload = *std::exchange(term_->upload, std::nullopt);
  try {
    term_keeper_.stage_changes(term_->state.recover_records(upload.view));
    links_.at(upload.handle).is_view_merged = true;
    ++merged_view_count_;
  } catch (const Error& error) {
    endpoint_.abort(upload.handle, error.what());
    reset_link(links_.at(upload.handle));
  }
  term_keeper_.commit_changes([this] { finish_batch({.has_revocations = true}); });
}

bool Controller::request_released_views() {
  const Witnesses witnesses = list_witnesses();
  bool is_complete = true;
  for (const ConnectionHandle handle : term_->waiting_handles) {
    ClientLink& link = links_.at(handle);
    const auto witness = witnesses.find(link.get_node_name());
    if (witness != witnesses.end() && witness->second == &link.subscription)
      is_complete &= term_->released_views.request_view(link);
  }
  return is_complete;
}

void Controller::create_cluster() {
  std::vector<const ImportedEntries*> views;
  for (const auto& [name, subscription] : list_witnesses())
    views.push_back(&term_->released_views.get_view(*subscription));
  const DirectoryChange entries = merge_released_directories(
      config_.read_released_store ? config_.read_released_store() : ImportedStore{}, config_.initial_nodes,
      views);
  log_info("cluster created", {{"node_count", config_.initial_nodes.size()},
                               {"drain_mark_count", entries.drain_marks.size()},
                               {"override_count", entries.overrides.size()},
                               {"revocation_count", entries.revocations.size()}});
  for (const ConnectionHandle handle : term_->waiting_handles)
    links_.at(handle).subscription.released_digest = 0;
  term_->released_views = {};
  if (term_->lost_nodes.empty()) stage_cluster_id();
  for (const Request& request :
       {Request{PublishNodes{config_.initial_nodes}}, Request{ChangeDirectory{entries}}}) {
    if (const auto refusal = stage_request(request))
      throw_invalid_input("cannot record the initial directory: {}", refusal->reason);
  }
  term_keeper_.commit_changes([this] { finish_batch({.has_revocations = true}); });
}

void Controller::stage_cluster_id() {
  term_keeper_.stage_changes({{std::string{kClusterKey}, {fmt::format("{:016x}", generate_id())}}});
}

// An absent node may return with the only copy of the directory, so the cluster has no ID, which would reject
// that node's view, until every member has registered.
void Controller::continue_creation(Batch& batch) {
  const View& view = term_->state.get_view();
  const Witnesses witnesses = list_witnesses();
  bool is_complete = true;
  for (const ClusterNode& member : list_members()) {
    if (!view.get_value(make_key(kProcessPrefix, member.name)).empty()) continue;
    const auto witness = witnesses.find(member.name);
    is_complete &= witness != witnesses.end();
    if (witness == witnesses.end()) continue;
    DirectoryChange change{
        .revocations =
            merge_imported_views({}, {&term_->released_views.get_view(*witness->second)}).revocations};
    std::erase_if(change.revocations, [&](const auto& entry) {
      return view.records.contains(make_key(kRevocationPrefix, entry.first));
    });
    batch.has_revocations |= !change.revocations.empty();
    if (const auto refusal = stage_request(ChangeDirectory{change}))
      log_error("cannot import a node's revocations", {{"node", member.name}, {"reason", refusal->reason}});
  }
  if (is_complete) stage_cluster_id();
}

// --- Batches ---

void Controller::run_due_work() {
  timers_.run_due_timers();
  if (!term_keeper_.is_idle()) return;
  term_->publisher.send_updates();
  const bool has_span_changes = is_active() && plan_spans();
  if (std::exchange(term_->has_new_input, false)) start_batch();
  if (has_span_changes && term_keeper_.is_idle()) term_keeper_.commit_changes([this] { finish_batch({}); });
  if (term_keeper_.is_idle()) term_keeper_.renew_term_if_due();
}

// A stopped node's last span names it for a moment, so a removal waits only for the first other copy.
std::optional<Refusal> Controller::check_removed_copies(const PublishNodes& request) const {
  for (const auto& [name, record] : term_->state.get_nodes()) {
    if (record.state == MemberState::kDraining &&
        std::ranges::count(request.nodes, name, &ClusterNode::name) == 0 &&
        std::ranges::count(request.lost_nodes, name) == 0 && term_->spans.has_last_copy(name)) {
      return Refusal{fmt::format(
          "{0} has orders that no other running node has; let its drain finish, or add --lost {0}", name)};
    }
  }
  return std::nullopt;
}

void Controller::forward_report(const ClientLink& link) {
  if (!link.holder_report) return;
  const auto& [report, arrival_time] = *link.holder_report;
  term_->spans.handle_report(link.get_node_name(), report, arrival_time, timers_.get_time());
}

bool Controller::plan_spans() {
  RecordMap changes = term_->spans.plan_changes(is_verified(), timers_.get_time());
  span_timer_.set_deadline(term_->spans.get_next_deadline());
  for (const auto& [name, status] : term_->spans.take_status_changes()) {
    if (ClientLink* link = term_->publisher.find_node_link(name)) link->channel.send_message(status);
  }
  const bool has_changes = !changes.empty();
  term_keeper_.stage_changes(std::move(changes));
  return has_changes;
}

std::optional<Refusal> Controller::stage_request(const Request& request) {
  auto result = term_->state.apply_request(request, is_verified());
  if (const auto* refusal = std::get_if<Refusal>(&result)) return *refusal;
  term_keeper_.stage_changes(std::get<RecordMap>(std::move(result)));
  return std::nullopt;
}

// A registration on an earlier link may be from a process that has ended. Recording it would make the disk of
// the next one seem old.
bool Controller::register_process(const ClientLink& link) {
  const ConnectionHandle handle = link.channel.get_handle();
  const std::string& name = link.get_node_name();
  if (link.view_trust == ClientLink::ViewTrust::kRejected) return false;
  ConnectionHandle& newest_handle = term_->registered_handles.try_emplace(name, handle).first->second;
  newest_handle = std::max(newest_handle, handle);
  if (term_->state.find_member(name) == nullptr) return false;
  if (handle == newest_handle && stage_request(link.subscription.process)) return false;
  term_->subscribed_nodes[name] = link.subscription.was_verified;
  return true;
}

// If a drained node has served again since, every running node has that commit.
void Controller::update_verification() {
  if (is_verified()) return;
  std::vector<std::string> excused_nodes = term_->lost_nodes;
  for (const auto& [name, record] : term_->state.get_nodes()) {
    if (!term_->subscribed_nodes.contains(name) && is_drain_proven(term_->state, name))
      excused_nodes.push_back(name);
  }
  if (!list_unverified_nodes(list_members(), term_->subscribed_nodes, excused_nodes).empty()) return;
  log_info("term verified", {{"term", term_keeper_.get_term()}});
  term_->publisher.mark_verified();
}

bool Controller::stage_verified_marks(const Batch& batch) {
  if (!is_verified() || (std::exchange(term_->has_verified_marks, true) && batch.commands.empty()))
    return false;
  RecordMap changes = plan_verified_marks(term_->state);
  const bool has_changes = !changes.empty();
  term_keeper_.stage_changes(std::move(changes));
  return has_changes;
}

void Controller::start_batch() {
  if (term_->upload && term_->upload->is_complete) return merge_upload();
  if (detect_rollback()) return;
  const bool is_created = !term_->state.get_view().get_value(kClusterKey).empty();
  if (!is_created && !request_released_views()) return;
  if (!is_active()) {
    if (!list_absent_witnesses().empty()) return;
    term_->is_active = true;
    log_info("controller active", {{"term", term_keeper_.get_term()}});
    if (term_->state.get_nodes().empty()) return create_cluster();
  }

  Batch batch;
  if (!is_created) continue_creation(batch);
  std::erase_if(term_->waiting_handles, [&](ConnectionHandle handle) {
    const ClientLink& link = links_.at(handle);
    if (!link.get_node_name().empty() && !register_process(link)) return false;
    batch.subscriptions.emplace_back(handle, link.subscription.id);
    return true;
  });
  const bool has_requests = !term_->node_requests.empty();
  for (const Request& request : std::exchange(term_->node_requests, {})) stage_request(request);
  for (QueuedCommand& queued : std::exchange(term_->commands, {})) {
    std::optional<Refusal> refusal;
    if (const auto* request = std::get_if<ChangeDirectory>(&queued.command.request)) {
      const auto& revocations = request->change.revocations;
      for (const std::string& fingerprint : identity_.list_chain_fingerprints()) {
        const auto entry = revocations.find(make_key_revocation(fingerprint));
        if (entry != revocations.end() && entry->second)
          refusal = Refusal{"the active controller uses that certificate; replace it first"};
      }
      batch.has_revocations |= !revocations.empty();
    }
    if (const auto* request = std::get_if<PublishNodes>(&queued.command.request))
      refusal = check_removed_copies(*request);
    if (!refusal) refusal = stage_request(queued.command.request);
    batch.commands.emplace_back(std::move(queued), std::move(refusal));
  }
  const bool has_marks = stage_verified_marks(batch);
  if (!batch.subscriptions.empty() || !batch.commands.empty() || has_requests || has_marks)
    term_keeper_.commit_changes([this, batch = std::move(batch)] { finish_batch(batch); });
}

// An operator's own update precedes the result of its command.
void Controller::finish_batch(const Batch& batch) {
  Publisher& publisher = term_->publisher;
  for (const auto& [handle, id] : batch.subscriptions) {
    const auto link = links_.find(handle);
    if (link == links_.end() || link->second.subscription.id != id) continue;
    term_->spans.handle_disconnection(link->second.get_node_name(), timers_.get_time());
    publisher.add_subscriber(link->second);
  }
  if (!batch.subscriptions.empty() || !batch.commands.empty()) update_verification();
  publisher.send_updates();
  if (batch.has_revocations) {
    for (auto& [handle, link] : links_) close_link_if_rejected(link);
  }
  for (const auto& [queued, refusal] : batch.commands) {
    const auto link = links_.find(queued.handle);
    if (link == links_.end()) continue;
    if (refusal) {
      link->second.channel.send_message(CommandResult{queued.command.id, refusal->reason});
    } else {
      publisher.report_commit(link->second, queued.command);
    }
  }
  term_->loads.follow_state();
  term_->has_new_input = true;  // A waiting node may have become a member.
}

}  // namespace hst::controller
