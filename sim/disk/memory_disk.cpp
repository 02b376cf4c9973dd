#include "sim/disk/memory_disk.h"

#include <algorithm>
#include <set>
#include <utility>

#include "hst/error.h"

namespace hst::sim {
namespace {

constexpr std::size_t kSectorSize = 512;

[[noreturn]] void throw_disk_error(const std::string& cause) {
  throw Error(ErrorKind::kStorage, "memory disk: " + cause);
}

MutableByteView get_sector(Bytes& bytes, std::size_t index) {
  return MutableByteView(bytes).subspan(index * kSectorSize,
                                        std::min(kSectorSize, bytes.size() - index * kSectorSize));
}

}  // namespace

struct MemoryDisk::Inode {
  FileImage cached;
  FileImage durable;
  std::set<std::size_t> dirty_sectors;
  std::weak_ptr<const std::uint64_t> locked_offset;
  std::optional<std::uint64_t> unreadable_offset;

  void store_sector(std::size_t index) {
    const ByteView sector = get_sector(cached.bytes, index);
    durable.bytes.resize(std::max(durable.bytes.size(), index * kSectorSize + sector.size()));
    std::ranges::copy(sector, &durable.bytes[index * kSectorSize]);
  }
};

class MemoryDisk::File final : public LogFile {
 public:
  File(MemoryDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

  FileStatus get_status() const override {
    return {inode_->cached.bytes.size(), inode_->cached.identity, inode_->cached.change_time};
  }

  std::size_t read_at(std::uint64_t offset, MutableByteView buffer) const override {
    const Bytes& bytes = inode_->cached.bytes;
    if (offset >= bytes.size()) return 0;
    const std::size_t size = std::min(buffer.size(), bytes.size() - offset);
    if (inode_->unreadable_offset >= offset && inode_->unreadable_offset < offset + size)
      throw_disk_error("input/output error");
    std::copy_n(&bytes[offset], size, buffer.data());
    return size;
  }

  void write_at(std::uint64_t offset, ByteView bytes) override {
    if (disk_.is_full_ && offset + bytes.size() > inode_->cached.bytes.size()) {
      throw_disk_error("no space left on device");
    }
    if (disk_.operations_until_crash_ == 0 && !disk_.has_crashed_) {
      write_to_cache(offset, bytes.first(disk_.random_() % (bytes.size() / kSectorSize + 1) * kSectorSize));
    }
    disk_.begin_operation();
    write_to_cache(offset, bytes);
  }

  void sync_data() override {
    disk_.begin_operation();
    if (std::exchange(disk_.is_sync_failing_, false)) {
      disk_.store_random_sectors(*inode_);
      throw_disk_error("input/output error");
    }
    for (const std::size_t index : std::exchange(inode_->dirty_sectors, {})) inode_->store_sector(index);
    inode_->durable.change_time = inode_->cached.change_time;
  }

  void drop_cache() override {
    if (inode_->dirty_sectors.empty()) inode_->cached.bytes = inode_->durable.bytes;
  }

  void lock_suffix(std::uint64_t offset) override {
    locked_offset_ = std::make_shared<std::uint64_t>(offset);
    inode_->locked_offset = locked_offset_;
  }

  std::optional<std::uint64_t> find_locked_suffix() const override {
    const auto offset = inode_->locked_offset.lock();
    return offset ? std::optional(*offset) : std::nullopt;
  }

 private:
  void write_to_cache(std::uint64_t offset, ByteView bytes) {
    if (bytes.empty()) return;
    const std::size_t end = offset + bytes.size();
    inode_->cached.bytes.resize(std::max(inode_->cached.bytes.size(), end));
    std::ranges::copy(bytes, &inode_->cached.bytes[offset]);
    inode_->cached.change_time = disk_.get_time();
    for (std::size_t index = offset / kSectorSize; index * kSectorSize < end; ++index) {
      inode_->dirty_sectors.insert(index);
    }
  }

  MemoryDisk& disk_;
  std::shared_ptr<Inode> inode_;
  std::shared_ptr<const std::uint64_t> locked_offset_;
};

MemoryDisk::MemoryDisk(std::uint64_t seed, std::function<TimePoint()> clock)
    : random_(seed), clock_(std::move(clock)) {}

void MemoryDisk::clear_faults() {
  operations_until_crash_.reset();
  has_crashed_ = is_sync_failing_ = is_full_ = false;
}

void MemoryDisk::fail_reads_at(const std::string& name, std::uint64_t offset) {
  entries_.at(name)->unreadable_offset = offset;
}

void MemoryDisk::lose_power() {
  // Each name independently keeps its durable or its cached entry, either of which may be absent.
  std::erase_if(durable_entries_,
                [&](const auto& entry) { return !entries_.contains(entry.first) && random_() % 2 == 0; });
  for (const auto& [name, inode] : entries_) {
    if (random_() % 2 == 0) durable_entries_[name] = inode;
  }
  entries_ = durable_entries_;
  for (const auto& [name, inode] : entries_) {
    store_random_sectors(*inode);
    inode->cached = inode->durable;
  }
}

void MemoryDisk::lose_power_within_block(std::size_t block_size) {
  std::vector<std::pair<std::shared_ptr<Inode>, std::size_t>> sectors;
  for (const auto& [name, inode] : entries_) {
    for (const std::size_t index : inode->dirty_sectors) sectors.emplace_back(inode, index);
  }
  lose_power();
  if (sectors.empty()) return;
  const auto& [inode, index] = sectors[random_() % sectors.size()];
  Bytes& bytes = inode->durable.bytes;
  const std::size_t begin = std::min(index * kSectorSize / block_size * block_size, bytes.size());
  std::ranges::generate(MutableByteView(bytes).subspan(begin, std::min(block_size, bytes.size() - begin)),
                        std::ref(random_));
  inode->cached = inode->durable;
}

void MemoryDisk::discard_unsynced_sectors() {
  for (const auto& [name, inode] : entries_) inode->dirty_sectors.clear();
}

void MemoryDisk::corrupt_random_file(Corruption corruption) {
  Entries candidates = entries_;
  std::erase_if(candidates, [](const auto& entry) { return entry.second->cached.bytes.empty(); });
  if (candidates.empty()) return;
  const auto [name, inode] = *std::next(candidates.begin(), static_cast<long>(random_() % candidates.size()));
  Bytes& bytes = inode->cached.bytes;
  const std::size_t offset = random_() % bytes.size();
  switch (corruption) {
    case Corruption::kFlipBit:
      bytes[offset] ^= static_cast<std::uint8_t>(1 << random_() % 8);
      break;
    case Corruption::kZeroSector:
      std::ranges::fill(get_sector(bytes, offset / kSectorSize), 0);
      break;
    case Corruption::kRandomizeSector:
      std::ranges::generate(get_sector(bytes, offset / kSectorSize), std::ref(random_));
      break;
    case Corruption::kTruncateFile:
      bytes.resize(offset);
      break;
    case Corruption::kRemoveFile:
      entries_.erase(name);
      durable_entries_.erase(name);
      break;
  }
  inode->durable = inode->cached;
  inode->dirty_sectors.clear();
}

MemoryDisk::Snapshot MemoryDisk::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, inode] : entries_) snapshot[name] = inode->cached;
  if (attachment_) snapshot.attachment = attachment_->copy_attachment();
  return snapshot;
}

void MemoryDisk::restore_snapshot(const Snapshot& snapshot, RestoreMode mode) {
  if (mode != RestoreMode::kInPlace) entries_.clear();
  attachment_ = snapshot.attachment ? snapshot.attachment->copy_attachment() : nullptr;
  for (const auto& [name, image] : snapshot) {
    std::shared_ptr<Inode>& inode = entries_[name];
    if (!inode) inode = create_inode();
    inode->cached =
        mode == RestoreMode::kBlockLevel ? image : FileImage{image.bytes, inode->cached.identity, get_time()};
    inode->durable = inode->cached;
    inode->dirty_sectors.clear();
  }
  durable_entries_ = entries_;
}

std::unique_ptr<LogFile> MemoryDisk::lock_directory() {
  if (is_locked()) throw_disk_error("the directory is locked");
  const auto inode = create_inode();
  lock_ = inode;
  return std::make_unique<File>(*this, inode);
}

std::vector<std::string> MemoryDisk::list_files() const {
  std::vector<std::string> names;
  for (const auto& [name, inode] : entries_) names.push_back(name);
  return names;
}

std::unique_ptr<LogFile> MemoryDisk::open_file(const std::string& name) {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : std::make_unique<File>(*this, entry->second);
}

std::unique_ptr<LogFile> MemoryDisk::create_file(const std::string& name) {
  begin_operation();
  entries_[name] = create_inode();
  return open_file(name);
}

void MemoryDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  begin_operation();
  entries_[new_name] = entries_.at(old_name);
  entries_.erase(old_name);
}

void MemoryDisk::remove_file(const std::string& name) {
  begin_operation();
  entries_.erase(name);
}

void MemoryDisk::sync_directory() {
  begin_operation();
  durable_entries_ = entries_;
}

std::optional<std::uint64_t> MemoryDisk::find_inode(const std::string& name) const {
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) return std::nullopt;
  return entry->second->cached.identity.inode;
}

std::shared_ptr<MemoryDisk::Inode> MemoryDisk::create_inode() {
  const FileImage image{.identity = {++inode_count_, get_time()}, .change_time = get_time()};
  return std::make_shared<Inode>(Inode{.cached = image, .durable = image});
}

void MemoryDisk::begin_operation() {
  if (!operations_until_crash_) return;
  has_crashed_ = *operations_until_crash_ == 0;
  if (has_crashed_) throw_disk_error("the process has crashed");
  --*operations_until_crash_;
}

void MemoryDisk::store_random_sectors(Inode& inode) {
  // The probability varies, so that a long write is sometimes stored whole or not at all.
  const std::uint64_t threshold = random_() % 5;
  for (const std::size_t index : std::exchange(inode.dirty_sectors, {})) {
    if (random_() % 4 < threshold) inode.store_sector(index);
  }
}

}  // namespace hst::sim
