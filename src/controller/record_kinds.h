// The kinds of private records: those that only some nodes read.
//
// A new kind needs a row in record_kinds.cpp. Its request needs an alternative of Request, a name and a JSON
// form in protocol.cpp, and an overload of ClusterState::plan_changes().
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace hst::controller {

// No function gets an empty value, and each throws Error for a malformed one.
struct RecordKind {
  std::string_view prefix;
  // The nodes whose views have the record. One that leaves this list gets further changes, a deletion
  // included, only until the term ends, so a node that must learn of its removal has to stay in the list.
  std::vector<std::string> (*list_readers)(std::string_view key, std::string_view value);
  // For a rebuild: combines the store's value with that of a node's view, which may be older or newer. If the
  // store has no value, both are the view's.
  std::string (*merge_values)(std::string_view stored_value, std::string_view view_value);
  // The value for a tool. Null if that is the whole value.
  std::string (*redact_value)(std::string_view value) = nullptr;
};

// Null for a shared record, which every node reads.
const RecordKind* find_private_kind(std::string_view key);

}  // namespace hst::controller
