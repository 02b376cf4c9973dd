#include "feed/consumer_file.h"

#include "hst/error.h"
#include "storage/checksummed_file.h"

namespace hst::feed {
namespace {

constexpr const char* kConsumerFileName = "consumers";

}  // namespace

ConsumerFile::~ConsumerFile() { worker_->wait_until_idle(); }

std::vector<ConsumerProgress> ConsumerFile::load_consumers() {
  return storage::read_checksummed_file<std::vector<ConsumerProgress>>(file_system_, kConsumerFileName)
      .value_or(std::vector<ConsumerProgress>{});
}

void ConsumerFile::save_consumers(std::vector<ConsumerProgress> consumers) {
  {
    const std::lock_guard lock(mutex_);
    pending_consumers_ = std::move(consumers);
  }
  worker_->wake();
}

Duration ConsumerFile::write_pending_consumers() {
  std::unique_lock lock(mutex_);
  const auto consumers = std::exchange(pending_consumers_, std::nullopt);
  lock.unlock();
  if (!consumers) return Duration::max();
  try {
    storage::write_checksummed_file(file_system_, kConsumerFileName, *consumers);
    file_system_.sync_directory();
  } catch (const Error&) {
    // The log reports a failed disk, and the other nodes store the same consumers.
  }
  return Duration::max();
}

}  // namespace hst::feed
