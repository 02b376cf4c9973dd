// A commit whose write ends long after the time in its batch header.
#include "storage/forwarding_file_system.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// Writes 100 MB/s, and sets the change time at the end.
class SlowWriteFileSystem final : public storage::ForwardingFileSystem {
 public:
  SlowWriteFileSystem(std::unique_ptr<LogFileSystem> base, TimePoint& now)
      : ForwardingFileSystem(std::move(base)), now_(now) {}

  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    return std::make_unique<File>(ForwardingFileSystem::create_file(name), now_);
  }

 private:
  struct File final : storage::ForwardingFile {
    File(std::unique_ptr<LogFile> base, TimePoint& clock) : ForwardingFile(std::move(base)), now(clock) {}
    void write_at(std::uint64_t offset, ByteView bytes) override {
      now += std::ssize(bytes) * 10ns;
      ForwardingFile::write_at(offset, bytes);
    }
    TimePoint& now;
  };

  TimePoint& now_;
};

TEST(SlowWriteTest, CrashAfterLargeCommitIsNotTakenForRestore) {
  constexpr std::size_t kOrderSize = 1 << 20;
  TimePoint now;
  SlowWriteFileSystem file_system(std::make_unique<sim::MemoryDisk>(1, [&] { return now; }), now);
  std::optional<DeliveryLog> log(std::in_place, file_system, DeliveryLogConfig{});
  const Incarnation incarnation = log->get_incarnation();
  const std::string order(kOrderSize, 'x');
  log->append_record(make_record(1, 0, order));
  log->flush_records();
  log.emplace(file_system, DeliveryLogConfig{});
  EXPECT_EQ(log->find_delivery(make_ownership(1, incarnation), {}), make_delivered_answer(kOrderSize));
}

}  // namespace
}  // namespace hst
