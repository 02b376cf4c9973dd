#include "apps/node/debug_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "apps/node/timer.h"
#include "support/files.h"
#include "support/logging.h"

namespace hst::node {
namespace {

std::shared_ptr<OwnedDescriptor> open_for_append(const std::filesystem::path& path, unsigned mode) {
  return std::make_shared<OwnedDescriptor>(open_descriptor(path, O_WRONLY | O_CREAT | O_APPEND, mode));
}

void append_line(const OwnedDescriptor& file, std::string line) {
  line += '\n';
  if (write(file.get(), line.data(), line.size()) < 0) {
    log_warning("cannot write the trace or key log file", {{"reason", std::strerror(errno)}});
  }
}

}  // namespace

std::function<void(const TraceRecord&)> open_trace_file(const std::filesystem::path& path,
                                                        const std::string& node_name) {
  const auto file = open_for_append(path, kPublicFileMode);
  const nlohmann::ordered_json first_line{{"unix_ns", to_unix_nanoseconds(read_clock())},
                                          {"node", node_name},
                                          {"machine", "node"},
                                          {"to", "started"}};
  append_line(*file, first_line.dump());
  return [file, node_name](const TraceRecord& record) {
    // The time is first and, unlike record.time, unique, so that sort(1) merges files in order.
    const nlohmann::ordered_json line{{"unix_ns", to_unix_nanoseconds(read_clock())},
                                      {"node", node_name},
                                      {"connection", fmt::format("{:016x}", record.connection.get_value())},
                                      {"epoch", record.epoch.get_value()},
                                      {"machine", record.machine},
                                      {"from", record.from_state},
                                      {"to", record.to_state},
                                      {"trigger", record.trigger}};
    append_line(*file, line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  };
}

std::function<void(const KeyLogRecord&)> open_key_log_file(const std::filesystem::path& path) {
  log_warning("the key log is enabled: whoever reads it can decrypt and forge traffic",
              {{"path", path.string()}});
  const auto file = open_for_append(path, kSecretFileMode);
  // open(2) does not apply the mode to an existing file.
  if (is_regular_file(path)) permissions(path, std::filesystem::perms{kSecretFileMode});
  return [file](const KeyLogRecord& record) {
    append_line(*file, fmt::format("HST_EPOCH_SECRET {:016x} {} {:08x} {:08x} {:02x}",
                                   record.connection.get_value(), record.epoch.get_value(),
                                   record.client_route, record.server_route, fmt::join(record.secret, "")));
  };
}

}  // namespace hst::node
