#include "storage/catalog_file.h"

#include "hst/error.h"
#include "storage/checksummed_file.h"

namespace hst::storage {
namespace {

constexpr const char* kCatalogFileName = "catalog";

}  // namespace

void write_catalog_file(LogFileSystem& file_system, const CatalogFile& content) {
  write_checksummed_file(file_system, kCatalogFileName, content, kFormatVersion);
}

void remove_catalog_file(LogFileSystem& file_system) {
  file_system.remove_file(kCatalogFileName);
  file_system.sync_directory();
}

std::optional<CatalogFile> read_catalog_file(LogFileSystem& file_system) try {
  auto content = read_checksummed_file<CatalogFile>(file_system, kCatalogFileName, kFormatVersion);
  if (!content || content->segments.empty()) return std::nullopt;

  bool is_current = false;
  visit_first_batch(
      file_system, content->segments.back().number,
      [&](const SegmentHeader& header, const Batch&) { is_current = header.salt == content->salt; });
  return is_current ? std::move(content) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace hst::storage
