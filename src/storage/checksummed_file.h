// A small file of a log directory that is replaced as a whole: a checksum, and then one encoded value.
#pragma once

#include "hst/error.h"
#include "hst/log_file_system.h"
#include "storage/encoding.h"
#include "wire/message_buffer.h"

namespace hst::storage {

// Readers see the old or the new content. It does not sync the directory.
void write_checksummed_file(LogFileSystem& file_system, const std::string& name, const auto& content,
                            std::uint64_t checksum_seed = 0) {
  Bytes body;
  core::append_values(body, content);
  const auto file = file_system.create_file(name + ".new");
  file->write_at(0, view_value(compute_checksum(body, checksum_seed)));
  file->write_at(sizeof(std::uint64_t), body);
  file->sync_data();
  file_system.rename_file(name + ".new", name);
}

// Empty if the file is absent, unreadable or damaged.
template <typename Content>
std::optional<Content> read_checksummed_file(LogFileSystem& file_system, const std::string& name,
                                             std::uint64_t checksum_seed = 0) try {
  const auto file = file_system.open_file(name);
  Bytes bytes(file ? file->get_status().size : 0);
  if (bytes.size() < sizeof(std::uint64_t) || file->read_at(0, bytes) != bytes.size()) return std::nullopt;
  const ByteView body = ByteView(bytes).subspan(sizeof(std::uint64_t));
  if (load_value<std::uint64_t>(bytes) != compute_checksum(body, checksum_seed)) return std::nullopt;
  Content content;
  core::Reader reader(body);
  reader.read(content);
  return reader.is_valid() ? std::optional(std::move(content)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace hst::storage
