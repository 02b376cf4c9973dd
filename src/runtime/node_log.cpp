#include "runtime/node_log.h"

#include "support/logging.h"
#include "support/units.h"

namespace hst::runtime {
namespace {

// A drain starts at this much free space: a number of log segments, or a fraction of a small disk.
constexpr std::uint64_t kReservedSegmentCount = 4;
constexpr std::uint64_t kReservedCapacityPercent = 5;

}  // namespace

NodeLog::NodeLog(const NodeSettings& settings, const ClusterNode& node,
                 const std::filesystem::path& archive_directory,
                 const std::vector<Runtime::FileSystemWrapper>& wrappers)
    : file_system_(make_posix_file_system(node.log_directory, archive_directory)) {
  for (const Runtime::FileSystemWrapper& wrapper : wrappers) file_system_ = wrapper(std::move(file_system_));
  const DeliveryLogConfig config{.segment_size = settings.log_segment_size,
                                 .retention_size = settings.log_retention_size,
                                 .retention_age = settings.log_retention,
                                 .commit_interval = settings.log_commit_interval};
  log_ = std::make_unique<DeliveryLog>(*file_system_, config);
  for (const std::string& warning : log_->get_recovery_warnings())
    log_warning("log recovery", {{"detail", warning}});
  std::error_code error;  // The capacity is then the largest value.
  reserved_size_ = std::min(kReservedSegmentCount * settings.log_segment_size,
                            space(node.log_directory, error).capacity / 100 * kReservedCapacityPercent);
}

void NodeLog::configure_server(ServerConfig& config) {
  config.endpoint.delivery_store = log_.get();
  config.log_source = &log_->get_source();
}

LogStatistics NodeLog::poll_statistics() {
  for (const Duration duration : log_->take_sync_durations()) sync_duration_.add_sample(duration);
  return log_->get_statistics();
}

void NodeLog::collect_metrics(MetricWriter& writer) {
  const LogStatistics statistics = poll_statistics();
  writer.write_histogram("hst_log_sync_duration_seconds", "Time of one group commit.", sync_duration_);
  writer.write_value("hst_log_current_sync_seconds", "How long the running commit has taken so far.",
                     to_seconds(statistics.current_sync_duration));
  writer.write_value("hst_log_size_bytes", "Size of the retained delivery log.", statistics.retained_size);
}

void NodeLog::close_log() { log_->close(); }

}  // namespace hst::runtime
