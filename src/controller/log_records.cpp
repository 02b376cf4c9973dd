#include "controller/log_records.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "controller/field_reader.h"
#include "controller/records.h"
#include "hst/replicated_store.h"

namespace hst::controller {
namespace {

// In the order of LogState.
constexpr std::array<std::string_view, 3> kLogStateNames{"open", "sealed", "finished"};

std::string encode_names(const std::vector<std::string>& names) {
  std::string text = fmt::format("{} ", names.size());
  for (const std::string& name : names) text += name + ' ';
  return text;
}

std::vector<std::string> read_names(FieldReader& reader) {
  std::vector<std::string> names;
  for (std::uint64_t count = reader.read_number(); count > 0; --count)
    names.emplace_back(reader.read_field());
  return names;
}

std::string encode_bytes(ByteView bytes) {
  return absl::Base64Escape(std::string(bytes.begin(), bytes.end()));
}

Bytes read_bytes(FieldReader& reader) {
  std::string bytes;
  if (!absl::Base64Unescape(std::string{reader.read_field()}, &bytes)) reader.throw_malformed_record();
  return {bytes.begin(), bytes.end()};
}

LogRecord read_state_and_id(FieldReader& reader) {
  const auto state = reader.read_choice<LogState>(kLogStateNames);
  return {.log = Incarnation{reader.read_number()}, .serial = reader.read_number(), .state = state};
}

}  // namespace

std::string make_log_key(Incarnation log) { return fmt::format("{}{:016x}", kLogPrefix, log.get_value()); }

std::string encode_log(const LogRecord& record) {
  std::string text = fmt::format(
      "{} {} {} {}{} {} {} {} {} {} {:d} {} {:d} {} {} {} {}{} ",
      kLogStateNames.at(static_cast<std::size_t>(record.state)), record.log.get_value(), record.serial,
      encode_names(record.listed_names), record.rank.generation, record.rank.term, record.rank.sequence,
      record.group_version, record.end_index, record.end_position ? *record.end_position + 1 : 0,
      record.may_lack_entries, record.expired_index, record.is_empty, record.start_time,
      encode_bytes(record.log_secret), encode_bytes(record.commit_history),
      encode_names(record.proposed_names), record.members.size());
  for (const LogRecordMember& member : record.members) {
    text += fmt::format("{} {} {} {:d} ", member.name, to_string(member.public_address),
                        member.original.get_value(), member.is_voter);
  }
  return text;
}

LogRecord decode_log(std::string_view value) {
  FieldReader reader{value};
  LogRecord record = read_state_and_id(reader);
  record.listed_names = read_names(reader);
  record.rank = {reader.read_number(), reader.read_number(), reader.read_number()};
  record.group_version = reader.read_number();
  record.end_index = reader.read_number();
  if (const std::uint64_t number = reader.read_number(); number > 0) record.end_position = number - 1;
  record.may_lack_entries = reader.read_number() != 0;
  record.expired_index = reader.read_number();
  record.is_empty = reader.read_number() != 0;
  record.start_time = reader.read_number();
  const Bytes secret = read_bytes(reader);
  if (secret.size() != record.log_secret.size()) reader.throw_malformed_record();
  std::ranges::copy(secret, record.log_secret.begin());
  record.commit_history = read_bytes(reader);
  record.proposed_names = read_names(reader);
  const std::uint64_t member_count = reader.read_number();
  if (member_count == 0 || member_count > LogGroup::kMaxMemberCount) reader.throw_malformed_record();
  while (record.members.size() < member_count) {
    record.members.push_back({std::string{reader.read_field()},
                              parse_address(std::string{reader.read_field()}),
                              Incarnation{reader.read_number()}, reader.read_number() != 0});
  }
  return record;
}

LogState decode_log_state(std::string_view value) {
  FieldReader reader{value};
  return read_state_and_id(reader).state;
}

Incarnation decode_log_id(std::string_view value) {
  FieldReader reader{value};
  return read_state_and_id(reader).log;
}

std::uint64_t decode_log_serial(std::string_view value) {
  FieldReader reader{value};
  return read_state_and_id(reader).serial;
}

std::vector<std::string> list_log_readers(std::string_view, std::string_view value) {
  FieldReader reader{value};
  read_state_and_id(reader);
  return read_names(reader);
}

std::string merge_log_values(std::string_view stored_value, std::string_view view_value) {
  LogRecord record = decode_log(stored_value);
  record.merge_record(decode_log(view_value));
  return encode_log(record);
}

std::string redact_log_value(std::string_view value) {
  LogRecord record = decode_log(value);
  record.log_secret = {};
  record.commit_history.clear();
  return encode_log(record);
}

}  // namespace hst::controller
