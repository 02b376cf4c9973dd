// What recovery would learn from the first batches of the old segments. The file is only a cache.
#pragma once

#include "storage/catalog.h"
#include "storage/log_scanner.h"

namespace hst::storage {

struct CatalogFile {
  std::uint64_t salt = 0;  // Of the last of `segments`. It ties the file to the directory's content.
  std::vector<SegmentSummary> segments;
  Catalog::Snapshot snapshot;
  HST_WIRE_FIELDS(salt, segments, snapshot)
};

void write_catalog_file(LogFileSystem& file_system, const CatalogFile& content);
// The removal is durable when this returns.
void remove_catalog_file(LogFileSystem& file_system);
// Empty if the file is missing or damaged, or its last segment is not the directory's.
std::optional<CatalogFile> read_catalog_file(LogFileSystem& file_system);

}  // namespace hst::storage
