#include "log_repair/chunk_fetcher.h"

#include <algorithm>

namespace hst::storage {
namespace {

// A part takes half of this at 4 KiB/s.
constexpr Duration kMaxTimeout = std::chrono::seconds{64};
constexpr Duration kMaxRetryDelay = std::chrono::seconds{10};
// No further transfer starts while the files of the others have this size. Two sources then send one chunk
// each while the disk writes two more.
constexpr std::uint64_t kMaxTransferredSize = std::uint64_t{32} << 20;

}  // namespace

void ChunkFetcher::set_sources(Incarnation log, Sources sources) {
  std::erase_if(sources, [](const auto& entry) { return entry.second.empty(); });
  if (!sources.empty()) {
    logs_[log] = std::move(sources);
  } else if (logs_.erase(log) == 0) {
    return;
  }
  deadline_ = TimePoint::min();
}

ChunkFetcher::TransferIterator ChunkFetcher::find_transfer(const std::string& node_name, std::uint64_t id,
                                                           TimePoint now) {
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end() || entry->second.source_name != node_name || entry->second.is_installing)
    return transfers_.end();
  Source& source = sources_.at(node_name);
  source.is_silent = false;
  source.progress_time = now;
  return entry;
}

void ChunkFetcher::handle_message(const std::string& node_name, const ChunkOffer& offer, TimePoint now) {
  const auto entry = find_transfer(node_name, offer.transfer_id, now);
  if (entry == transfers_.end())
    return network_.send_transfer_message(node_name,
                                          encode_transfer_message(ChunkCancellation{offer.transfer_id}));
  Transfer& transfer = entry->second;
  if (transfer.chunk || offer.chunk.log != transfer.log || !offer.chunk.range.contains(transfer.index))
    return;
  transfer.chunk = offer.chunk;
  transfer.file.reserve(std::min(offer.chunk.file_size, kMaxTransferredSize));
  deadline_ = now;
}

void ChunkFetcher::handle_message(const std::string& node_name, const ChunkRefusal& refusal, TimePoint now) {
  const auto entry = find_transfer(node_name, refusal.transfer_id, now);
  if (entry == transfers_.end()) return;
  refuse_indexes(entry->second, refusal.next_index, now);
  transfers_.erase(entry);
}

void ChunkFetcher::handle_message(const std::string& node_name, const ChunkPart& part, TimePoint now) {
  // The parts of an abandoned transfer delay those of its successor on a slow link.
  if (const auto source = sources_.find(node_name); source != sources_.end())
    source->second.progress_time = now;
  const auto entry = find_transfer(node_name, part.transfer_id, now);
  if (entry == transfers_.end()) return;
  Transfer& transfer = entry->second;
  if (!transfer.chunk || part.offset != transfer.file.size() ||
      part.data.size() > transfer.chunk->file_size - part.offset)
    return cancel_transfers(node_name);
  transfer.file.insert(transfer.file.end(), part.data.begin(), part.data.end());
  if (transfer.file.size() < transfer.chunk->file_size) return;
  transfer.is_installing = true;
  store_.install_chunk(*transfer.chunk, std::move(transfer.file));
}

void ChunkFetcher::handle_chunk_event(const ChunkEvent& event, TimePoint now) {
  if (event.kind != ChunkEvent::Kind::kAdded && event.kind != ChunkEvent::Kind::kRejected) return;
  const auto entry = std::ranges::find_if(transfers_, [&](const auto& candidate) {
    return candidate.second.is_installing && candidate.second.chunk == event.chunk;
  });
  if (entry == transfers_.end()) return;
  const Transfer& transfer = entry->second;
  if (event.kind == ChunkEvent::Kind::kRejected) {
    network_.send_transfer_message(transfer.source_name,
                                   encode_transfer_message(ChunkRejection{event.chunk}));
    refuse_indexes(transfer, event.chunk.range.end, now);
  }
  transfers_.erase(entry);
  deadline_ = now;
}

void ChunkFetcher::handle_reconnection(const std::string& node_name) {
  const auto source = sources_.find(node_name);
  if (source == sources_.end()) return;
  source->second.is_silent = false;
  source->second.refused_indexes.clear();
  cancel_transfers(node_name);
}

void ChunkFetcher::refuse_indexes(const Transfer& transfer, std::uint64_t end_index, TimePoint now) {
  Source& source = sources_.at(transfer.source_name);
  source.refused_indexes[transfer.log].insert({transfer.index, std::max(end_index, transfer.index + 1)});
  source.retry_time = std::min(source.retry_time, now + source.retry_delay);
  deadline_ = now;
}

void ChunkFetcher::cancel_transfers(const std::string& node_name) {
  std::erase_if(transfers_, [&](const auto& entry) {
    if (entry.second.source_name != node_name || entry.second.is_installing) return false;
    network_.send_transfer_message(node_name, encode_transfer_message(ChunkCancellation{entry.first}));
    return true;
  });
  deadline_ = TimePoint::min();
}

std::size_t ChunkFetcher::count_transfers(const std::string& node_name) const {
  return std::ranges::count_if(transfers_, [&](const auto& entry) {
    return entry.second.source_name == node_name && !entry.second.is_installing;
  });
}

void ChunkFetcher::advance_time(TimePoint now) {
  if (now < deadline_) return;
  if (logs_.empty() && transfers_.empty()) sources_.clear();
  for (auto& [name, source] : sources_) {
    if (now >= source.retry_time) {
      source.refused_indexes.clear();
      source.retry_time = kNever;
      source.retry_delay = std::min(2 * source.retry_delay, kMaxRetryDelay);
    }
    if (count_transfers(name) == 0 || now < source.progress_time + source.timeout) continue;
    // A node that is down sends no offer, which a longer timeout would not change.
    const bool has_offered = std::ranges::any_of(transfers_, [&source_name = name](const auto& entry) {
      return entry.second.source_name == source_name && entry.second.chunk && !entry.second.is_installing;
    });
    source.timeout =
        std::min(2 * source.timeout, has_offered ? kMaxTimeout : std::max(source.timeout, 2 * kMinTimeout));
    source.is_silent = true;
    cancel_transfers(name);
  }
  for (const auto& [log, sources] : logs_) {
    if (!can_start_transfer()) break;
    start_transfer(log, sources, now);
  }
  deadline_ = kNever;
  for (const auto& [name, source] : sources_) {
    deadline_ = std::min(deadline_, source.retry_time);
    if (count_transfers(name) > 0) deadline_ = std::min(deadline_, source.progress_time + source.timeout);
  }
}

bool ChunkFetcher::can_start_transfer() const {
  std::uint64_t size = 0;
  for (const auto& [id, transfer] : transfers_)
    size += transfer.chunk ? std::min(transfer.chunk->file_size, kMaxTransferredSize) : 0;
  return transfers_.size() < kMaxTransferCount && size < kMaxTransferredSize;
}

// Only an offer tells where the next chunk begins, so a log has one request without an offer at a time.
void ChunkFetcher::start_transfer(Incarnation log, const Sources& sources, TimePoint now) {
  IndexSet running_indexes;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.log != log) continue;
    if (!transfer.chunk) return;
    running_indexes.insert({transfer.chunk->range.begin, transfer.chunk->range.end});
  }
  struct Choice {
    bool is_silent = false;
    TimePoint silence_start;  // Silent sources are asked in turn.
    std::size_t transfer_count = 0;
    std::uint64_t index = 0;
    std::string name;
    auto operator<=>(const Choice&) const = default;
  };
  std::optional<Choice> best;
  for (const auto& [name, source_indexes] : sources) {
    const Source& source = sources_[name];
    IndexSet indexes = subtract_indexes(source_indexes, running_indexes);
    if (const auto refused = source.refused_indexes.find(log); refused != source.refused_indexes.end())
      indexes = subtract_indexes(std::move(indexes), refused->second);
    if (indexes.empty() || (source.is_silent && count_transfers(name) > 0)) continue;
    const Choice choice{source.is_silent, source.is_silent ? source.progress_time : TimePoint{},
                        count_transfers(name), indexes.front().begin, name};
    best = best ? std::min(*best, choice) : choice;
  }
  if (!best) return;
  if (best->transfer_count == 0) sources_.at(best->name).progress_time = now;
  transfers_[++last_transfer_id_] = {best->name, log, best->index};
  network_.send_transfer_message(best->name,
                                 encode_transfer_message(ChunkRequest{last_transfer_id_, log, best->index}));
}

}  // namespace hst::storage
