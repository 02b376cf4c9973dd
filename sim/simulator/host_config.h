#pragma once

#include "hst/delivery_log.h"
#include "hst/endpoint_config.h"
#include "hst/replicated_log.h"
#include "sim/simulator/core_pool.h"
#include "sim/simulator/program.h"
#include "sim/simulator/scheduler.h"

namespace hst::sim {

enum class StoreKind : std::uint8_t { kNone, kLocal, kReplicated };

// The virtual CPU time of a process. Its output and its next step wait for it.
struct CpuCosts {
  Duration step{};
  // Of each arriving datagram, ahead of the socket, as in an interrupt or a tunnel. It preempts the process.
  Duration arrival{};
  Duration read{};      // Of one datagram from the socket.
  Duration datagram{};  // If the Endpoint handles it.
  Duration transmit{};
  Duration handshake{};      // A server's.
  Duration connect{};        // The handshake of a client, such as a server that opens a peer link.
  Duration kilobyte{};       // Of datagrams, in either direction.
  Duration disk_task{};      // Each background task of the log.
  Duration order{};          // In the venue's application.
  Duration max_core_wait{};  // After each sleep and each 3 ms of work. Drawn uniformly.
};

// Each delay is drawn uniformly from zero to its maximum.
struct HostConfig {
  // The host supplies the credentials, the delivery store, the random source and the callbacks.
  EndpointConfig endpoint;
  StoreKind store = StoreKind::kNone;
  std::string machine;  // Servers with the same one share a failure domain. By default each has its own.
  ProgramFactory program_factory;  // By default the model Application.
  bool uses_tls = false;
  bool queues_datagrams = true;            // Like UdpDriver. Otherwise the driver calls handle_datagram().
  bool has_torn_writes = false;            // A power loss keeps some unsynced sectors, instead of none.
  Duration max_wakeup_delay{};             // Datagrams that arrive meanwhile are handled as one batch.
  Duration min_sync_delay{};               // Added to each delay of the next line.
  Duration max_sync_delay = 200us;         // Of each background task of the log, such as a commit.
  Duration max_acknowledge_delay = 200us;  // From consume() to a deferred acknowledge().
  Duration max_offer_delay{};              // From HandoffOffered to its answer.
  Duration max_freeze_delay{};             // From FreezeRequested to freeze(), if everything is acknowledged.
  Duration max_resume_delay{};             // From FinalOffsetResolved to resume().
  double refusal_probability = 0;
  double state_refusal_probability = 0;
  std::size_t max_state_size = 64;
  // Of a sequence of random calls after each event.
  double random_call_probability = 0;
  CpuCosts cpu_costs;
  CorePool* core_pool = nullptr;      // If set, each step needs one of its cores. It must outlive the host.
  std::size_t socket_capacity = 512;  // In datagrams.
  bool has_link_socket = false;       // As in SocketConfig.
  std::size_t block_size = 512;       // Of its disk.
  DeliveryLogConfig log{.segment_size = 16 << 10};
  // The host supplies the names, the nodes, the storage settings and the callback.
  ReplicatedLogConfig replication{.repair_delay = 10s};
};

}  // namespace hst::sim
