#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "runtime/node_log.h"
#include "runtime/ring_worker.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst::runtime {
namespace {

// As Docker's default profile does. It affects only the calling thread, and those that it starts.
bool refuse_io_uring() {
  sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  const sock_fprog program{.len = std::size(filter), .filter = filter};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(RefusedRingTest, NodeCommitsOnAThread) {
  const TemporaryDirectory directory;
  std::thread([&] {
    ASSERT_TRUE(refuse_io_uring());
    EventLoop loop;
    auto file_system = make_posix_file_system(directory.get_path());
    EXPECT_THAT(get_error_message([&] { create_ring_worker(loop, *file_system, {}); }),
                testing::HasSubstr("cannot set up io_uring"));
    DeliveryLog store(*file_system,
                      {.commit_worker_factory = make_commit_worker_factory(loop, *file_system)});
    store.append_record({.end_offset = StreamOffset{1}});
    const std::uint64_t position = store.submit_batch();
    EXPECT_TRUE(wait_until([&] { return store.poll_committed_position() >= position; }));
  }).join();
}

}  // namespace
}  // namespace hst::runtime
