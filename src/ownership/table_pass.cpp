#include "ownership/table_pass.h"

#include "consensus/encoding.h"
#include "hst/events.h"

namespace hst::replication {
namespace {

// Twice the default of EndpointConfig::max_uncommitted_bytes.
constexpr std::size_t kMaxWaitingEntrySize = std::size_t{32} << 20;
// A part holds the event loop for about 2 ms at this size.
constexpr std::size_t kMaxPartSize = std::size_t{4} << 20;
// Each item is prefixed with its size.
constexpr std::size_t kPrefixSize = 5;

struct PassBegin {
  static constexpr std::uint8_t kType = 1;
  TableHeader header;
  HST_WIRE_FIELDS(header)
};

struct PassRow {
  static constexpr std::uint8_t kType = 2;
  OwnershipKey key;
  std::optional<OwnershipRow::Image> image;  // Empty if the row has been erased since the pass began.
  std::optional<SessionRow> session;
  HST_WIRE_FIELDS(key, image, session)
};

struct PassEntry {
  static constexpr std::uint8_t kType = 3;
  storage::EntryView entry;
  HST_WIRE_FIELDS(entry)
};

// The horizon is the only field of the header that depends on rows, so a decoder cannot derive it.
struct PassEnd {
  static constexpr std::uint8_t kType = 4;
  std::uint64_t horizon = 0;
  HST_WIRE_FIELDS(horizon)
};

// It follows its row's image, or another extension.
struct PassExtension {
  static constexpr std::uint8_t kType = 5;
  OwnershipKey key;
  StateField field{};
  ByteView data;
  HST_WIRE_FIELDS(key, field, data)
};

// It follows its row's image.
struct PassPendingEnd {
  static constexpr std::uint8_t kType = 6;
  OwnershipKey key;
  PendingEnd end;
  HST_WIRE_FIELDS(key, end)
};

using PassItem = std::variant<PassBegin, PassRow, PassEntry, PassEnd, PassExtension, PassPendingEnd>;

PassRow make_pass_row(const OwnershipKey& key, const OwnershipRow* row) {
  PassRow result{key, {}, {}};
  if (row) result.image = row->to_image();
  if (row && row->session) result.session = *row->session;
  return result;
}

// Returns the number of bytes.
std::size_t append_item(Bytes& output, const auto& item) {
  const std::size_t offset = output.size();
  output.resize(offset + kPrefixSize);
  core::append_tagged_message(output, item);
  core::Writer(MutableByteView(output).subspan(offset))
      .write_fixed<kPrefixSize>(output.size() - offset - kPrefixSize);
  return output.size() - offset;
}

}  // namespace

TablePass::TablePass(OwnershipTable& table) : table_(table), scan_(table.begin_scan()) {
  append_item(buffer_, PassBegin{table.get_header()});
}

void TablePass::append_entry(const storage::EntryView& entry) {
  if (!has_overflowed()) new_entry_size_ += append_item(waiting_entries_.emplace_back(), PassEntry{entry});
}

bool TablePass::append_next_item() {
  if (!extensions_.empty()) {
    const auto& [field, data] = extensions_.front();
    image_size_ += append_item(buffer_, PassExtension{extended_key_, field, *data});
    extensions_.pop_front();
  } else if (!waiting_entries_.empty()) {
    buffer_.insert(buffer_.end(), waiting_entries_.front().begin(), waiting_entries_.front().end());
    waiting_entries_.pop_front();
  } else if (const std::optional<OwnershipKey> key = table_.advance_scan(*scan_)) {
    const OwnershipRow* row = table_.find_row(*key);
    image_size_ += append_item(buffer_, make_pass_row(*key, row));
    if (row && row->pending_end) image_size_ += append_item(buffer_, PassPendingEnd{*key, *row->pending_end});
    ++row_count_;
    extended_key_ = *key;
    if (row && row->state) std::ranges::move(row->state->list_extensions(), std::back_inserter(extensions_));
  } else {
    return false;
  }
  return true;
}

bool TablePass::has_overflowed() const { return new_entry_size_ > kMaxWaitingEntrySize; }

ByteView TablePass::take_part(std::size_t base_size) {
  HST_CHECK(!is_finished_ && !has_overflowed(), "the pass has ended, with new_entry_size={}",
            new_entry_size_);
  if (taken_size_ >= get_pending_size()) {
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(taken_size_));
    taken_size_ = 0;
  }
  const std::size_t extra_size = std::min(3 * new_entry_size_, kMaxPartSize);
  new_entry_size_ -= std::min(new_entry_size_, extra_size);
  std::size_t size = base_size + extra_size;
  while (get_pending_size() < size && !is_finished_) is_finished_ = !append_next_item();
  if (is_finished_) {
    append_item(buffer_, PassEnd{table_.get_header().horizon});
    size = get_pending_size();
  }
  return ByteView(buffer_).subspan(std::exchange(taken_size_, taken_size_ + size), size);
}

void PassDecoder::add_part(ByteView part) {
  if (state_ == State::kInvalid) return;
  buffer_.insert(buffer_.end(), part.begin(), part.end());
  ByteView input = buffer_;
  while (state_ != State::kInvalid) {
    core::Reader reader(input);
    const ByteView item = reader.read_raw(reader.read_fixed<kPrefixSize>());
    if (!reader.is_valid()) break;
    input = reader.get_remainder();
    state_ = apply_item(item);
  }
  buffer_.erase(buffer_.begin(), buffer_.end() - std::ssize(input));
}

PassDecoder::State PassDecoder::apply_item(ByteView input) {
  const std::optional<PassItem> item = decode_tagged<PassItem>(input);
  if (!item || state_ != (std::holds_alternative<PassBegin>(*item) ? State::kAwaitingBegin : State::kRunning))
    return State::kInvalid;
  std::visit(Overloaded{
                 [&](const PassBegin& begin) { table_ = OwnershipTable(begin.header); },
                 [&](const PassRow& row) {
                   table_.erase_row(row.key);
                   if (row.image)
                     table_.restore_row(row.key, OwnershipRow::from_image(*row.image, row.session));
                 },
                 [&](const PassExtension& part) { table_.extend_row(part.key, part.field, part.data); },
                 [&](const PassPendingEnd& pending) { table_.restore_pending_end(pending.key, pending.end); },
                 [&](const PassEntry& entry) { table_.apply_entry(entry.entry); },
                 [&](const PassEnd& end) { table_.restore_horizon(end.horizon); },
             },
             *item);
  return std::holds_alternative<PassEnd>(*item) ? State::kFinished : State::kRunning;
}

Bytes encode_pass(OwnershipTable& table) {
  Bytes output;
  for (TablePass pass(table); !pass.is_finished();) {
    const ByteView part = pass.take_part(kMaxPartSize);
    output.insert(output.end(), part.begin(), part.end());
  }
  return output;
}

std::optional<OwnershipTable> decode_pass(std::span<const Bytes> parts) {
  PassDecoder decoder;
  for (const Bytes& part : parts) decoder.add_part(part);
  if (!decoder.is_finished()) return std::nullopt;
  return decoder.take_table();
}

}  // namespace hst::replication
