#include "controller/record_kinds.h"

#include "controller/log_records.h"
#include "controller/records.h"
#include "controller/span_records.h"

namespace hst::controller {
namespace {

std::vector<std::string> list_process_readers(std::string_view key, std::string_view) {
  return {std::string{key.substr(kProcessPrefix.size())}};
}

std::string merge_process_values(std::string_view stored_value, std::string_view view_value) {
  const bool is_view_later =
      decode_process(view_value).start_count > decode_process(stored_value).start_count;
  return std::string{is_view_later ? view_value : stored_value};
}

std::vector<std::string> list_no_readers(std::string_view, std::string_view) { return {}; }
std::string keep_stored_value(std::string_view stored_value, std::string_view) {
  return std::string{stored_value};
}

constexpr RecordKind kPrivateKinds[] = {
    {kVerifiedMarkPrefix, list_no_readers, keep_stored_value},
    {kProcessPrefix, list_process_readers, merge_process_values},
    {kLogPrefix, list_log_readers, merge_log_values, redact_log_value},
    {kSpanPrefix, list_span_readers, merge_span_values},
    {kFloorPrefix, list_floor_readers, merge_floor_values},
};

}  // namespace

const RecordKind* find_private_kind(std::string_view key) {
  for (const RecordKind& kind : kPrivateKinds) {
    if (key.starts_with(kind.prefix)) return &kind;
  }
  return nullptr;
}

}  // namespace hst::controller
