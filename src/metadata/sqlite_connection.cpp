#include "metadata/sqlite_connection.h"

#include "hst/error.h"

namespace hst {
namespace {

constexpr int kBusyTimeoutMs = 5000;

void check_sqlite_result(sqlite3* connection, int result) {
  if (result != SQLITE_OK) throw Error(ErrorKind::kStorage, sqlite3_errmsg(connection));
}

}  // namespace

SqliteStatement::SqliteStatement(sqlite3* connection, const char* sql) {
  sqlite3_stmt* statement = nullptr;
  check_sqlite_result(connection, sqlite3_prepare_v2(connection, sql, -1, &statement, nullptr));
  statement_.reset(statement);
}

void SqliteStatement::bind_parameter(int index, std::uint64_t value) {
  check_sqlite_result(sqlite3_db_handle(statement_.get()),
                      sqlite3_bind_int64(statement_.get(), index, static_cast<std::int64_t>(value)));
}

void SqliteStatement::bind_parameter(int index, const std::string& value) {
  check_sqlite_result(
      sqlite3_db_handle(statement_.get()),
      sqlite3_bind_blob64(statement_.get(), index, value.data(), value.size(), SQLITE_STATIC));
}

bool SqliteStatement::step_row() {
  const int result = sqlite3_step(statement_.get());
  if (result != SQLITE_ROW && result != SQLITE_DONE)
    check_sqlite_result(sqlite3_db_handle(statement_.get()), result);
  return result == SQLITE_ROW;
}

std::uint64_t SqliteStatement::get_integer(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_.get(), column));
}

std::string_view SqliteStatement::get_blob(int column) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

SqliteConnection::SqliteConnection(const std::filesystem::path& path) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open_v2(absolute(path).c_str(), &connection, SQLITE_OPEN_READWRITE, nullptr);
  connection_.reset(connection);
  check_sqlite_result(connection, result);
  sqlite3_busy_timeout(connection, kBusyTimeoutMs);
}

void SqliteConnection::execute_sql(const char* sql) {
  check_sqlite_result(connection_.get(), sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

bool SqliteConnection::has_file_moved() const {
  int has_moved = 0;
  sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &has_moved);
  return has_moved != 0;
}

}  // namespace hst
