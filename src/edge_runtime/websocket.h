#pragma once

#include <memory>
#include <string>

#include "hst/types.h"

namespace hst::edge {

// The server's side of a WebSocket connection, without I/O, on Boost.Beast (journal/edge.md). Its binary
// messages form one byte stream.
class WebSocket {
 public:
  struct Callbacks {
    std::function<void(ByteView)> send_bytes;  // To the transport.
    std::function<void(ByteView)> handle_data;
  };

  // Without `allowed_origins`, a page must come from the host that it connects to. A request without an
  // Origin header is no browser's, and is always allowed. `allowed_origins` must outlive this object.
  WebSocket(const std::vector<std::string>& allowed_origins, Callbacks callbacks);
  ~WebSocket();

  // `input` starts with the HTTP request.
  void handle_input(ByteView input);
  // Both have no effect before the upgrade or after has_ended(), and must not be called from a callback.
  void send_data(ByteView data);
  void close();
  // The request was refused, or either side has closed.
  bool has_ended() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst::edge
