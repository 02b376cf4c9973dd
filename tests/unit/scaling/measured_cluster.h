// A cluster that counts the work of an operation: basic blocks, messages and links. The counts are exact, so
// they do not depend on the machine's load.
#pragma once

#include "hst/account_store.h"
#include "tests/unit/replication/group_fixture.h"

namespace hst::replication_test {

struct Work {
  // Of the busiest node.
  std::uint64_t max_block_count = 0;
  std::size_t max_message_count = 0;
  std::size_t max_link_count = 0;
  // Of all nodes.
  std::size_t link_count = 0;
  std::size_t message_count = 0;
};

class MeasuredCluster : public GroupFixture {
 public:
  explicit MeasuredCluster(std::size_t node_count);

  // The work of the running processes since the last call, or since their start.
  Work take_work();
  // Runs until the activity after a start has ended, and discards its work.
  void settle();
  // Node 0 becomes the owner of all partitions. From then on, each owner releases an account to any claimant.
  void create_registry();
  void claim_accounts(std::size_t node_index, std::size_t account_count,
                      const std::vector<std::size_t>& hints);
  bool wait_for_accounts();
  // A node outside the groups of node 0's and `node_index`'s logs.
  std::size_t find_unrelated_node(std::size_t node_index);

 private:
  void serve_accounts(Process& process);

  std::map<const Process*, Work> totals_;
  std::size_t awaited_count_ = 0;
};

}  // namespace hst::replication_test
