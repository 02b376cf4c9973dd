#include "tests/system/ring/loop_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "support/child_process.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

bool try_run_command(const std::vector<std::string>& arguments) {
  return ChildProcess({.arguments = arguments, .output_path = "/dev/null"}).wait_for_exit(kTestTimeout) == 0;
}

void run_command(const std::vector<std::string>& arguments) {
  if (!try_run_command(arguments))
    throw std::runtime_error(fmt::format("{} failed", fmt::join(arguments, " ")));
}

}  // namespace

bool LoopDevice::is_permitted() try {
  const TemporaryDirectory directory;
  const LoopDevice device(directory.get_path() / "disk.image", "8M");
  return true;
} catch (const std::runtime_error&) {
  return false;
}

LoopDevice::LoopDevice(std::filesystem::path image_path, const std::string& size,
                       const std::string& mount_options)
    : image_path_(std::move(image_path)),
      mount_point_(image_path_.parent_path() / image_path_.stem()),
      mount_options_("loop,noinit_itable," + mount_options) {
  create_directory(mount_point_);
  run_command({"mkfs.ext4", "-q", "-b", "4096", image_path_, size});
  mount_image();
}

LoopDevice::~LoopDevice() {
  run_ioctl(FITHAW, 0);
  umount2(mount_point_.c_str(), MNT_DETACH);
}

std::uint64_t LoopDevice::read_flush_count() const {
  constexpr int kFlushFieldNumber = 16;  // Documentation/block/stat.rst of Linux.
  struct stat status{};
  EXPECT_EQ(stat(mount_point_.c_str(), &status), 0);
  std::ifstream file(fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev)));
  std::uint64_t value = 0;
  for (int number = 1; number <= kFlushFieldNumber; ++number) file >> value;
  return value;
}

void LoopDevice::set_frozen(bool is_frozen) const {
  EXPECT_EQ(run_ioctl(is_frozen ? FIFREEZE : FITHAW, 0), 0);
}

void LoopDevice::shut_down() const {
  constexpr unsigned long kShutdownRequest = _IOR('X', 125, std::uint32_t);  // EXT4_IOC_SHUTDOWN.
  constexpr std::uint32_t kNoLogFlush = 2;
  EXPECT_EQ(run_ioctl(kShutdownRequest, kNoLogFlush), 0);
}

void LoopDevice::lose_power() {
  const std::string old_path = image_path_;
  run_command({"cp", "--sparse=always", old_path, image_path_ += ".copy"});
  umount2(mount_point_.c_str(), MNT_DETACH);
  mount_image();
}

int LoopDevice::run_ioctl(unsigned long request, std::uint32_t argument) const {
  const int descriptor = open(mount_point_.c_str(), O_RDONLY | O_CLOEXEC);
  struct stat root{};
  struct stat parent{};
  // The request must never reach the file system that holds the mount point.
  const bool is_mounted = fstat(descriptor, &root) == 0 && fstatat(descriptor, "..", &parent, 0) == 0 &&
                          root.st_dev != parent.st_dev;
  const int result = is_mounted ? ioctl(descriptor, request, &argument) : -1;
  close(descriptor);
  return result;
}

void LoopDevice::mount_image() const {
  run_command({"mount", "-o", mount_options_, image_path_, mount_point_});
}

}  // namespace hst
