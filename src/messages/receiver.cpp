#include "messages/receiver.h"

#include <algorithm>

namespace hst::messages {
namespace {

// The sources with batches share it, which bounds the queue of an overloaded node.
constexpr std::size_t kTotalWindowSize = std::size_t{4} << 20;
// The links also carry commits.
constexpr std::size_t kMaxWindowSize = std::size_t{512} << 10;
// A receipt waits this long for a batch in its direction, which saves its own datagram.
constexpr Duration kReceiptDelay = std::chrono::milliseconds{50};
constexpr std::size_t kMaxDelayedReceiptsSize = kMinWindowSize / 2;

}  // namespace

void Receiver::add_batch(const std::string& node_name, Frame frame, Bytes input) {
  const auto [entry, is_new] = sources_.try_emplace(node_name);
  Source& source = entry->second;
  if (is_new) source.name = node_name;
  if (source.batches.empty()) ++active_source_count_;
  const std::size_t count = frame.envelopes.size();
  Batch& batch = source.batches.emplace_back(
      Batch{&source, std::move(input), std::move(frame), std::vector<Disposition>(count)});
  for (std::size_t index = 0; index < count; ++index) queued_messages_.push_back({&batch, index});
  if (count == 0) handled_batches_.push_back(&batch);
}

bool Receiver::is_decided(const Disposition& disposition) const {
  return disposition.kind == Disposition::Kind::kRejected ||
         find_outcome_(disposition.epoch, disposition.position).has_value();
}

bool Receiver::has_ready_deferred_message() const {
  if (deferred_messages_.empty()) return false;
  const auto& [batch, index] = deferred_messages_.front();
  return is_decided(batch->dispositions[index]);
}

bool Receiver::has_ready_message() const { return !queued_messages_.empty() || has_ready_deferred_message(); }

void Receiver::handle_next_message() {
  std::deque<Item>& queue = has_ready_deferred_message() ? deferred_messages_ : queued_messages_;
  const Item item = queue.front();
  queue.pop_front();
  set_disposition(item, handler_(item.batch->source->name, item.batch->frame.envelopes[item.index]));
}

void Receiver::set_disposition(const Item& item, const Disposition& disposition) {
  Batch& batch = *item.batch;
  batch.dispositions[item.index] = disposition;
  if (disposition.kind == Disposition::Kind::kDeferred) return deferred_messages_.push_back(item);
  if (++batch.handled_count == batch.dispositions.size()) handled_batches_.push_back(&batch);
}

bool Receiver::has_commits() const {
  if (handled_batches_.empty()) return false;
  const Batch& batch = *handled_batches_.front();
  return batch.dispositions.empty() || is_decided(batch.dispositions[batch.decided_count]);
}

void Receiver::apply_commits(TimePoint now) {
  for (; !handled_batches_.empty(); handled_batches_.pop_front()) {
    Batch& batch = *handled_batches_.front();
    for (; batch.decided_count < batch.dispositions.size(); ++batch.decided_count) {
      Disposition& disposition = batch.dispositions[batch.decided_count];
      if (disposition.kind == Disposition::Kind::kRejected) continue;
      const std::optional<ChangeOutcome> outcome = find_outcome_(disposition.epoch, disposition.position);
      if (!outcome) return;
      if (outcome != ChangeOutcome::kCommitted) disposition = {};
    }
    finish_batch(batch, now);
  }
}

void Receiver::reject_all_messages(TimePoint now) {
  for (const Item& item : std::exchange(deferred_messages_, {})) set_disposition(item, {});
  for (const Item& item : std::exchange(queued_messages_, {})) set_disposition(item, {});
  for (Batch* batch : handled_batches_) {
    std::ranges::fill(std::span(batch->dispositions).subspan(batch->decided_count), Disposition{});
  }
  apply_commits(now);
}

// A source gets its receipts in the order of its batches.
void Receiver::finish_batch(Batch& batch, TimePoint now) {
  batch.is_decided = true;
  Source& source = *batch.source;
  bool is_urgent = false;
  for (; !source.batches.empty() && source.batches.front().is_decided; source.batches.pop_front()) {
    const Batch& first = source.batches.front();
    Receipt& receipt = source.receipts.emplace_back(Receipt{*first.frame.batch_number, {}});
    for (std::size_t index = 0; index < first.dispositions.size(); ++index) {
      if (first.dispositions[index].kind == Disposition::Kind::kRejected)
        receipt.rejected_indexes.push_back(index);
    }
    source.receipts_size += first.input.size();
    is_urgent |= first.dispositions.empty() || !receipt.rejected_indexes.empty() ||
                 source.receipts_size >= kMaxDelayedReceiptsSize;
  }
  if (source.batches.empty()) --active_source_count_;
  if (is_urgent && source.receipt_deadline > now) {
    receipt_deadlines_.emplace_front(source.receipt_deadline = now, &source);
  } else if (!source.receipts.empty() && source.receipt_deadline == kNever) {
    receipt_deadlines_.emplace_back(source.receipt_deadline = now + kReceiptDelay, &source);
  }
}

std::size_t Receiver::get_window_size() const {
  return std::clamp(kTotalWindowSize / (active_source_count_ + 1), kMinWindowSize, kMaxWindowSize);
}

void Receiver::write_pending_receipts(const std::string& node_name, Bytes& output) {
  const auto entry = sources_.find(node_name);
  if (entry == sources_.end()) return write_receipts(output, 0, {});
  Source& source = entry->second;
  write_receipts(output, get_window_size(), source.receipts);
  source.receipts.clear();
  source.receipts_size = 0;
  source.receipt_deadline = kNever;
}

const std::string* Receiver::poll_due_node(TimePoint now) {
  for (; !receipt_deadlines_.empty(); receipt_deadlines_.pop_front()) {
    const auto& [deadline, source] = receipt_deadlines_.front();
    if (source->receipt_deadline == deadline) return deadline <= now ? &source->name : nullptr;
  }
  return nullptr;
}

TimePoint Receiver::get_receipt_deadline() const {
  return receipt_deadlines_.empty() ? kNever : receipt_deadlines_.front().first;
}

}  // namespace hst::messages
