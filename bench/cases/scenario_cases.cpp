// Cases without a peer: `hst run` measures them and checks the history.
#include "bench/cases/scenario_report.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kHandoffDurationScenario = R"(duration = "{duration}"
admission_count = 2
gateway_count = 4
server_link.rtt = "0.3ms"
events = [
  {{ at = "0s", action = "set_link", link.loss = 0.3 }},
  {{ at = "0s", action = "set_link", class = "bench", link.loss = 0.3 }},
  {{ at = "1s", action = "move", class = "bench", rate = {move_rate}, duration = "{move_duration}" }},
]
[[terminals]]
name = "bench"
count = {count}
order_rate = {count}
zipf_exponent = 1.0
link.rtt = "{rtt}"
)";

constexpr std::string_view kDrainScenario = R"(duration = "{duration}"
admission_count = 4
gateway_count = {gateway_count}
server_link.rtt = "0.3ms"
events = [
  {{ at = "0s", action = "set_link", link.loss = 0.3 }},
  {{ at = "0s", action = "set_link", class = "bench", link.loss = 0.3 }},
  {{ at = "1s", action = "drain", nodes = "gateway-[0-{last_source}]" }},
]
[[terminals]]
name = "bench"
count = {count}
order_rate = {order_rate}
link.rtt = ["0.2ms", "30ms"]
)";

constexpr std::string_view kWireOverheadScenario = R"(duration = "{duration}"
admission_count = 1
gateway_count = 1
[[terminals]]
name = "bench"
count = 1
order_rate = 2000
link.rtt = "30ms"
)";

constexpr std::string_view kSlowDiskScenario = R"(duration = "{duration}"
admission_count = 1
gateway_count = 3
server_link.rtt = "0.3ms"
events = [{events}]
[[terminals]]
name = "bench"
count = {count}
order_rate = {order_rate}
zipf_exponent = 1.0
link.rtt = "30ms"
)";

}  // namespace

Measurement measure_slow_disk(bool has_fault, const RunOptions& options) {
  const auto run_scenario = [&](Duration duration, std::string events) {
    if (has_fault) {
      events += fmt::format(
          R"({{ at = "0s", action = "slow_disk", nodes = "gateway-0", sync_delay = "1s", duration = "{}" }})",
          format_duration(duration));
    }
    return ScenarioReport(fmt::format(kSlowDiskScenario, fmt::arg("duration", format_duration(duration)),
                                      fmt::arg("events", events), fmt::arg("count", options.connection_count),
                                      fmt::arg("order_rate", 5 * options.connection_count)),
                          options);
  };
  const ScenarioReport steady = run_scenario(options.duration, "");
  const ScenarioReport drain =
      run_scenario(2s + options.duration / 2, R"({ at = "2s", action = "drain", nodes = "gateway-0" }, )");
  return {{{"p99_excess_latency", steady.get_number("/background_latency_ms/p99"), "ms"},
           {"max_excess_latency", steady.get_number("/background_latency_ms/max"), "ms"},
           {"drain_duration", drain.get_number("/drains/max_duration_s"), "s"},
           {"drain_handoff_duration", drain.get_number("/handoffs/duration_ms/p99"), "ms"}},
          steady.has_passed() && drain.has_passed() &&
              steady.get_number("/generator_lag_ms/p99") <= kMaxGeneratorLagMs};
}

Measurement measure_handoff_duration(const RunOptions& options) {
  Measurement measurement;
  for (const std::string rtt : {"30ms", "230ms"}) {
    const ScenarioReport report(
        fmt::format(kHandoffDurationScenario, fmt::arg("duration", format_duration(options.duration + 3s)),
                    fmt::arg("move_rate", options.connection_count / 3.0),
                    fmt::arg("move_duration", format_duration(options.duration)),
                    fmt::arg("count", options.connection_count), fmt::arg("rtt", rtt)),
        options);
    measurement.metrics.push_back(
        {"p99_duration_at_" + rtt, report.get_number("/handoffs/duration_ms/p99") / 1000, "s"});
    measurement.metrics.push_back(
        {"sample_count_at_" + rtt, report.get_number("/handoffs/duration_ms/count"), "handoffs"});
    measurement.is_valid &= report.has_passed();
  }
  return measurement;
}

Measurement measure_drain(const RunOptions& options) {
  constexpr std::uint32_t kConnectionsPerGateway = 667;
  const std::uint32_t source_count =
      (options.connection_count + kConnectionsPerGateway - 1) / kConnectionsPerGateway;
  const std::uint32_t gateway_count = 2 * source_count;
  // The extra 2% covers the variance of the placement.
  const auto terminal_count =
      static_cast<std::uint32_t>(1.02 * options.connection_count * gateway_count / source_count);
  const ScenarioReport report(
      fmt::format(kDrainScenario, fmt::arg("duration", format_duration(options.duration + 1s)),
                  fmt::arg("gateway_count", gateway_count), fmt::arg("last_source", source_count - 1),
                  fmt::arg("count", terminal_count), fmt::arg("order_rate", options.connection_count / 2)),
      options);
  return {{{"drain_duration", report.get_number("/drains/max_duration_s"), "s"},
           {"connection_count", report.get_number("/drains/connection_count"), "connections"},
           {"p99_handoff_duration", report.get_number("/handoffs/duration_ms/p99") / 1000, "s"},
           {"p99_generator_lag", report.get_number("/generator_lag_ms/p99"), "ms"}},
          report.has_passed()};
}

Measurement measure_wire_overhead(const RunOptions& options) {
  const ScenarioReport report(
      fmt::format(kWireOverheadScenario, fmt::arg("duration", format_duration(options.duration))), options);
  const double datagram_count = report.get_number("/wire/datagrams");
  const double overhead_bytes = report.get_number("/wire/bytes") - report.get_number("/wire/payload_bytes");
  return {{{"overhead_per_datagram", overhead_bytes / datagram_count, "bytes"},
           {"datagrams_per_order", datagram_count / report.get_number("/orders/sent"), "datagrams"}},
          report.has_passed()};
}

}  // namespace hst::bench
