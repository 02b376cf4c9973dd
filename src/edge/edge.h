// An edge without I/O: the sessions of its terminals, on one Client.
#pragma once

#include <map>

#include "edge/resume_token.h"
#include "edge/token_verifier.h"

namespace hst::edge {

class Session;

struct EdgeConfig {
  std::vector<ServerAddress> admission_nodes;
  Duration failover_timeout = std::chrono::seconds{1};
  std::uint32_t window_size = 1 << 20;  // The unsaved bytes of one terminal.
  // Of all terminals: the bytes that their connections have not accepted, as during a failover.
  std::size_t max_queued_bytes = std::size_t{256} << 20;
  std::function<void(MutableByteView)> random_source = fill_random;
  std::function<void(const SocketAddress& client_address, const Closed&)> failed_logon_callback;
};

struct EdgeStatistics {
  std::uint64_t logon_count = 0;
  std::uint64_t token_resume_count = 0;
  std::uint64_t automatic_resume_count = 0;
  std::uint64_t lost_terminal_count = 0;
  std::uint64_t terminal_byte_count = 0;
  std::uint64_t gateway_byte_count = 0;
  std::size_t queued_size = 0;
  std::map<std::string_view, std::uint64_t> go_aways_by_code;
  std::map<std::string_view, std::uint64_t> closes_by_code;
};

// The Endpoint's buffers for one window in each direction.
EndpointConfig apply_window_size(EndpointConfig endpoint, const EdgeConfig& config);

// Holds what the sessions share, and applies their timeouts. It must outlive them.
class Edge {
 public:
  Edge(Client& client, EdgeConfig config, std::vector<Secret> token_keys, std::function<TimePoint()> clock);

  // Call it after the Client's, and no later than at get_next_deadline().
  void advance_time();
  TimePoint get_next_deadline() const {
    return sessions_.empty() && verifier_.is_idle() ? kNever : next_slice_time_;
  }
  // Sends every terminal to another edge, at a rate that those can accept.
  void start_drain() { is_draining_ = true; }
  bool is_draining() const { return is_draining_; }
  // Whether a session has recently waited for the cluster in vain, and no answer has arrived since.
  bool is_isolated() const { return get_time() < isolation_end_time_; }
  // Whether the admission nodes have recently refused its certificate.
  bool is_refused() const { return get_time() < refusal_end_time_; }
  // Ignores an empty list. Until the first other one, as while no name resolves, a logon fails at once.
  void set_admission_nodes(std::vector<ServerAddress> nodes) {
    if (!nodes.empty()) config_.admission_nodes = std::move(nodes);
  }
  std::size_t get_session_count() const { return sessions_.size(); }
  EdgeStatistics& get_statistics() { return statistics_; }
  TokenSealer& get_sealer() { return sealer_; }

  // --- For sessions ---

  TimePoint get_time() const { return clock_(); }
  const EdgeConfig& get_config() const { return config_; }
  Client& get_client() { return client_; }
  TokenVerifier& get_verifier() { return verifier_; }
  LogonOptions make_logon_options(std::string_view token, const EdgeLogon& logon) const;
  // Call it when a logon or a verification has failed at every admission node.
  void report_failed_logon(const SocketAddress& client_address, const Closed& closed);
  // The members would have fenced a silent owner by then, if this edge reached them.
  Duration get_unreachable_timeout() const { return 2 * config_.failover_timeout; }
  // Whether any session has had an answer from the cluster within half of the failover_timeout.
  bool has_recent_answer() const { return get_time() - last_answer_time_ < config_.failover_timeout / 2; }
  // Whether no session has had an answer for the failover_timeout, although one has waited since
  // `start_time`. The members of a silent owner's group are asked after half of it.
  bool detect_isolation(TimePoint start_time);

 private:
  friend class Session;

  void add_session(Session& session);
  void remove_session(Session& session);

  Client& client_;
  EdgeConfig config_;
  TokenSealer sealer_;
  std::function<TimePoint()> clock_;
  EdgeStatistics statistics_;
  TokenVerifier verifier_{*this};
  std::vector<Session*> sessions_;
  std::size_t next_session_index_ = 0;
  std::size_t next_slice_index_ = 0;
  TimePoint next_slice_time_;
  std::uint64_t answer_count_ = 0;
  TimePoint last_answer_time_;
  TimePoint isolation_end_time_;
  TimePoint refusal_end_time_;
  bool is_draining_ = false;
};

}  // namespace hst::edge
