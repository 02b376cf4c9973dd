#include "storage/catalog_file.h"

#include "hst/error.h"

namespace hst::storage {
namespace {

constexpr const char* kCatalogFileName = "catalog";
constexpr const char* kNewCatalogFileName = "catalog.new";

}  // namespace

void write_catalog_file(LogFileSystem& file_system, const CatalogFile& content) {
  Bytes body;
  core::append_values(body, content);
  const auto file = file_system.create_file(kNewCatalogFileName);
  file->write_at(0, view_value(compute_checksum(body, kFormatVersion)));
  file->write_at(sizeof(std::uint64_t), body);
  file->sync_data();
  file_system.rename_file(kNewCatalogFileName, kCatalogFileName);
}

void remove_catalog_file(LogFileSystem& file_system) {
  file_system.remove_file(kCatalogFileName);
  file_system.sync_directory();
}

std::optional<CatalogFile> read_catalog_file(LogFileSystem& file_system) try {
  const auto file = file_system.open_file(kCatalogFileName);
  Bytes bytes(file ? file->get_status().size : 0);
  if (bytes.size() < sizeof(std::uint64_t) || file->read_at(0, bytes) != bytes.size()) return std::nullopt;
  const ByteView body = ByteView(bytes).subspan(sizeof(std::uint64_t));
  if (load_value<std::uint64_t>(bytes) != compute_checksum(body, kFormatVersion)) return std::nullopt;
  CatalogFile content;
  core::Reader reader(body);
  reader.read(content);
  if (!reader.is_valid() || content.segments.empty()) return std::nullopt;

  bool is_current = false;
  visit_first_batch(
      file_system, content.segments.back().number,
      [&](const SegmentHeader& header, const Batch&) { is_current = header.salt == content.salt; });
  return is_current ? std::optional(std::move(content)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace hst::storage
