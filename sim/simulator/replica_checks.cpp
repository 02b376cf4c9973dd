#include "sim/simulator/replica_checks.h"

#include <ranges>
#include <utility>

#include "sim/simulator/chunk_checks.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// Exceeds a wait without a quorum, the restart that ends it, a seal and a background copy.
constexpr Duration kRepairTimeout = 150s;

// Empty if nothing is left to repair.
std::string describe_missing_repairs(Simulation& simulation) {
  std::string text;
  for (const Host* server : simulation.get_servers()) {
    if (!server->is_running()) continue;
    const ReplicationStatus status = server->get_process().get_log().replicated->get_status();
    const auto current_count = std::ranges::count_if(status.members, [&](const LogMemberStatus& member) {
      return member.state == LogMemberState::kCurrent &&
             (*std::ranges::find(simulation.get_servers(), member.name, &Host::get_name))->is_running();
    });
    const std::size_t replica_count =
        std::min(server->get_config().replication.replica_count, simulation.get_servers().size());
    if (status.can_commit && std::cmp_greater_equal(current_count, replica_count) &&
        status.orphaned_logs.empty() && status.under_replicated_logs.empty()) {
      continue;
    }
    text +=
        fmt::format("; {} has can_commit={}, {} current members, {} orphaned and {} under-replicated logs",
                    server->get_name(), status.can_commit, current_count, status.orphaned_logs.size(),
                    status.under_replicated_logs.size());
  }
  return text;
}

std::vector<LogFileSystem*> select_surviving_disks(Simulation& simulation, std::size_t lost_machine_count) {
  std::vector<std::vector<Host*>> machines = simulation.list_machines();
  for (std::vector<Host*>& servers : machines)
    std::erase_if(servers, [](const Host* server) { return !server->is_running(); });
  std::erase(machines, std::vector<Host*>{});
  for (Host* server : simulation.get_servers()) server->kill_process();
  for (; lost_machine_count > 0; --lost_machine_count) {
    const auto machine =
        machines.begin() + simulation.get_scheduler().get_random().draw_index(machines.size());
    SIM_TRACE(simulation.get_scheduler(), machine->front()->get_machine(),
              "FAULT the disks are not replayed");
    machines.erase(machine);
  }
  std::vector<LogFileSystem*> disks;
  for (Host* server : machines | std::views::join) {
    server->get_storage()->apply_fault(DiskFault::kPowerLoss);
    disks.push_back(&server->get_storage()->get_disk());
  }
  return disks;
}

void verify_records(const ConnectionHistory& history, std::vector<DeliveryRecord> records) {
  std::ranges::sort(records, {}, &DeliveryRecord::begin_offset);
  std::uint64_t end_offset = 0;
  for (const DeliveryRecord& record : records) {
    SIM_REQUIRE(record.begin_offset.get_value() == end_offset,
                "P6: connection {}: the logs continue at {} after offset {}", history.get_index(),
                record.begin_offset.get_value(), end_offset);
    end_offset = record.end_offset.get_value();
    const auto owner = std::ranges::find(history.get_ownerships(), record.epoch, &Ownership::epoch);
    SIM_REQUIRE(owner != history.get_ownerships().end() &&
                    record.begin_offset.get_value() >= owner->begin_offset &&
                    record.end_offset.get_value() <= owner->end_offset,
                "P6: connection {}: the logs have the void record [{}, {}) of epoch {}", history.get_index(),
                record.begin_offset.get_value(), record.end_offset.get_value(), record.epoch.get_value());
  }
  const std::uint64_t committed_offset = history.get_stream(Side::kClient).committed_offset;
  SIM_REQUIRE(end_offset >= committed_offset,
              "P6: connection {}: the logs end at {}, but {} bytes were committed", history.get_index(),
              end_offset, committed_offset);
}

}  // namespace

void wait_for_repair(Simulation& simulation) {
  const TimePoint deadline = simulation.get_time() + kRepairTimeout;
  for (Duration interval = 10ms;; interval = std::min<Duration>(2 * interval, 1s)) {
    const std::string text = describe_missing_repairs(simulation);
    if (text.empty()) return;
    SIM_REQUIRE(simulation.get_time() < deadline, "repair: incomplete after {} s{}",
                to_seconds(kRepairTimeout), text);
    simulation.run_for(interval);
  }
}

void verify_surviving_logs(Simulation& simulation, std::size_t lost_machine_count) {
  std::vector<std::vector<DeliveryRecord>> records(simulation.get_histories().size());
  const std::vector<LogFileSystem*> disks = select_surviving_disks(simulation, lost_machine_count);
  verify_chunks(simulation, disks);
  replay_cluster_logs(disks, [&](const ReplayedRecord& record) {
    const ConnectionHistory& history = *simulation.find_history(record.connection);
    history.verify_log_payload(record);
    records[history.get_index()].push_back(
        {record.connection, record.epoch, record.begin_offset, record.end_offset});
  });
  for (const ConnectionHistory& history : simulation.get_histories())
    verify_records(history, std::move(records[history.get_index()]));
}

}  // namespace hst::sim
