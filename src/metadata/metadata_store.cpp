#include "metadata/metadata_store.h"

#include <memory>

namespace hst {
namespace {

struct PagedRead {
  MetadataStore& store;
  RecordQuery query;
  StoreCallback callback;
  std::optional<MetadataHead> head;
  MetadataRecords records;
};

void read_next_page(const std::shared_ptr<PagedRead>& read) {
  read->store.read_records(read->query, [read](StoreResult page) {
    if (page.status != StoreStatus::kOk) return read->callback(std::move(page));
    if (read->head && read->head != page.head)
      return read->callback({.status = StoreStatus::kConflict, .head = page.head});
    read->head = page.head;
    read->records.merge(page.records);
    if (!page.next_key) return read->callback({.head = page.head, .records = std::move(read->records)});
    read->query.first_key = *page.next_key;
    read_next_page(read);
  });
}

}  // namespace

void read_all_records(MetadataStore& store, RecordQuery query, StoreCallback callback) {
  read_next_page(std::make_shared<PagedRead>(PagedRead{store, std::move(query), std::move(callback)}));
}

}  // namespace hst
