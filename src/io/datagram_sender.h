#pragma once

#include "io/datagram_batch.h"

namespace hst::io {

// Sends batches with sendmmsg and segmentation offload, and keeps what a full socket buffer rejects.
class DatagramSender {
 public:
  DatagramSender(bool is_offload_enabled, std::function<void(std::string_view)> warning_callback)
      : is_offload_enabled_(is_offload_enabled), warning_callback_(std::move(warning_callback)) {}

  SourceAddressTable& get_source_addresses() { return sources_; }

  // Appends to the backlog if there is one. Both together must fit into one SendBatch.
  void send_datagrams(int descriptor, DatagramSequence datagrams);
  void send_backlog(int descriptor);
  void drop_backlog();
  bool is_blocked() const { return !backlog_.transmits.empty(); }
  // The number of datagrams that were dropped because of an error.
  std::uint64_t get_error_count() const { return error_count_; }

 private:
  struct Backlog {
    std::vector<Transmit> transmits;
    Bytes payloads;
  };

  int send_messages(int descriptor, DatagramSequence& datagrams, bool is_offload_enabled) const;
  void drop_datagram(const Transmit& transmit, int error);
  void disable_offload(int error);

  bool is_offload_enabled_;
  bool has_reported_error_ = false;
  std::function<void(std::string_view)> warning_callback_;
  std::uint64_t error_count_ = 0;
  Backlog backlog_;
  SourceAddressTable sources_;
};

}  // namespace hst::io
