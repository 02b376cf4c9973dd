#include "server/line_channel.h"

#include <utility>

namespace hst {
namespace {

constexpr std::size_t kMaxBufferSize = std::size_t{64} << 20;

}  // namespace

// A partial line is consumed too, because a line may be larger than the receive window.
std::optional<std::string> LineChannel::read_line() {
  const std::string_view unread = to_text(endpoint_->peek(handle_));
  if (unread.empty()) return std::nullopt;
  const std::size_t newline_index = unread.find('\n');
  const bool is_complete = newline_index != std::string_view::npos;
  input_ += unread.substr(0, newline_index);
  endpoint_->consume(handle_, is_complete ? newline_index + 1 : unread.size());
  if (const auto info = endpoint_->get_info(handle_)) endpoint_->acknowledge(handle_, info->consumed_offset);

  if (input_.size() > kMaxBufferSize) {
    endpoint_->abort(handle_, "a control message exceeds 64 MiB");
    return std::nullopt;
  }
  return is_complete ? std::optional{std::exchange(input_, {})} : std::nullopt;
}

void LineChannel::write_line(std::string_view line) {
  if (output_.size() + line.size() > kMaxBufferSize) {
    endpoint_->abort(handle_, "unsent control messages exceed 64 MiB");
    return;
  }
  output_.append(line).push_back('\n');
  flush_output();
}

void LineChannel::flush_output() {
  if (!output_.empty()) output_.erase(0, endpoint_->write(handle_, to_bytes(output_)).size);
}

}  // namespace hst
