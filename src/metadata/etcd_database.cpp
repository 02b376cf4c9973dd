// Keys under PREFIX/store/:
//   head               "TERM TERM_ID VERSION", followed by " staged" while that version's parts remain
//   records/KEY        a record
//   staged/HEAD/INDEX  one part of a commit that exceeds a transaction, as the JSON of its operations
//
// Every write compares the head. A large commit stages its parts, and commits by writing the head with the
// suffix. Whoever reads such a head applies the parts before anything else, so no reader sees half of them.
#include "metadata/etcd_database.h"

#include <fmt/core.h>

#include <sstream>

#include "metadata/etcd_connection.h"

namespace hst {
namespace {

using Json = nlohmann::json;

// etcd allows 128 operations, and counts a nested transaction's only together with those of its ancestors.
constexpr std::size_t kMaxNestedOperationCount = 64;
constexpr std::size_t kMaxPartOperationCount = 60 * kMaxNestedOperationCount;
constexpr std::size_t kMaxPartSize = std::size_t{1} << 20;  // Of its JSON. etcd allows 1.5 MiB.
constexpr std::string_view kStagedSuffix = " staged";

std::string encode_head(const MetadataHead& head) {
  return fmt::format("{} {} {}", head.term, head.term_id, head.version);
}

// The value of the key "head", if it exists.
using HeadValue = std::optional<std::string>;

std::optional<MetadataHead> decode_head(const HeadValue& value) {
  if (!value) return std::nullopt;
  MetadataHead head;
  if (!(std::istringstream{*value} >> head.term >> head.term_id >> head.version))
    throw Error(ErrorKind::kStorage,
                fmt::format("etcd: the key \"head\" has the invalid value {:?}", *value));
  return head;
}

bool has_staged_parts(const HeadValue& value) { return value && value->ends_with(kStagedSuffix); }

Json make_key(const std::string& key) { return {{"key", encode_etcd_bytes(key)}}; }

Json make_put_operation(const std::string& key, const std::string& value) {
  return {{"request_put", {{"key", encode_etcd_bytes(key)}, {"value", encode_etcd_bytes(value)}}}};
}

Json make_delete_operation(const Json& range) { return {{"request_delete_range", range}}; }

Json& get_range_response(Json& transaction_response, std::size_t index) {
  return transaction_response.at("responses").at(index).at("response_range");
}

HeadValue read_first_value(Json& transaction_response) {
  const Json& entries = get_range_response(transaction_response, 0)["kvs"];
  return entries.empty() ? HeadValue{} : decode_etcd_bytes(entries[0], "value");
}

// Returns at least one array of operations, each of which fits into a transaction with a few more.
std::vector<Json> split_changes(const std::string& record_prefix, const MetadataChanges& changes) {
  std::vector<Json> parts(1, Json::array());
  std::size_t operation_count = 0;
  std::size_t size = 0;
  for (const auto& [key, value] : changes) {
    Json operation = value ? make_put_operation(record_prefix + key, *value)
                           : make_delete_operation(make_key(record_prefix + key));
    const std::size_t operation_size = operation.dump().size();
    if (operation_count == kMaxPartOperationCount || size + operation_size > kMaxPartSize) {
      parts.push_back(Json::array());
      operation_count = size = 0;
    }
    if (operation_count++ % kMaxNestedOperationCount == 0) parts.back().emplace_back();
    parts.back().back()["request_txn"]["success"].push_back(std::move(operation));
    size += operation_size;
  }
  return parts;
}

class EtcdDatabase final : public MetadataDatabase {
 public:
  explicit EtcdDatabase(EtcdConfig config)
      : head_key_(config.prefix + "store/head"),
        record_prefix_(config.prefix + "store/records/"),
        staged_prefix_(config.prefix + "store/staged/"),
        connection_(std::move(config)) {}

  StoreResult read_head() override { return run_read(nullptr); }
  StoreResult read_records(const RecordQuery& query) override { return run_read(&query); }

  StoreResult commit_changes(const MetadataCommit& commit) override try {
    if (auto refusal = validate_commit(commit)) return *refusal;
    const std::size_t failure_count = connection_.get_failure_count();
    const std::vector<Json> parts = split_changes(record_prefix_, commit.changes);
    while (!try_commit(commit, parts)) {
      apply_staged_parts();
      const std::optional<StoreResult> result = compare_heads(commit, decode_head(head_value_));
      if (!result) continue;
      if (result->status == StoreStatus::kOk || connection_.get_failure_count() == failure_count)
        return *result;
      throw Error(ErrorKind::kSystem, "etcd: a request was repeated, and the head has changed since");
    }
    apply_staged_parts();
    return {.head = commit.new_head};
  } catch (const std::exception& error) {
    return {.status = StoreStatus::kUnknownOutcome, .error = error.what()};
  }

 private:
  Json make_head_read() const { return {{"request_range", make_key(head_key_)}}; }

  // Returns the response with the head, and with `range` as its second element. Sets head_value_.
  Json read_with_head(const std::optional<Json>& range) {
    Json request{{"success", Json::array({make_head_read()})}};
    if (range) request["success"].push_back({{"request_range", *range}});
    Json response = connection_.post_request("/v3/kv/txn", request);
    head_value_ = read_first_value(response);
    return response;
  }

  // Returns whether the head was `expected_value` and `required_key` existed. If not, sets head_value_.
  bool write_if_head(const HeadValue& expected_value, Json operations, const std::string& required_key = {}) {
    Json comparison = make_key(head_key_);
    comparison.update(expected_value
                          ? Json{{"target", "VALUE"}, {"value", encode_etcd_bytes(*expected_value)}}
                          : Json{{"target", "VERSION"}, {"version", "0"}});
    Json request{{"compare", Json::array({comparison})},
                 {"success", std::move(operations)},
                 {"failure", Json::array({make_head_read()})}};
    if (!required_key.empty()) {
      request["compare"].push_back({{"key", encode_etcd_bytes(required_key)},
                                    {"target", "VERSION"},
                                    {"result", "GREATER"},
                                    {"version", "0"}});
    }
    Json response = connection_.post_request("/v3/kv/txn", request);
    if (response.value("succeeded", false)) return true;
    head_value_ = read_first_value(response);
    return false;
  }

  // The operations that complete a version. They also delete the parts of abandoned commits.
  Json append_head_write(Json operations, const std::string& head_value) const {
    operations.push_back(make_put_operation(head_key_, head_value));
    operations.push_back(make_delete_operation(make_etcd_range(staged_prefix_)));
    return operations;
  }

  // Returns whether it committed. Sets head_value_.
  bool try_commit(const MetadataCommit& commit, const std::vector<Json>& parts) {
    const HeadValue expected_value = commit.expected_head ? encode_head(*commit.expected_head) : HeadValue{};
    std::string new_value = encode_head(commit.new_head);
    Json operations;
    std::string last_part_key;  // A restore of etcd could remove parts without changing the head.
    if (parts.size() == 1) {
      operations = append_head_write(parts.front(), new_value);
    } else {
      for (std::size_t index = 0; index < parts.size(); ++index) {
        const std::string key = fmt::format("{}{}/{}", staged_prefix_, new_value, index);
        if (!write_if_head(expected_value, Json::array({make_put_operation(key, parts[index].dump())}),
                           std::exchange(last_part_key, key)))
          return false;
      }
      new_value += kStagedSuffix;
      operations = Json::array({make_put_operation(head_key_, new_value)});
    }
    if (!write_if_head(expected_value, std::move(operations), last_part_key)) return false;
    head_value_ = new_value;
    return true;
  }

  // Returns once head_value_ is that of a complete version.
  void apply_staged_parts() {
    while (has_staged_parts(head_value_)) {
      const std::string staged_value = *head_value_;
      const std::string final_value = staged_value.substr(0, staged_value.size() - kStagedSuffix.size());
      Json range = make_etcd_range(staged_prefix_ + final_value + "/");
      range["limit"] = 1;
      Json response = read_with_head(range);
      if (head_value_ != staged_value) continue;
      const Json& parts = get_range_response(response, 1)["kvs"];
      if (parts.empty()) {
        if (write_if_head(staged_value, append_head_write({}, final_value))) head_value_ = final_value;
        continue;
      }
      Json operations = Json::parse(decode_etcd_bytes(parts[0], "value"));
      operations.push_back(make_delete_operation({{"key", parts[0].at("key")}}));
      write_if_head(staged_value, std::move(operations));
    }
  }

  StoreResult run_read(const RecordQuery* query) try {
    std::optional<Json> range;
    if (query != nullptr) {
      range = make_etcd_range(record_prefix_ + query->prefix, record_prefix_ + query->first_key);
      (*range)["limit"] = query->max_record_count;
    }
    Json response = read_with_head(range);
    while (has_staged_parts(head_value_)) {
      apply_staged_parts();
      response = read_with_head(range);
    }
    const std::optional<MetadataHead> head = decode_head(head_value_);
    if (!head) return {.status = StoreStatus::kNotCreated};
    StoreResult result{.head = *head};
    if (range) add_records(get_range_response(response, 1), result);
    return result;
  } catch (const std::exception& error) {
    return {.status = StoreStatus::kFailed, .error = error.what()};
  }

  void add_records(Json& range_response, StoreResult& result) const {
    for (const Json& entry : range_response["kvs"]) {
      result.records.emplace_hint(result.records.end(),
                                  decode_etcd_bytes(entry, "key").substr(record_prefix_.size()),
                                  decode_etcd_bytes(entry, "value"));
    }
    if (range_response.value("more", false)) result.next_key = result.records.rbegin()->first + '\0';
  }

  const std::string head_key_;
  const std::string record_prefix_;
  const std::string staged_prefix_;
  EtcdConnection connection_;
  HeadValue head_value_;  // The latest that etcd has reported.
};

}  // namespace

std::unique_ptr<MetadataDatabase> open_etcd_database(EtcdConfig config) {
  return std::make_unique<EtcdDatabase>(std::move(config));
}

}  // namespace hst
