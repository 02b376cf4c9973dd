// Owners of SQLite's handles. Failures throw Error.
#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <memory>
#include <string_view>

namespace hst {

class SqliteStatement {
 public:
  SqliteStatement(sqlite3* connection, const char* sql);

  // Restarts the statement with `parameters`, which are integers or blobs, and must outlive the last step.
  SqliteStatement& bind_parameters(const auto&... parameters) {
    sqlite3_reset(statement_.get());
    int index = 0;
    (bind_parameter(++index, parameters), ...);
    return *this;
  }
  // Returns whether there is another row.
  bool step_row();
  std::uint64_t get_integer(int column) const;
  std::string_view get_blob(int column) const;

 private:
  void bind_parameter(int index, std::uint64_t value);
  void bind_parameter(int index, const std::string& value);

  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> statement_{nullptr, sqlite3_finalize};
};

// Destruction rolls an open transaction back.
class SqliteConnection {
 public:
  // The file must exist.
  explicit SqliteConnection(const std::filesystem::path& path);

  void execute_sql(const char* sql);
  SqliteStatement prepare_statement(const char* sql) { return {connection_.get(), sql}; }
  // Whether the open file has been renamed, replaced or deleted.
  bool has_file_moved() const;

 private:
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> connection_{nullptr, sqlite3_close};
};

}  // namespace hst
