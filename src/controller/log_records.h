// The text form of a LogRecord. Every function that reads one throws Error if it is malformed.
#pragma once

#include "hst/log_record.h"

namespace hst::controller {

std::string make_log_key(Incarnation log);
std::string encode_log(const LogRecord& record);
LogRecord decode_log(std::string_view value);
// These three read only the start of the value.
LogState decode_log_state(std::string_view value);
Incarnation decode_log_id(std::string_view value);
std::uint64_t decode_log_serial(std::string_view value);

// As in RecordKind.
std::vector<std::string> list_log_readers(std::string_view key, std::string_view value);
std::string merge_log_values(std::string_view stored_value, std::string_view view_value);
std::string redact_log_value(std::string_view value);

}  // namespace hst::controller
