#include "journal.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <fstream>
#include <utility>

namespace exchange {
namespace {

int open_file(const std::string& path, int flags) {
  return check_call(::open(path.c_str(), flags | O_CLOEXEC, 0600), "cannot open " + path);
}

EngineInput parse_input_line(std::string_view line) {
  const std::string_view kind = take_field(line, '\t');
  if (kind != "order" && kind != "disconnect")
    throw std::runtime_error("expected an order, a disconnect or a cursor");
  const std::string account{take_field(line, '\t')};
  const hst::ConnectionId connection{std::stoull(std::string{take_field(line, '\t')}, nullptr, 16)};
  if (kind == "disconnect") return Disconnect{account, connection};
  const std::optional<Order> order = parse_order(line);
  if (!order) throw std::runtime_error("the order is invalid");
  return AcceptedOrder{account, connection, *order};
}

std::string format_input_line(const AcceptedOrder& input) {
  return fmt::format("order\t{}\t{:016x}\t{}", input.account, input.connection.get_value(),
                     format_order(input.order));
}

std::string format_input_line(const Disconnect& input) {
  return fmt::format("disconnect\t{}\t{:016x}\n", input.account, input.connection.get_value());
}

}  // namespace

Journal::Journal(const std::filesystem::path& path,
                 const std::function<void(const EngineInput&)>& replay_input)
    : path_(path), file_(open_file(path_, O_RDWR | O_CREAT | O_APPEND)) {
  check_call(::flock(file_.get(), LOCK_EX | LOCK_NB), "another engine is using " + path_);
  check_call(::ftruncate(file_.get(), replay_file(replay_input)), "cannot truncate " + path_);
  // The previous process may have written its last batch without syncing it.
  check_call(::fdatasync(file_.get()), "cannot sync " + path_);
  const Descriptor directory(open_file(absolute(path).parent_path(), O_RDONLY));
  check_call(::fsync(directory.get()), "cannot sync the directory of " + path_);
}

off_t Journal::replay_file(const std::function<void(const EngineInput&)>& replay_input) {
  std::ifstream file(path_);
  std::vector<EngineInput> batch;
  off_t committed_size = 0;
  std::string line;
  for (std::size_t line_number = 1; std::getline(file, line) && !file.eof(); ++line_number) {
    try {
      if (std::string_view fields = line; take_field(fields, '\t') == "cursor") {
        recovered_cursor_ = hst::parse_feed_cursor(fields);
        committed_size = file.tellg();
        for (const EngineInput& input : std::exchange(batch, {})) replay_input(input);
      } else {
        batch.push_back(parse_input_line(line));
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("{}:{}: invalid line: {}", path_, line_number, error.what()));
    }
  }
  if (!file.eof()) throw std::runtime_error("cannot read " + path_);
  return committed_size;
}

void Journal::commit_inputs(const std::vector<EngineInput>& inputs, const hst::FeedCursor& cursor) {
  std::string lines;
  for (const EngineInput& input : inputs)
    lines += std::visit([](const auto& alternative) { return format_input_line(alternative); }, input);
  lines += fmt::format("cursor\t{}\n", hst::format_feed_cursor(cursor));
  for (std::string_view unwritten = lines; !unwritten.empty();)
    unwritten.remove_prefix(
        check_call(::write(file_.get(), unwritten.data(), unwritten.size()), "cannot write " + path_));
  check_call(::fdatasync(file_.get()), "cannot sync " + path_);
}

}  // namespace exchange
