#pragma once

#include "log_repair/chunk_transfer.h"
#include "log_repair/held_spans.h"
#include "storage/chunks/chunk_store.h"

namespace hst::storage {

// Fetches chunks from the other holders in turn, several at a time, and has the store verify and install
// them.
class ChunkFetcher {
 public:
  // The entries of one log to fetch, by the name of each node that may have them.
  using Sources = std::map<std::string, IndexSet>;

  // The transfers' IDs follow `random_id`, so that no answer to an earlier process matches one.
  ChunkFetcher(ChunkStore& store, TransferNetwork& network, std::uint64_t random_id)
      : store_(store), network_(network), last_transfer_id_(random_id >> 3) {}

  // Replaces what is to be fetched of `log`. Running transfers continue.
  void set_sources(Incarnation log, Sources sources);
  void handle_message(const std::string& node_name, const ChunkOffer& offer, TimePoint now);
  void handle_message(const std::string& node_name, const ChunkRefusal& refusal, TimePoint now);
  void handle_message(const std::string& node_name, const ChunkPart& part, TimePoint now);
  // Call set_sources() before the next advance_time().
  void handle_chunk_event(const ChunkEvent& event, TimePoint now);
  // Earlier messages to and from that node may be lost.
  void handle_reconnection(const std::string& node_name);
  // It is cheap while nothing is due.
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  static constexpr Duration kMinTimeout = std::chrono::seconds{2};
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds{100};

  struct Source {
    Duration timeout = kMinTimeout;  // Doubles when it expires, for a slow link.
    bool is_silent = false;          // It is asked only for entries that no other node offers.
    TimePoint progress_time;
    std::map<Incarnation, IndexSet> refused_indexes;  // Until `retry_time`.
    TimePoint retry_time = kNever;
    Duration retry_delay = kMinRetryDelay;
  };
  struct Transfer {
    std::string source_name;
    Incarnation log;
    std::uint64_t index = 0;
    std::optional<ChunkInfo> chunk;  // From the offer.
    Bytes file;
    bool is_installing = false;
  };
  using TransferIterator = std::map<std::uint64_t, Transfer>::iterator;

  // Records the progress of a running transfer, and returns transfers_.end() for any other.
  TransferIterator find_transfer(const std::string& node_name, std::uint64_t id, TimePoint now);
  void refuse_indexes(const Transfer& transfer, std::uint64_t end_index, TimePoint now);
  void cancel_transfers(const std::string& node_name);
  std::size_t count_transfers(const std::string& node_name) const;
  bool can_start_transfer() const;
  void start_transfer(Incarnation log, const Sources& sources, TimePoint now);

  ChunkStore& store_;
  TransferNetwork& network_;
  std::map<Incarnation, Sources> logs_;
  std::map<std::string, Source> sources_;
  std::map<std::uint64_t, Transfer> transfers_;
  std::uint64_t last_transfer_id_;
  TimePoint deadline_ = kNever;
};

}  // namespace hst::storage
