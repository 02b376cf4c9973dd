#include "loadtest/history/range_columns.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace hst::history {
namespace {

enum Column : std::uint8_t {
  kConnectionIndex,
  kEpoch,
  kBeginOffset,
  kSize,
  kFirstSequence,
  kOrderCount,
  kDigest,
  kColumnCount
};

// The differences wrap around, so every range has an exact encoding.
using RangeRow = std::array<std::uint64_t, kColumnCount>;

// The row of a range that continues `previous`, but is empty.
RangeRow predict_row(const RangeRow& previous, std::uint64_t connection_index) {
  return {connection_index, previous[kEpoch], previous[kBeginOffset] + previous[kSize], 0,
          previous[kFirstSequence] + previous[kOrderCount]};
}

}  // namespace

nlohmann::json encode_ranges(const std::vector<LogCopy>& copies) {
  std::vector<std::uint64_t> connections;
  std::vector<std::size_t> range_counts;
  for (const LogCopy& copy : copies) {
    range_counts.push_back(copy.ranges.size());
    for (const DeliveredRange& range : copy.ranges) connections.push_back(range.connection.get_value());
  }
  std::ranges::sort(connections);
  connections.erase(std::unique(connections.begin(), connections.end()), connections.end());

  std::array<std::vector<std::int64_t>, kColumnCount> columns;
  std::vector<RangeRow> previous_rows(connections.size());
  std::uint64_t previous_index = 0;
  for (const LogCopy& copy : copies) {
    for (const DeliveredRange& range : copy.ranges) {
      const std::uint64_t index =
          std::ranges::lower_bound(connections, range.connection.get_value()) - connections.begin();
      const RangeRow row{index,
                         range.epoch.get_value(),
                         range.begin_offset.get_value(),
                         range.end_offset - range.begin_offset,
                         range.first_sequence,
                         range.order_count,
                         range.digest};
      const RangeRow prediction =
          predict_row(std::exchange(previous_rows[index], row), std::exchange(previous_index, index));
      for (std::size_t column = 0; column < kColumnCount; ++column)
        columns[column].push_back(static_cast<std::int64_t>(row[column] - prediction[column]));
    }
  }
  return {{"connections", connections}, {"range_counts", range_counts}, {"columns", columns}};
}

void decode_ranges(const nlohmann::json& document, std::vector<LogCopy>& copies) {
  const nlohmann::json& connections = document.at("connections");
  const nlohmann::json& columns = document.at("columns");
  std::vector<RangeRow> previous_rows(connections.size());
  std::uint64_t index = 0;
  std::size_t row_index = 0;
  for (std::size_t copy_index = 0; copy_index < copies.size(); ++copy_index) {
    const std::size_t end_row_index =
        row_index + document.at("range_counts").at(copy_index).get<std::size_t>();
    for (; row_index < end_row_index; ++row_index) {
      const auto read_difference = [&](std::size_t column) {
        return static_cast<std::uint64_t>(columns.at(column).at(row_index).get<std::int64_t>());
      };
      index += read_difference(kConnectionIndex);
      const ConnectionId connection{connections.at(index).get<std::uint64_t>()};
      RangeRow& row = previous_rows[index] = predict_row(previous_rows[index], index);
      for (std::size_t column = kEpoch; column < kColumnCount; ++column)
        row[column] += read_difference(column);
      copies[copy_index].ranges.push_back({connection, Epoch{row[kEpoch]}, StreamOffset{row[kBeginOffset]},
                                           StreamOffset{row[kBeginOffset] + row[kSize]}, row[kFirstSequence],
                                           row[kOrderCount], static_cast<Digest>(row[kDigest])});
    }
  }
}

}  // namespace hst::history
