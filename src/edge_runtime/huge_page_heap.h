#pragma once

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace hst::edge {

// Puts the main thread's heap on transparent huge pages. Each order touches the state of another connection,
// which is spread over a dozen small pages (journal/edge-throughput.md).
class HugePageHeap {
 public:
  HugePageHeap() {
    // The kernel maps a huge page only if the heap already spans it.
    mallopt(M_TOP_PAD, 16 * kHugePageSize);
    // M_TOP_PAD also ends glibc's own adjustment of this threshold.
    mallopt(M_MMAP_THRESHOLD, 2 * kHugePageSize);
  }

  // Call it in each iteration. It makes a system call only if the heap has grown.
  void advise_new_pages() {
    char* const end = get_heap_end();
    if (end > advised_end_) madvise(advised_end_, end - advised_end_, MADV_HUGEPAGE);
    advised_end_ = end;
  }

 private:
  static constexpr int kHugePageSize = 2 << 20;

  // Rounded down to a huge page.
  static char* get_heap_end() {
    auto* const end = static_cast<char*>(sbrk(0));
    return end - reinterpret_cast<std::uintptr_t>(end) % kHugePageSize;
  }

  char* advised_end_ = get_heap_end();
};

}  // namespace hst::edge
