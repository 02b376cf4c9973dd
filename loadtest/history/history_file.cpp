#include "loadtest/history/history_file.h"

#include "loadtest/history/range_columns.h"
#include "loadtest/history/result_file.h"

// The records that exist per connection are arrays of differences, because CBOR stores a small integer in one
// byte, and a field name in many.

namespace hst::venue {

static void to_json(nlohmann::json& row, const Order& order) {
  row = {order.size, order.sequence, order.reply_size, order.reply_count};
}

static void from_json(const nlohmann::json& row, Order& order) {
  order = {row.at(0), row.at(1), row.at(2), row.at(3)};
}

}  // namespace hst::venue

namespace hst::history {

static void to_json(nlohmann::json& row, const Resume& resume) {
  row = {resume.final_offset.get_value(), resume.epoch.get_value()};
}

static void from_json(const nlohmann::json& row, Resume& resume) {
  resume = {StreamOffset{row.at(0).get<std::uint64_t>()}, Epoch{row.at(1).get<std::uint64_t>()}};
}

static void to_json(nlohmann::json& row, const ConnectionHistory& connection) {
  const auto encode_offset = [&](std::optional<StreamOffset> offset) -> nlohmann::json {
    if (!offset) return nullptr;
    return static_cast<std::int64_t>(offset->get_value() - connection.answered_offset.get_value());
  };
  row = {connection.terminal_index,
         connection.id.get_value(),
         connection.is_rejected,
         connection.answered_offset.get_value(),
         connection.answered_count,
         connection.answered_digest,
         connection.unanswered_orders,
         encode_offset(connection.saved_offset),
         encode_offset(connection.sent_offset),
         encode_offset(connection.final_offset),
         connection.resumes};
}

static void from_json(const nlohmann::json& row, ConnectionHistory& connection) {
  const StreamOffset answered_offset{row.at(3).get<std::uint64_t>()};
  const auto decode_offset = [&](std::size_t index) {
    return answered_offset + static_cast<std::uint64_t>(row.at(index).get<std::int64_t>());
  };
  connection = {.terminal_index = row.at(0),
                .id = ConnectionId{row.at(1).get<std::uint64_t>()},
                .is_rejected = row.at(2),
                .answered_offset = answered_offset,
                .answered_count = row.at(4),
                .answered_digest = row.at(5),
                .unanswered_orders = row.at(6),
                .saved_offset = decode_offset(7),
                .sent_offset = decode_offset(8),
                .resumes = row.at(10)};
  if (!row.at(9).is_null()) connection.final_offset = decode_offset(9);
}

static void from_json(const nlohmann::json& row, DeliveredRange& range) {
  const StreamOffset begin_offset{row.at(2).get<std::uint64_t>()};
  range = {.connection = ConnectionId{row.at(0).get<std::uint64_t>()},
           .epoch = Epoch{row.at(1).get<std::uint64_t>()},
           .begin_offset = begin_offset,
           .end_offset = begin_offset + row.at(3).get<std::uint64_t>()};
  if (row.size() == 4) return;
  range.first_sequence = row.at(4);
  range.order_count = row.at(5);
  range.digest = row.at(6);
}

static auto tie_fields(auto& range) {
  return std::tie(range.trader, range.book, range.is_fill, range.first_message_number,
                  range.first_order_number, range.last_order_number, range.first_sequence,
                  range.sequence_step, range.count);
}

static void to_json(nlohmann::json& row, const MessageRange& range) {
  row = tie_fields(range);
  row.push_back(range.account_epoch.get_value());
  row.push_back(range.connection.get_value());
}

static void from_json(const nlohmann::json& row, MessageRange& range) {
  std::size_t index = 0;
  std::apply([&](auto&... fields) { (row.at(index++).get_to(fields), ...); }, tie_fields(range));
  range.account_epoch = Epoch{row.at(index).get<std::uint64_t>()};
  range.connection = ConnectionId{row.at(index + 1).get<std::uint64_t>()};
}

static void to_json(nlohmann::json& row, const LogCopy& copy) {
  row = {copy.node_name, copy.incarnation.get_value(), copy.generation, copy.entry_count, copy.index_digest};
}

static void from_json(const nlohmann::json& row, LogCopy& copy) {
  copy = {row.at(0), Incarnation{row.at(1).get<std::uint64_t>()}, row.at(2), row.at(3), row.at(4)};
  if (row.size() > 5) row.at(5).get_to(copy.ranges);  // In a file without "ranges".
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violations::Entry, count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violations, entries)

static void to_json(nlohmann::json& document, const History& history) {
  document["connections"] = history.connections;
  document["log_copies"] = history.log_copies;
  document["ranges"] = encode_ranges(history.log_copies);
  for (const LogCopy& copy : history.log_copies) document["messages"].push_back(copy.messages);
  document["violations"] = history.violations;
}

static void from_json(const nlohmann::json& document, History& history) {
  history = {document.at("connections"), document.at("log_copies"), document.at("violations")};
  if (document.contains("ranges")) decode_ranges(document["ranges"], history.log_copies);
  for (std::size_t index = 0; document.contains("messages") && index < history.log_copies.size(); ++index)
    document["messages"].at(index).get_to(history.log_copies[index].messages);
}

void write_history(const std::filesystem::path& path, const History& history) {
  write_result_file(path, history);
}

History read_history(const std::filesystem::path& path) { return read_result_file<History>(path); }

}  // namespace hst::history
