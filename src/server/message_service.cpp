#include "server/message_service.h"

#include "server/account_keeper.h"
#include "server/session_end_router.h"
#include "support/logging.h"

namespace hst::server {
namespace {

// Of one iteration. The sessions' turns have a budget of their own.
constexpr Duration kMessageHandlerTime = std::chrono::milliseconds{1};

}  // namespace

MessageService::MessageService(const Context& context, std::function<TimePoint()> handler_clock)
    : context_(context),
      handler_clock_(std::move(handler_clock)),
      account_store_(context.replicated_log->get_account_store()),
      store_(account_store_.get_message_store()),
      // The incarnation is random. With 56 of its bits, a number has 8 bytes.
      transmitter_(*this, account_store_, context.replicated_log->get_incarnation().get_value() >> 8),
      receiver_(std::bind_front(&AccountStore::find_outcome, &account_store_),
                std::bind_front(&MessageService::handle_envelope, this)) {
  for (const std::string& name : context.application.list_permanent_accounts())
    create_account(name, /*is_urgent=*/false);
}

void MessageService::create_account(const std::string& name, bool is_urgent) {
  if (!context_.application.get_protocol().has_accounts)
    throw_invalid_input("the account {:?} needs ApplicationProtocol::has_accounts", name);
  if (!is_valid_account(name)) throw_invalid_input("{:?} is not a valid account name", name);
  transmitter_.create_account(name, is_urgent || find_placement(name) == context_.self.name);
}

std::string MessageService::find_placement(std::string_view account) const {
  const ClusterNode* node = context_.directory.find_gateway(account);
  return node == nullptr ? "" : node->name;
}

AccountClaim MessageService::make_search_options(const std::string& account,
                                                 const std::string& last_node) const {
  AccountClaim options = context_.accounts.make_search_options(account, last_node);
  options.failover_timeout = context_.settings.message_failover_timeout;
  return options;
}

void MessageService::send_batch(const std::string& node_name, ByteView batch) {
  frame_.clear();
  receiver_.write_pending_receipts(node_name, frame_);
  frame_.insert(frame_.end(), batch.begin(), batch.end());
  store_.send_frame(node_name, frame_);
}

void MessageService::request_record(const std::string& account) { context_.accounts.queue_record(account); }

void MessageService::handle_event(const AccountLocated& located) {
  context_.session_ends.handle_location(located);
  if (!located.node_name.empty()) return transmitter_.set_route(located.account, located.node_name);
  std::ranges::move(transmitter_.handle_unknown_account(located.account),
                    std::back_inserter(undeliverable_outboxes_));
}

void MessageService::handle_event(FrameReceived& received) try {
  messages::Frame frame = messages::decode_frame(received.frame);
  transmitter_.handle_receipts(received.node_name, frame, context_.get_time());
  if (frame.batch_number)
    receiver_.add_batch(received.node_name, std::move(frame), std::move(received.frame));
} catch (const Error& error) {
  log_warning("malformed frame of messages", {{"node", received.node_name}, {"reason", error.what()}});
}

messages::Disposition MessageService::handle_envelope(const std::string& node_name,
                                                      const messages::Envelope& envelope) {
  AccountHost* host = context_.accounts.find_host(envelope.receiver);
  if (host == nullptr) return {};
  transmitter_.set_route(envelope.header.sender, node_name);
  return host->get_message_host().receive_message(envelope);
}

bool MessageService::can_run_turn() const {
  return (receiver_.has_ready_message() || !undeliverable_outboxes_.empty()) && context_.can_commit() &&
         !context_.endpoint.is_delivery_stalled();
}

void MessageService::run_turns() {
  const TimePoint deadline = handler_clock_() + kMessageHandlerTime;
  do {
    if (undeliverable_outboxes_.empty()) {
      receiver_.handle_next_message();
      continue;
    }
    const std::shared_ptr<messages::Outbox> outbox = undeliverable_outboxes_.front();
    if (outbox->ledger == nullptr || outbox->is_open() || outbox->begin_index >= outbox->denied_end_index) {
      undeliverable_outboxes_.pop_front();
    } else {
      context_.accounts.find_host(outbox->ledger->get_account())
          ->get_message_host()
          .return_first_message(*outbox);
    }
  } while (can_run_turn() && handler_clock_() < deadline);
}

void MessageService::run_due_work() {
  const TimePoint now = context_.get_time();
  while (store_.has_events()) {
    MessageEvent event = store_.take_event();
    std::visit([this](auto& details) { handle_event(details); }, event);
  }
  if (can_run_turn()) run_turns();
  receiver_.apply_commits(now);
  if (receiver_.has_batches() && !context_.can_commit()) receiver_.reject_all_messages(now);
  transmitter_.run_due_work(now);
  while (const std::string* node_name = receiver_.poll_due_node(now)) send_batch(*node_name, {});
}

TimePoint MessageService::get_next_deadline() const {
  const TimePoint now = context_.get_time();
  if (store_.has_events() || can_run_turn() || receiver_.has_commits() ||
      (receiver_.has_batches() && !context_.can_commit()))
    return now;
  return std::max(now, std::min(transmitter_.get_next_deadline(), receiver_.get_receipt_deadline()));
}

void MessageService::collect_metrics(MetricWriter& writer) const {
  writer.write_value("hst_messages_sent_total", "Messages that accounts have sent.", counters_.sent_count);
  writer.write_value("hst_messages_handled_total", "Messages that accounts have handled.",
                     counters_.handled_count);
  writer.write_values("hst_messages_returned_total", "Messages that have come back to their senders.",
                      "reason", counters_.returned_counts);
  writer.write_value("hst_messages_repeated_total", "Messages that were transmitted again.",
                     transmitter_.get_repeated_count());
  writer.write_value("hst_message_outboxes", "Pairs of a sender and a receiver with unconfirmed messages.",
                     transmitter_.get_outbox_count());
  writer.write_value("hst_message_searches_total", "Searches for the owner of a receiver.",
                     transmitter_.get_search_count());
  writer.write_value("hst_account_suspensions_total",
                     "Accounts that were suspended after repeated failovers.", counters_.suspension_count);
}

}  // namespace hst::server
