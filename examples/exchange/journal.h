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
//   disconnect ACCOUNT CONNECTION_ID
//   cursor FEED_CURSOR                  Commits the preceding lines.
class Journal {
 public:
  // Creates or locks the file, passes each committed input to `replay_input`, and removes an uncommitted
  // tail.
  Journal(const std::filesystem::path& path, const std::function<void(const EngineInput&)>& replay_input);

  const hst::FeedCursor& get_recovered_cursor() const { return recovered_cursor_; }
  // Returns when `inputs` and `cursor` are durable. After a crash, the journal has both or neither.
  void commit_inputs(const std::vector<EngineInput>& inputs, const hst::FeedCursor& cursor);

 private:
  // Returns the size of the committed part.
  off_t replay_file(const std::function<void(const EngineInput&)>& replay_input);

  const std::string path_;
  Descriptor file_;
  hst::FeedCursor recovered_cursor_;
};

}  // namespace exchange
