#include "runtime/debug_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "support/files.h"
#include "support/line_writer.h"
#include "support/logging.h"

namespace hst::runtime {
namespace {

std::shared_ptr<LineWriter> open_for_append(const std::filesystem::path& path, unsigned mode) {
  return std::make_shared<LineWriter>(open_descriptor(path, O_WRONLY | O_CREAT | O_APPEND, mode));
}

void append_line(LineWriter& file, std::string_view line) {
  if (!file.write_line(line))
    log_warning("the trace or key log file lost lines: its disk is full or too slow");
}

std::int64_t read_unix_nanoseconds() {
  return Duration{std::chrono::system_clock::now().time_since_epoch()}.count();
}

}  // namespace

std::function<void(const TraceRecord&)> open_trace_file(const std::filesystem::path& path,
                                                        const std::string& node_name) {
  const auto file = open_for_append(path, kPublicFileMode);
  const nlohmann::ordered_json first_line{
      {"unix_ns", read_unix_nanoseconds()}, {"node", node_name}, {"machine", "node"}, {"to", "started"}};
  append_line(*file, first_line.dump());
  return [file, quoted_name = nlohmann::json(node_name).dump()](const TraceRecord& record) {
    // The time is first and, unlike record.time, unique, so that sort(1) merges files in order.
    // The record's texts are identifiers, which need no escaping.
    append_line(*file, fmt::format(R"({{"unix_ns":{},"node":{},"connection":"{:016x}","epoch":{},)"
                                   R"("machine":"{}","from":"{}","to":"{}","trigger":"{}"}})",
                                   read_unix_nanoseconds(), quoted_name, record.connection.get_value(),
                                   record.epoch.get_value(), record.machine, record.from_state,
                                   record.to_state, record.trigger));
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

}  // namespace hst::runtime
