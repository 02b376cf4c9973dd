#include "messages/ledger.h"

#include <algorithm>

namespace hst::messages {
namespace {

// The flags of a record.
constexpr std::uint64_t kReplacesOutboxes = 1;
constexpr std::uint64_t kIsSuspended = 2;
// The flags of an entry.
constexpr std::uint64_t kHasCounters = 1;
constexpr std::uint64_t kHasOutbox = 2;

absl::string_view to_map_key(std::string_view name) { return {name.data(), name.size()}; }

void push_message(Outbox& outbox, ByteView data, std::optional<ReturnReason> return_reason) {
  outbox.messages.push_back({{data.begin(), data.end()}, return_reason});
  outbox.size += data.size() + kAccountMessageOverhead;
}

}  // namespace

// A record is its flags, the failover count and its entries. An entry is the size of the prefix that its name
// shares with the previous one, the rest of that name, its flags, and the fields that they select.
class Ledger::RecordWriter {
 public:
  RecordWriter(Bytes& output, const Health& health, bool replaces_outboxes) : output_(output) {
    write_integer(output_,
                  (replaces_outboxes ? kReplacesOutboxes : 0) | (health.is_suspended ? kIsSuspended : 0));
    write_integer(output_, health.failover_count);
  }

  // `name` must stay valid until the next call.
  void write_entry(std::string_view name, const Counters* counters, bool has_outbox = false) {
    const auto prefix_size = static_cast<std::size_t>(std::ranges::mismatch(name, name_).in1 - name.begin());
    name_ = name;
    write_integer(output_, prefix_size);
    write_bytes(output_, to_bytes(name.substr(prefix_size)));
    write_integer(output_, (counters ? kHasCounters : 0) | (has_outbox ? kHasOutbox : 0));
    if (!counters) return;
    write_integer(output_, counters->acknowledged_count);
    write_integer(output_, counters->handled_count);
  }

  void write_outbox(const Outbox& outbox, std::uint64_t removed_count, std::uint64_t first_index) {
    write_entry(outbox.receiver, outbox.counters, /*has_outbox=*/true);
    write_integer(output_, removed_count);
    write_integer(output_, outbox.get_end_index() - first_index);
    for (std::uint64_t index = first_index; index < outbox.get_end_index(); ++index) {
      const Outbox::Message& message = outbox.get_message(index);
      write_reason(output_, message.return_reason);
      write_bytes(output_, message.data);
    }
  }

 private:
  Bytes& output_;
  std::string_view name_;
};

Ledger::~Ledger() {
  for (const auto& [receiver, outbox] : outboxes_) outbox->ledger = nullptr;
}

std::size_t Ledger::get_capacity(std::string_view receiver) const {
  const auto entry = outboxes_.find(to_map_key(receiver));
  return kMaxOutboxSize - (entry == outboxes_.end() ? 0 : std::min(entry->second->size, kMaxOutboxSize));
}

std::uint64_t Ledger::get_handled_count(std::string_view sender) const {
  const Counters* counters = counters_.find_counters(sender);
  return counters ? counters->handled_count : 0;
}

std::vector<std::shared_ptr<Outbox>> Ledger::list_outboxes() const {
  std::vector<std::shared_ptr<Outbox>> outboxes;
  outboxes.reserve(outboxes_.size());
  for (const auto& [receiver, outbox] : outboxes_) outboxes.push_back(outbox);
  return outboxes;
}

Outbox& Ledger::get_outbox(std::string_view receiver) {
  const auto next = outboxes_.lower_bound(to_map_key(receiver));
  if (next != outboxes_.end() && next->second->receiver == receiver) return *next->second;
  const auto outbox = std::make_shared<Outbox>();
  outbox->ledger = this;
  outbox->receiver = receiver;
  outbox->counters = counters_.find_counters(receiver);
  outboxes_.emplace_hint(next, outbox->receiver, outbox);
  return *outbox;
}

void Ledger::mark_changed(Outbox& outbox) {
  if (!std::exchange(outbox.is_changed, true)) changed_outboxes_.push_back(outbox.shared_from_this());
}

Outbox& Ledger::add_message(std::string_view receiver, ByteView data,
                            std::optional<ReturnReason> return_reason) {
  Outbox& outbox = get_outbox(receiver);
  push_message(outbox, data, return_reason);
  mark_changed(outbox);
  needs_record_ = true;
  return outbox;
}

void Ledger::open_outbox(Outbox& outbox) {
  outbox.counters = &counters_.get_counters(outbox.receiver);
  needs_record_ = true;
  mark_changed(outbox);
}

void Ledger::remove_messages(Outbox& outbox, std::uint64_t end_index) {
  const std::uint64_t count = end_index - outbox.begin_index;
  if (outbox.is_open()) {
    outbox.counters->acknowledged_count += count;
  } else {
    needs_record_ = true;
  }
  mark_changed(outbox);
  pop_messages(outbox, count);
}

void Ledger::pop_messages(Outbox& outbox, std::uint64_t count) {
  for (; count > 0; --count) {
    Bytes& data = outbox.messages[outbox.begin_index++ - outbox.first_stored_index].data;
    outbox.size -= std::exchange(data, {}).size() + kAccountMessageOverhead;
  }
  if (const std::size_t empty_count = outbox.begin_index - outbox.first_stored_index;
      2 * empty_count >= outbox.messages.size()) {
    outbox.messages.erase(outbox.messages.begin(), outbox.messages.begin() + empty_count);
    outbox.first_stored_index = outbox.begin_index;
  }
  if (!outbox.messages.empty()) return;
  outbox.ledger = nullptr;
  outboxes_.erase(outboxes_.find(outbox.receiver));
}

void Ledger::discard_unrecorded_messages() {
  for (const std::shared_ptr<Outbox>& outbox : changed_outboxes_) {
    for (; outbox->get_end_index() > outbox->recorded_end_index; outbox->messages.pop_back())
      outbox->size -= outbox->messages.back().data.size() + kAccountMessageOverhead;
  }
}

void Ledger::increment_handled_count(std::string_view sender) {
  Counters& counters = counters_.get_counters(sender);
  ++counters.handled_count;
  changed_sender_ = &counters;
  needs_record_ = true;
}

void Ledger::set_health(const Health& health) {
  health_ = health;
  needs_record_ = true;
}

std::vector<std::shared_ptr<Outbox>> Ledger::write_record(Bytes& output, RecordKind kind) {
  RecordWriter writer(output, health_, /*replaces_outboxes=*/kind != RecordKind::kChanges);
  if (kind != RecordKind::kChanges) {
    next_counters_index_ = 0;
    for (const auto& [receiver, outbox] : outboxes_) writer.write_outbox(*outbox, 0, outbox->begin_index);
  }
  if (kind == RecordKind::kAll) {
    for (const Counters& counters : counters_.get_entries()) writer.write_entry(counters.name, &counters);
  }
  for (const std::shared_ptr<Outbox>& outbox : changed_outboxes_) {
    if (kind == RecordKind::kChanges) {
      writer.write_outbox(*outbox, outbox->begin_index - outbox->recorded_begin_index,
                          outbox->recorded_end_index);
    } else if (kind == RecordKind::kOutboxes) {
      writer.write_entry(outbox->receiver, outbox->counters);
    }
    if (outbox->counters == changed_sender_) changed_sender_ = nullptr;
    outbox->recorded_begin_index = outbox->begin_index;
    outbox->recorded_end_index = outbox->get_end_index();
    outbox->is_changed = false;
  }
  if (const Counters* sender = std::exchange(changed_sender_, nullptr))
    writer.write_entry(sender->name, sender);
  needs_record_ = false;
  return std::exchange(changed_outboxes_, {});
}

bool Ledger::write_counters(Bytes& output, std::size_t size) {
  const std::size_t end_size = output.size() + size;
  RecordWriter writer(output, health_, /*replaces_outboxes=*/false);
  const std::deque<Counters>& entries = counters_.get_entries();
  for (; next_counters_index_ < entries.size() && output.size() < end_size; ++next_counters_index_)
    writer.write_entry(entries[next_counters_index_].name, &entries[next_counters_index_]);
  return next_counters_index_ == entries.size();
}

void Ledger::apply_record(ByteView record) {
  FieldReader reader(record);
  const std::uint64_t record_flags = reader.read_integer(kReplacesOutboxes | kIsSuspended);
  health_ = {reader.read_integer(), (record_flags & kIsSuspended) != 0};
  if ((record_flags & kReplacesOutboxes) != 0) outboxes_.clear();
  for (std::string name; !reader.is_at_end();) {
    name.resize(reader.read_integer(name.size()));
    name += to_text(reader.read_bytes());
    const std::uint64_t flags = reader.read_integer(kHasCounters | kHasOutbox);
    if ((flags & kHasCounters) != 0) {
      Counters& counters = counters_.get_counters(name);
      counters.acknowledged_count = reader.read_integer();
      counters.handled_count = reader.read_integer();
      if (const auto entry = outboxes_.find(name); entry != outboxes_.end())
        entry->second->counters = &counters;
    }
    if ((flags & kHasOutbox) == 0) continue;
    Outbox& outbox = get_outbox(name);
    const std::uint64_t removed_count = reader.read_integer(outbox.get_end_index() - outbox.begin_index);
    for (std::uint64_t count = reader.read_integer(); count > 0; --count) {
      const std::optional<ReturnReason> return_reason = reader.read_reason();
      push_message(outbox, reader.read_bytes(), return_reason);
    }
    outbox.recorded_begin_index = outbox.begin_index + removed_count;
    outbox.recorded_end_index = outbox.get_end_index();
    pop_messages(outbox, removed_count);
  }
}

}  // namespace hst::messages
