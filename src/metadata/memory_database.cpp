#include "metadata/memory_database.h"

namespace hst {

StoreResult MemoryDatabase::read_head() {
  return head_ ? StoreResult{.head = *head_} : StoreResult{.status = StoreStatus::kNotCreated};
}

StoreResult MemoryDatabase::read_records(const RecordQuery& query) {
  StoreResult result = read_head();
  for (auto record = records_.lower_bound(std::max(query.prefix, query.first_key));
       record != records_.end() && record->first.starts_with(query.prefix); ++record) {
    if (result.records.size() == query.max_record_count) {
      result.next_key = record->first;
      break;
    }
    result.records.insert(result.records.end(), *record);
  }
  return result;
}

StoreResult MemoryDatabase::commit_changes(const MetadataCommit& commit) {
  if (auto refusal = validate_commit(commit)) return *refusal;
  if (auto result = compare_heads(commit, head_)) return *result;
  for (const auto& [key, value] : commit.changes) {
    if (value) {
      records_[key] = *value;
    } else {
      records_.erase(key);
    }
  }
  head_ = commit.new_head;
  return read_head();
}

}  // namespace hst
