#pragma once

#include "controller/protocol.h"
#include "server/line_channel.h"

namespace hst::controller {

// One link, on either side.
class MessageChannel {
 public:
  MessageChannel(Endpoint& endpoint, ConnectionHandle handle)
      : endpoint_(&endpoint), handle_(handle), lines_(endpoint, handle) {}

  ConnectionHandle get_handle() const { return handle_; }
  void send_message(const Message& message) { lines_.write_line(encode_message(message)); }

  // Call it on Readable and Writable. It aborts the link if a message is malformed, or if `handle_message`
  // throws Error. The channel must exist until the call returns.
  void exchange_messages(const auto& handle_message) try {
    lines_.flush_output();
    while (const std::optional<std::string> line = lines_.read_line()) handle_message(decode_message(*line));
  } catch (const Error& error) {
    endpoint_->abort(handle_, error.what());
  }

 private:
  Endpoint* endpoint_;
  ConnectionHandle handle_;
  LineChannel lines_;
};

}  // namespace hst::controller
