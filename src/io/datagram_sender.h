#pragma once

#include "io/datagram_batch.h"

namespace hst::io {

// Sends batches with sendmmsg and segmentation offload, and keeps what a full socket buffer rejects.
class DatagramSender {
 public:
  DatagramSender(bool is_offload_enabled, std::function<void(std::string_view)> warning_callback)
      : is_offload_enabled_(is_offload_enabled), warning_callback_(std::move(warning_callback)) {}

  // Datagrams to the family of `address` then use `descriptor`. Those that its buffer rejects are dropped.
  void set_alternate_socket(int descriptor, const SocketAddress& address) {
    alternate_socket_ = AlternateSocket{descriptor, address.is_ipv4()};
  }
  void set_source_address(const SocketAddress& peer, const IpAddress& source) {
    sources_.set_source(peer, source);
  }

  // Requires !is_blocked(), which limits the backlog to one SendBatch.
  void send_datagrams(int descriptor, DatagramSequence datagrams);
  void send_backlog(int descriptor);
  bool is_blocked() const { return !backlog_.transmits.empty(); }
  // The number of datagrams that were dropped because of an error.
  std::uint64_t get_error_count() const { return error_count_; }

 private:
  struct Backlog {
    std::vector<Transmit> transmits;
    Bytes payloads;
  };

  struct AlternateSocket {
    int descriptor;
    bool is_ipv4;
  };

  bool uses_alternate_socket(const DatagramSequence& datagrams) const;
  int send_messages(int descriptor, DatagramSequence& datagrams, bool is_offload_enabled) const;
  void drop_datagram(const Transmit& transmit, int error);
  void disable_offload(int error);

  bool is_offload_enabled_;
  bool has_reported_error_ = false;
  std::function<void(std::string_view)> warning_callback_;
  std::uint64_t error_count_ = 0;
  Backlog backlog_;
  SourceAddressTable sources_;
  std::optional<AlternateSocket> alternate_socket_;
};

}  // namespace hst::io
