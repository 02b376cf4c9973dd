// The contents of a scenario file. docs/reference/scenarios.md describes each key.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "hst/address.h"
#include "loadtest/scenario/event.h"
#include "loadtest/scenario/link.h"

namespace hst::scenario {

struct TerminalClass {
  std::string name;
  std::uint32_t count = 0;
  std::uint32_t first_terminal_index = 0;  // Terminals are numbered across all classes.
  double order_rate = 0;                   // Class total per second.
  double zipf_exponent = 0;                // 0 gives equal rates.
  std::optional<double> rate_cap;          // Orders per second of one connection.
  std::uint32_t batch_size = 1;
  Range<std::uint32_t> request_size{48, 274};
  Range<std::uint32_t> reply_size{65, 226};
  double report_rate = 0;  // Class total per second.
  Range<std::uint32_t> report_size{65, 226};
  double split_write_fraction = 0;
  std::optional<Range<Duration>> connect_at;  // Empty: log on before the start time.
  std::uint32_t pipelined_order_count = 0;
  double invalid_token_fraction = 0;
  bool reconnect = true;
  std::optional<Duration> failover_timeout;  // If set, a terminal resumes after it has lost its owner.
  bool uses_edge = false;
  Link link;
};

// Inclusive bounds on a report field. A Boolean field counts as 0 or 1.
struct Expectation {
  std::string field;  // For example "handoffs.duration_ms.p99".
  std::optional<double> min;
  std::optional<double> max;
};

struct Scenario {
  std::uint64_t seed = 1;
  Duration duration{};
  std::uint32_t admission_count = 1;
  std::uint32_t gateway_count = 2;
  std::uint32_t controller_count = 1;  // Several run an etcd.
  std::uint32_t edge_count = 0;
  std::uint32_t book_count = 0;
  std::uint32_t book_node_count = 0;  // The first gateways, which have the books in turn and no terminals.
  Link server_link;
  bool is_traced = false;
  std::string node_settings;         // The body of the [node] table as TOML text, for the cluster file.
  std::string application_settings;  // Likewise the [application] table, with its header.
  std::filesystem::path program;     // The server program of the nodes. Empty selects `hst scenario-node`.
  std::vector<TerminalClass> classes;
  std::vector<Event> events;  // Sorted by time; simultaneous events keep their order in the file.
  std::vector<Expectation> expectations;

  std::uint32_t get_node_count() const { return admission_count + gateway_count; }
  // The controllers, and then the edges. Where services and nodes share indexes, the services come last.
  std::uint32_t get_service_count() const { return controller_count + edge_count; }
  std::string get_service_name(std::size_t service) const;
  NodeIndex get_edge_node_index(std::size_t edge) const {
    return static_cast<NodeIndex>(get_node_count() + controller_count + edge);
  }
  bool has_controller_cut() const;
  bool is_gateway(NodeIndex node) const { return node >= admission_count; }
  // "admission-0", "gateway-7", or that of a service.
  std::string get_node_name(NodeIndex node) const;
  std::vector<std::string> get_node_names(const NodeSet& nodes) const;
  std::uint32_t get_terminal_count() const;
  bool has_clone() const;
  ClassIndex get_class_index(std::uint32_t terminal_index) const;
  // The class's account prefix followed by the index within the class: "algorithmic.17".
  std::string get_account_name(std::uint32_t terminal_index) const;
  // "algorithmic.". No class's prefix is a prefix of another's.
  std::string get_account_prefix(ClassIndex class_index) const;
};

// Where the clone of the node with `listen_address` listens. The proxy relays to it during a Clone event.
SocketAddress get_clone_address(const SocketAddress& listen_address);

// The inverse of Scenario::get_account_prefix().
std::string get_class_name(const std::string& account);

// A link's values from `begin` until the next period's `begin`.
struct LinkPeriod {
  Duration begin;
  Link link;
};

// The link of a class, or the server link, with every set_link event applied and restored. The first period
// begins at Duration::min(), so it covers the setup logons.
std::vector<LinkPeriod> get_link_periods(const Scenario& scenario, std::optional<ClassIndex> class_index);
const Link& find_link(const std::vector<LinkPeriod>& periods, Duration time);

using ReportFieldLister = std::function<std::vector<std::string>(const Scenario&)>;

std::string read_scenario_text(const std::filesystem::path& path);
// Throws Error(kInvalidArgument) with a message that names the file, line and key. If `list_report_fields` is
// set, each expectation must name one of the fields that it returns.
Scenario load_scenario(const std::filesystem::path& path, const ReportFieldLister& list_report_fields = {});
// Like load_scenario(), with `text` as the content of the file.
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path,
                        const ReportFieldLister& list_report_fields = {});

}  // namespace hst::scenario
