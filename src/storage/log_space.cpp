#include "hst/log_space.h"

#include "storage/chunk_expiry.h"
#include "storage/journal/file_format.h"

namespace hst {

void free_log_space(LogFileSystem& file_system, const DeliveryLogConfig& config, bool has_other_copies) {
  if (!storage::lacks_start_space(file_system)) return;
  const std::unique_ptr<LogFile> lock = file_system.lock_directory();
  std::uint64_t journal_size = 0;
  for (const std::uint64_t number : storage::journal::parse_file_numbers(file_system.list_files()))
    journal_size += file_system.open_file(storage::journal::format_file_name(number))->get_status().size;
  storage::ChunkStore chunks(file_system, {}, [] {});
  storage::expire_due_chunks(chunks, config, {{}, journal_size, file_system.get_time(), !has_other_copies});
  chunks.flush_changes();
}

}  // namespace hst
