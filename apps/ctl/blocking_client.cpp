#include "apps/ctl/blocking_client.h"

#include "support/errors.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst {

void BlockingClient::require_directory() {
  if (const std::string problem = controller_.read_directory(); !problem.empty())
    throw Error(ErrorKind::kSystem, problem);
}

void BlockingClient::try_read_directory() {
  if (const std::string problem = controller_.read_directory(); !problem.empty())
    log_warning("using the cluster file's nodes, without checking for revoked ones", {{"reason", problem}});
}

DirectoryResult BlockingClient::run_command(
    const std::function<void(const DirectoryCallback&)>& start_command) {
  std::optional<DirectoryResult> final_result;
  start_command([&](const DirectoryResult& result) { final_result = result; });
  while (!final_result) loop_.run_once(kNever);
  if (!final_result->error.empty()) throw Error(ErrorKind::kSystem, final_result->error);
  return *std::move(final_result);
}

DirectoryResult BlockingClient::update_directory(const DirectoryChange& change) {
  return run_command(
      [&](const DirectoryCallback& callback) { controller_.update_directory(change, callback); });
}

OperationResult BlockingClient::run_operation(const std::function<void(const Callback&)>& start_operation) {
  std::optional<OperationResult> final_result;
  start_operation([&](const OperationResult& result) { final_result = result; });
  while (!final_result) loop_.run_once(kNever);
  return *std::move(final_result);
}

OperationResult BlockingClient::query_nodes(const NodeNames& nodes, const ControlRequest::Body& request) {
  return run_operation([&](const Callback& callback) { controller_.send_request(nodes, request, callback); });
}

OperationResult BlockingClient::query_statuses() {
  return run_operation([this](const Callback& callback) { controller_.query_statuses(callback); });
}

void BlockingClient::wait_until_solved(Duration timeout, const std::function<std::string()>& find_problem) {
  const TimePoint deadline = read_clock() + timeout;
  for (std::string problem; !(problem = find_problem()).empty();) {
    if (read_clock() >= deadline)
      throw Error(ErrorKind::kSystem,
                  fmt::format("{} after the timeout of {}", problem, format_duration(timeout)));
    for (const TimePoint time = read_clock() + kControlProgressInterval; read_clock() < time;)
      loop_.run_once(time);
  }
}

}  // namespace hst
