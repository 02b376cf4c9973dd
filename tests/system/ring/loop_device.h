#pragma once

#include <filesystem>
#include <string>

namespace hst {

// A journaled ext4 file system in the file `image_path`, mounted beside it. It needs root.
class LoopDevice {
 public:
  static bool is_permitted();

  LoopDevice(std::filesystem::path image_path, const std::string& size,
             const std::string& mount_options = "rw");
  ~LoopDevice();
  LoopDevice(const LoopDevice&) = delete;
  LoopDevice& operator=(const LoopDevice&) = delete;

  const std::filesystem::path& get_mount_point() const { return mount_point_; }
  // The cache flushes that the device has completed.
  std::uint64_t read_flush_count() const;
  // Every write to a frozen file system waits.
  void set_frozen(bool is_frozen) const;
  // Every later write fails with EIO.
  void shut_down() const;
  // Mounts a copy of the image, which lacks what is only in the page cache.
  void lose_power();

 private:
  int run_ioctl(unsigned long request, std::uint32_t argument) const;
  void mount_image() const;

  std::filesystem::path image_path_;
  const std::filesystem::path mount_point_;
  const std::string mount_options_;
};

}  // namespace hst
