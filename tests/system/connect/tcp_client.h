#pragma once

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

#include "support/files.h"
#include "tests/support/program.h"

namespace hst {

class TcpClient {
 public:
  explicit TcpClient(const SocketAddress& address) : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const timeval timeout{.tv_sec = kTestTimeout / std::chrono::seconds{1}};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(socket_.get(), SOL_SOCKET, option, &timeout, sizeof timeout);
    sockaddr_storage storage;
    EXPECT_EQ(connect(socket_.get(), reinterpret_cast<sockaddr*>(&storage), to_sockaddr(address, storage)),
              0);
  }

  // Sends `text` and returns as many bytes of the response.
  std::string exchange_text(std::string_view text) {
    const auto sender =
        std::async(std::launch::async, send, socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
    std::string response(text.size(), 0);
    EXPECT_EQ(recv(socket_.get(), response.data(), response.size(), MSG_WAITALL), std::ssize(text));
    return response;
  }
  void send_text(std::string_view text) { send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL); }
  void finish_sending() { shutdown(socket_.get(), SHUT_WR); }
  void reset_connection() {
    const linger option{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
    socket_ = OwnedDescriptor{};
  }
  // Returns zero for an EOF, and otherwise errno.
  int wait_for_end() {
    char byte = 0;
    const ssize_t size = recv(socket_.get(), &byte, 1, 0);
    EXPECT_LE(size, 0);
    return size == 0 ? 0 : errno;
  }

  // Returns the bytes before the EOF or the error.
  std::string read_until_end() {
    std::string text;
    std::array<char, 1 << 16> buffer;
    for (ssize_t size = 0; (size = recv(socket_.get(), buffer.data(), buffer.size(), 0)) > 0;)
      text.append(buffer.data(), size);
    return text;
  }
  const OwnedDescriptor& get_socket() const { return socket_; }

 private:
  OwnedDescriptor socket_;
};

inline SocketAddress wait_for_address(const RunningProgram& bridge) {
  EXPECT_TRUE(wait_until([&] { return bridge.read_output().ends_with('\n'); })) << bridge.read_errors();
  const std::string output = bridge.read_output();
  const std::string line = output.substr(0, output.find('\n'));
  return parse_address(line.substr(line.rfind(' ') + 1));
}

}  // namespace hst
