#include "messages/transmitter.h"

#include <algorithm>

namespace hst::messages {
namespace {

// Without a receipt for this long, the receivers are searched for. That fences only an owner that its members
// find silent, and repeats no message.
constexpr Duration kReceiptTimeout = std::chrono::milliseconds{250};
// An owner may reject messages for long, if it cannot restore the account.
constexpr Duration kSearchBackoff = std::chrono::milliseconds{1};
constexpr std::uint8_t kMaxSearchBackoffExponent = 9;
constexpr std::size_t kMaxBatchSize = std::size_t{16} << 10;

}  // namespace

// --- Routes ---

Route* Transmitter::find_route(std::string_view account) {
  const auto entry = routes_.find(absl::string_view{account.data(), account.size()});
  return entry == routes_.end() ? nullptr : &entry->second;
}

Route& Transmitter::get_route(std::string_view account) {
  auto& [name, route] = *routes_.try_emplace(absl::string_view{account.data(), account.size()}).first;
  route.receiver = name;
  return route;
}

Destination& Transmitter::get_destination(const std::string& node_name) {
  const auto [entry, is_new] = destinations_.try_emplace(node_name);
  if (is_new) entry->second.name = node_name;
  return entry->second;
}

bool Transmitter::is_known_account(std::string_view account) const {
  const auto entry = routes_.find(absl::string_view{account.data(), account.size()});
  return entry != routes_.end() && entry->second.is_existing;
}

void Transmitter::create_account(const std::string& account, bool is_urgent) {
  Route& route = get_route(account);
  if (route.is_existing) return;
  route.creates_account = true;
  if (!is_urgent) return;
  stop_search(route);
  request_search(route, {});
}

void Transmitter::set_route(std::string_view account, const std::string& node_name) {
  Route& route = get_route(account);
  stop_search(route);
  if (route.destination != nullptr && route.destination->name == node_name) return;
  route.destination = &get_destination(node_name);
  route.is_existing = true;
  route.creates_account = false;
  for (Outbox* outbox : route.outboxes) {
    if (!outbox->is_open()) {
      outbox->ledger->open_outbox(*outbox);
      environment_.request_record(outbox->ledger->get_account());
    }
    queue_outbox(*outbox);
  }
}

std::vector<std::shared_ptr<Outbox>> Transmitter::handle_unknown_account(const std::string& account) {
  Route* route = find_route(account);
  if (route == nullptr || !route->is_searching) return {};
  std::vector<std::shared_ptr<Outbox>> outboxes;
  for (Outbox* outbox : route->outboxes) {
    if (!route->creates_account) outbox->denied_end_index = outbox->queried_end_index;
    outboxes.push_back(outbox->shared_from_this());
  }
  // For the later messages. The removal of the last outbox cancels it.
  route->is_searching = false;
  request_search(*route, {});
  return outboxes;
}

void Transmitter::request_search(Route& route, const std::string& last_node) {
  if (std::exchange(route.is_searching, true)) return;
  const Duration delay = route.search_count == 0 ? Duration{} : kSearchBackoff * (1 << route.search_count);
  route.search_count = std::min<std::uint8_t>(route.search_count + 1, kMaxSearchBackoffExponent);
  search_requests_.emplace(now_ + delay, SearchRequest{std::string{route.receiver}, last_node});
}

void Transmitter::start_search(const SearchRequest& request) {
  const Route* route = find_route(request.account);
  if (route == nullptr || !route->is_searching) return;
  for (Outbox* outbox : route->outboxes) outbox->queried_end_index = outbox->recorded_end_index;
  ++search_count_;
  store_.get_message_store().locate_account(
      request.account, environment_.make_search_options(request.account, request.last_node),
      route->creates_account);
}

void Transmitter::stop_search(Route& route) {
  if (std::exchange(route.is_searching, false))
    store_.get_message_store().cancel_location(std::string{route.receiver});
}

// --- Outboxes ---

void Transmitter::watch_commit(const Ledger& ledger, std::vector<std::shared_ptr<Outbox>> outboxes) {
  const std::optional<std::uint64_t> position = store_.find_end_position(ledger.get_epoch());
  for (std::shared_ptr<Outbox>& outbox : outboxes) {
    if (!position || outbox->ledger == nullptr) continue;
    if (outbox->route == nullptr) attach_outbox(*outbox);
    const std::uint64_t end_index = outbox->recorded_end_index;
    if (outbox->is_open() && end_index > outbox->committed_end_index)
      commits_.push_back({ledger.get_epoch(), *position, std::move(outbox), end_index});
  }
}

void Transmitter::attach_outbox(Outbox& outbox) {
  Route& route = get_route(outbox.receiver);
  outbox.route = &route;
  outbox.route_index = route.outboxes.size();
  route.outboxes.push_back(&outbox);
  ++outbox_count_;
  if (!outbox.is_open() && route.is_existing) {
    outbox.ledger->open_outbox(outbox);
    environment_.request_record(outbox.ledger->get_account());
  }
  if (outbox.is_open() && !route.is_existing) {
    if (const std::string placement = environment_.find_placement(outbox.receiver); !placement.empty())
      set_route(outbox.receiver, placement);
  }
  if (route.destination == nullptr) request_search(route, {});
}

void Transmitter::detach_outbox(Outbox& outbox) {
  Route* route = std::exchange(outbox.route, nullptr);
  if (route == nullptr) return;
  route->outboxes.back()->route_index = outbox.route_index;
  route->outboxes[outbox.route_index] = route->outboxes.back();
  route->outboxes.pop_back();
  --outbox_count_;
  if (!route->outboxes.empty() || route->creates_account) return;
  stop_search(*route);
  if (!route->is_existing) routes_.erase(outbox.receiver);
}

void Transmitter::remove_ledger(const Ledger& ledger) {
  for (const std::shared_ptr<Outbox>& outbox : ledger.list_outboxes()) detach_outbox(*outbox);
}

void Transmitter::remove_messages(Outbox& outbox, std::uint64_t end_index) {
  outbox.ledger->remove_messages(outbox, end_index);
  outbox.sent_end_index = std::max(outbox.sent_end_index, end_index);
  if (outbox.ledger == nullptr) detach_outbox(outbox);
}

void Transmitter::apply_commits() {
  for (; !commits_.empty(); commits_.pop_front()) {
    const Commit& commit = commits_.front();
    const std::optional<ChangeOutcome> outcome = store_.find_outcome(commit.epoch, commit.position);
    if (!outcome) return;
    if (outcome != ChangeOutcome::kCommitted || commit.outbox->route == nullptr) continue;
    commit.outbox->committed_end_index = commit.end_index;
    queue_outbox(*commit.outbox);
  }
}

void Transmitter::queue_outbox(Outbox& outbox) {
  Destination* destination = outbox.route->destination;
  if (destination == nullptr) return;
  if (std::exchange(outbox.destination, destination) != destination) rewind_outbox(outbox);
  if (outbox.sent_end_index >= outbox.committed_end_index || std::exchange(outbox.is_queued, true)) return;
  destination->queue.push_back({outbox.shared_from_this(), outbox.attempt});
  mark_ready(*destination);
}

void Transmitter::rewind_outbox(Outbox& outbox) {
  repeated_count_ += std::max(outbox.sent_end_index, outbox.begin_index) - outbox.begin_index;
  outbox.sent_end_index = outbox.begin_index;
  outbox.is_queued = false;
  ++outbox.attempt;
}

// --- Batches ---

void Transmitter::mark_ready(Destination& destination) {
  if (!destination.queue.empty() && destination.batches_size < destination.window_size &&
      !std::exchange(destination.is_ready, true))
    ready_destinations_.push_back(&destination);
}

// The outboxes alternate, so a full one delays no other.
void Transmitter::send_batch(Destination& destination, bool is_probe) {
  Destination::Batch batch{.number = next_batch_number_++};
  batch_.clear();
  write_integer(batch_, batch.number);
  while (!is_probe && !destination.queue.empty() && batch_.size() < kMaxBatchSize &&
         (batch.items.empty() || destination.batches_size + batch_.size() < destination.window_size)) {
    Destination::Item item = std::move(destination.queue.front());
    destination.queue.pop_front();
    if (!item.is_current()) continue;
    Outbox& outbox = *item.outbox;
    outbox.is_queued = false;
    if (outbox.route->destination != &destination || outbox.sent_end_index >= outbox.committed_end_index)
      continue;
    item.index = outbox.sent_end_index++;
    const std::uint64_t offset = item.index - outbox.begin_index;
    const Outbox::Message& message = outbox.get_message(item.index);
    write_envelope(batch_, {outbox.receiver,
                            {outbox.ledger->get_account(), outbox.counters->acknowledged_count + offset + 1,
                             message.return_reason},
                            message.data});
    outbox.is_queued = outbox.sent_end_index < outbox.committed_end_index;
    if (outbox.is_queued) destination.queue.push_back(item);
    batch.items.push_back(std::move(item));
  }
  if (batch.items.empty() && !is_probe) return;
  if (destination.batches.empty()) destination.progress_time = now_;
  if (!std::exchange(destination.has_timeout, true)) timeouts_.emplace(now_ + kReceiptTimeout, &destination);
  destination.batches_size += batch.size = batch_.size();
  destination.batches.push_back(std::move(batch));
  environment_.send_batch(destination.name, batch_);
}

void Transmitter::handle_receipts(const std::string& node_name, const Frame& frame, TimePoint now) {
  if (frame.receipts.empty()) return;
  now_ = now;
  Destination& destination = get_destination(node_name);
  destination.window_size = std::max(frame.window_size, kMinWindowSize);
  for (const Receipt& receipt : frame.receipts) {
    std::deque<Destination::Batch>& batches = destination.batches;
    const auto entry =
        std::ranges::lower_bound(batches, receipt.batch_number, {}, &Destination::Batch::number);
    if (entry == batches.end() || entry->number != receipt.batch_number) continue;
    destination.progress_time = now;
    // Receipts are in order, so a link has lost the earlier batches or their receipts.
    for (; !batches.empty() && batches.front().number <= receipt.batch_number; batches.pop_front()) {
      destination.batches_size -= batches.front().size;
      handle_receipt(destination, batches.front(),
                     batches.front().number == receipt.batch_number ? &receipt : nullptr);
    }
  }
  mark_ready(destination);
}

// `receipt` is null if it is lost.
void Transmitter::handle_receipt(Destination& destination, const Destination::Batch& batch,
                                 const Receipt* receipt) {
  for (std::size_t index = 0; index < batch.items.size(); ++index) {
    const Destination::Item& item = batch.items[index];
    Outbox& outbox = *item.outbox;
    if (outbox.route == nullptr || item.index < outbox.begin_index) continue;
    Route& route = *outbox.route;
    if (receipt != nullptr && !std::ranges::binary_search(receipt->rejected_indexes, index)) {
      route.search_count = 0;
      if (route.destination == &destination) stop_search(route);
      remove_messages(outbox, item.index + 1);
    } else if (item.is_current()) {
      rewind_outbox(outbox);
      if (receipt != nullptr && route.destination == &destination) {
        route.destination = nullptr;
        request_search(route, destination.name);
      }
      queue_outbox(outbox);
    }
  }
}

void Transmitter::handle_timeout(Destination& destination) {
  destination.has_timeout = !destination.batches.empty();
  if (!destination.has_timeout) return;
  if (const TimePoint deadline = destination.progress_time + kReceiptTimeout; now_ < deadline) {
    timeouts_.emplace(deadline, &destination);
    return;
  }
  bool is_needed = false;
  const auto search_receiver = [&](const Destination::Item& item) {
    if (!item.is_current()) return;
    is_needed = true;
    if (item.outbox->route->destination == &destination)
      request_search(*item.outbox->route, destination.name);
  };
  std::ranges::for_each(destination.queue, search_receiver);
  for (const Destination::Batch& batch : destination.batches)
    std::ranges::for_each(batch.items, search_receiver);
  destination.has_timeout = false;
  // The probe's receipt shows which batches a link has lost.
  if (is_needed) return send_batch(destination, /*is_probe=*/true);
  destination.queue.clear();
  destination.batches.clear();
  destination.batches_size = 0;
}

void Transmitter::run_due_work(TimePoint now) {
  now_ = now;
  apply_commits();
  while (!timeouts_.empty() && timeouts_.begin()->first <= now)
    handle_timeout(*timeouts_.extract(timeouts_.begin()).mapped());
  while (!search_requests_.empty() && search_requests_.begin()->first <= now)
    start_search(search_requests_.extract(search_requests_.begin()).mapped());
  for (Destination* destination : ready_destinations_) {
    destination->is_ready = false;
    while (!destination->queue.empty() && destination->batches_size < destination->window_size)
      send_batch(*destination, /*is_probe=*/false);
  }
  ready_destinations_.clear();
}

TimePoint Transmitter::get_next_deadline() const {
  if (!ready_destinations_.empty() ||
      (!commits_.empty() && store_.find_outcome(commits_.front().epoch, commits_.front().position)))
    return TimePoint::min();
  return std::min(timeouts_.empty() ? kNever : timeouts_.begin()->first,
                  search_requests_.empty() ? kNever : search_requests_.begin()->first);
}

}  // namespace hst::messages
