#pragma once

#include <hst/feed_types.h>

#include <filesystem>
#include <functional>
#include <vector>

#include "descriptor.h"
#include "order.h"

namespace exchange {

// The sequence in which the engine matches orders. The feed orders only the records of one connection, so
// reading it again could produce other trades. The file has lines of tab-separated fields:
//
//   order ACCOUNT CONNECTION_ID ORDER
//   cursor FEED_CURSOR                  Commits the preceding orders.
class Journal {
 public:
  // Creates or locks the file, passes each committed order to `replay_order`, and removes an uncommitted
  // tail.
  Journal(const std::filesystem::path& path, const std::function<void(const AcceptedOrder&)>& replay_order);

  const hst::FeedCursor& get_recovered_cursor() const { return recovered_cursor_; }
  // Returns when `orders` and `cursor` are durable. After a crash, the journal has both or neither.
  void commit_orders(const std::vector<AcceptedOrder>& orders, const hst::FeedCursor& cursor);

 private:
  // Returns the size of the committed part.
  off_t replay_file(const std::function<void(const AcceptedOrder&)>& replay_order);

  const std::string path_;
  Descriptor file_;
  hst::FeedCursor recovered_cursor_;
};

}  // namespace exchange
