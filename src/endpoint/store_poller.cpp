#include "endpoint/store_poller.h"

#include "crypto/key_schedule.h"

namespace hst::core {

StorePoller::StorePoller(EndpointContext& context, ConnectionTable& table, StatusResponder& status_responder,
                         PeerNetwork& network)
    : context_(context),
      table_(table),
      status_responder_(status_responder),
      replicated_store_(context.recorder.get_replicated_store()) {
  if (replicated_store_ == nullptr) return;
  const Secret log_secret = derive_log_secret(*context.status_secret, replicated_store_->get_incarnation());
  context.use_replicated_store().attach_endpoint(network, log_secret, context.now);
}

void StorePoller::advance_time() {
  if (replicated_store_ != nullptr) replicated_store_->advance_time(context_.now);
  context_.is_store_poll_due = context_.config.delivery_store != nullptr;
}

void StorePoller::submit_due_batch() {
  context_.recorder.count_store_records();
  if (context_.now < context_.recorder.get_submit_time()) return;
  context_.recorder.submit_batch(context_.now);
  context_.is_store_poll_due = true;
}

void StorePoller::poll_store() {
  context_.is_store_poll_due = false;
  context_.recorder.poll_commits(context_.now);
  context_.reserve_output_copies();
  // A fence voids records that the committed position has passed, so it applies first.
  while (const auto notice = replicated_store_ == nullptr ? std::nullopt : replicated_store_->poll_notice())
    handle_notice(*notice);
  while (const auto output = context_.recorder.poll_released_output()) {
    ServerConnection* connection = as_server(table_.find(output->handle));
    if (connection == nullptr) continue;
    context_.schedule(output->handle);
    connection->release_output(*output);
  }
  update_stall();
}

void StorePoller::handle_notice(const OwnershipNotice& notice) {
  const OwnershipId& ownership = notice.ownership;
  ServerConnection* owner = table_.find(ConnectionEpoch{ownership.connection, ownership.epoch});
  if (notice.local_fence && owner != nullptr) {
    context_.schedule(owner->get_handle());
    owner->handle_log_fence(*notice.local_fence);
  }
  status_responder_.handle_decision(ownership);
  for (auto entry = context_.pending_resumes.lower_bound({ownership.connection, {}});
       entry != context_.pending_resumes.end() && entry->first == ownership.connection; ++entry) {
    context_.schedule(entry->second);
  }
}

void StorePoller::update_stall() {
  if (!context_.recorder.update_stall()) return;
  for (Route route = 0; route < table_.get_route_count(); ++route) {
    Connection* connection = table_.find(route);
    if (connection != nullptr && connection->is_recorded() &&
        (!connection->peek().empty() || connection->is_peer_finished()))
      connection->restart_delivery();
  }
  if (context_.wakeup_callback) context_.wakeup_callback();
}

TimePoint StorePoller::get_deadline() const {
  if (context_.is_store_poll_due) return context_.now;
  return std::min(std::max(context_.recorder.get_submit_time(), context_.now),
                  replicated_store_ == nullptr ? kNever : replicated_store_->get_next_deadline());
}

}  // namespace hst::core
