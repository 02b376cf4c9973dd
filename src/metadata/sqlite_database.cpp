#include "metadata/sqlite_database.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>
#include <xxhash.h>

#include <functional>

#include "metadata/sqlite_connection.h"
#include "support/errors.h"
#include "support/files.h"

namespace hst {
namespace {

// A rollback journal keeps every commit in the database file itself, so a copy of that file is complete and a
// damaged write-ahead log cannot drop commits silently. The journal keeps its blocks, so a small commit
// succeeds on a full disk.
constexpr const char* kConnectionSettings =
    "PRAGMA journal_mode = PERSIST; PRAGMA journal_size_limit = 32768; PRAGMA synchronous = FULL";
constexpr const char* kSchema =
    "CREATE TABLE head (term INTEGER NOT NULL, term_id INTEGER NOT NULL, version INTEGER NOT NULL);"
    "INSERT INTO head VALUES (0, 0, 0);"
    "CREATE TABLE records (key BLOB PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER NOT NULL) "
    "WITHOUT ROWID";

// SQLite does not detect damage within a value.
std::uint64_t compute_record_checksum(std::string_view key, std::string_view value) {
  return XXH64(value.data(), value.size(), XXH64(key.data(), key.size(), 0));
}

// An empty file is a valid database. Syncs the entries that it adds to directories.
void create_database_file(const std::filesystem::path& path) {
  std::filesystem::path existing_directory = path;
  while (!exists(existing_directory)) existing_directory = existing_directory.parent_path();
  create_directories(path.parent_path());
  // Closing a descriptor of an existing database would release this process's locks on it.
  if (existing_directory != path) open_descriptor(path, O_RDONLY | O_CREAT, kSecretFileMode);
  for (std::filesystem::path entry = path; entry != existing_directory; entry = entry.parent_path()) {
    if (fsync(open_descriptor(entry.parent_path(), O_RDONLY | O_DIRECTORY).get()) != 0)
      throw_from_errno("cannot sync " + entry.parent_path().string());
  }
}

class SqliteDatabase final : public MetadataDatabase {
 public:
  explicit SqliteDatabase(std::filesystem::path path) : path_(std::move(path)) {}

  StoreResult read_head() override {
    return run_read([](StoreResult&) {});
  }

  StoreResult read_records(const RecordQuery& query) override {
    return run_read([&](StoreResult& result) { select_records(query, result); });
  }

  StoreResult commit_changes(const MetadataCommit& commit) override {
    if (auto refusal = validate_commit(commit)) return *refusal;
    StoreStatus failure_status = StoreStatus::kFailed;
    try {
      if (!commit.expected_head) create_database_file(absolute(path_));
      if (!connect_if_present()) return {.status = StoreStatus::kNotCreated};
      connection_->execute_sql("BEGIN IMMEDIATE");
      const std::optional<StoreResult> result = compare_heads(commit, select_head());
      if (!result) write_changes(commit);
      failure_status = StoreStatus::kUnknownOutcome;
      connection_->execute_sql("COMMIT");
      return result.value_or(StoreResult{.head = commit.new_head});
    } catch (const std::exception& error) {
      return handle_failure(failure_status, error);
    }
  }

 private:
  // Returns whether the file exists.
  bool connect_if_present() {
    if (connection_ && !connection_->has_file_moved()) return true;
    connection_.reset();
    if (!exists(path_)) return false;
    connection_.emplace(path_).execute_sql(kConnectionSettings);
    return true;
  }

  StoreResult handle_failure(StoreStatus status, const std::exception& error) {
    connection_.reset();
    return {.status = status, .error = fmt::format("{}: {}", path_.string(), error.what())};
  }

  StoreResult run_read(const std::function<void(StoreResult&)>& add_records) try {
    if (!connect_if_present()) return {.status = StoreStatus::kNotCreated};
    connection_->execute_sql("BEGIN");
    StoreResult result{.status = StoreStatus::kNotCreated};
    if (const std::optional<MetadataHead> head = select_head()) {
      result = {.head = *head};
      add_records(result);
    }
    connection_->execute_sql("COMMIT");
    return result;
  } catch (const std::exception& error) {
    return handle_failure(StoreStatus::kFailed, error);
  }

  std::optional<MetadataHead> select_head() {
    if (!connection_->prepare_statement("SELECT 1 FROM sqlite_schema").step_row()) return std::nullopt;
    SqliteStatement row = connection_->prepare_statement("SELECT term, term_id, version FROM head");
    if (!row.step_row()) throw Error(ErrorKind::kStorage, "the table \"head\" is empty");
    return MetadataHead{row.get_integer(0), row.get_integer(1), row.get_integer(2)};
  }

  void select_records(const RecordQuery& query, StoreResult& result) {
    SqliteStatement row = connection_->prepare_statement(
        "SELECT key, value, checksum FROM records WHERE key >= ? ORDER BY key");
    row.bind_parameters(std::max(query.prefix, query.first_key));
    while (row.step_row() && row.get_blob(0).starts_with(query.prefix)) {
      const std::string_view key = row.get_blob(0);
      if (result.records.size() == query.max_record_count) {
        result.next_key = key;
        return;
      }
      const std::string_view value = row.get_blob(1);
      if (row.get_integer(2) != compute_record_checksum(key, value))
        throw Error(ErrorKind::kStorage, fmt::format("the record with key {:?} has a wrong checksum", key));
      result.records.emplace_hint(result.records.end(), key, value);
    }
  }

  void write_changes(const MetadataCommit& commit) {
    if (!commit.expected_head) connection_->execute_sql(kSchema);
    SqliteStatement replacement = connection_->prepare_statement("REPLACE INTO records VALUES (?, ?, ?)");
    SqliteStatement deletion = connection_->prepare_statement("DELETE FROM records WHERE key = ?");
    for (const auto& [key, value] : commit.changes) {
      if (value) {
        replacement.bind_parameters(key, *value, compute_record_checksum(key, *value)).step_row();
      } else {
        deletion.bind_parameters(key).step_row();
      }
    }
    connection_->prepare_statement("UPDATE head SET term = ?, term_id = ?, version = ?")
        .bind_parameters(commit.new_head.term, commit.new_head.term_id, commit.new_head.version)
        .step_row();
  }

  std::filesystem::path path_;
  std::optional<SqliteConnection> connection_;
};

}  // namespace

std::unique_ptr<MetadataDatabase> open_sqlite_database(std::filesystem::path path) {
  return std::make_unique<SqliteDatabase>(std::move(path));
}

}  // namespace hst
