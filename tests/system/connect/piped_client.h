#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include <csignal>

#include "support/files.h"
#include "tests/system/connect/echo_cluster.h"

namespace hst {

// `hst connect` with a pipe as stdin, which stays open until finish_input().
class PipedClient {
 public:
  explicit PipedClient(const EchoCluster& cluster, std::vector<std::string> options = {}) {
    int descriptors[2];
    EXPECT_EQ(pipe2(descriptors, O_CLOEXEC), 0);
    const OwnedDescriptor read_end{descriptors[0]};
    write_end_ = OwnedDescriptor{descriptors[1]};
    std::vector<std::string> arguments = cluster.make_connect_arguments(std::move(options));
    arguments.insert(arguments.begin(), HST_PROGRAM_PATH);
    process_.emplace(
        ProcessOptions{arguments, "/dev/fd/" + std::to_string(read_end.get()), output_path_, error_path_});
    std::signal(SIGPIPE, SIG_IGN);
  }

  bool try_write_input(std::string_view text) {
    return write(write_end_.get(), text.data(), text.size()) == std::ssize(text);
  }
  void write_input(std::string_view text) { EXPECT_TRUE(try_write_input(text)); }
  void finish_input() { write_end_ = OwnedDescriptor{}; }
  void send_signal(int signal) { process_->send_signal(signal); }
  ChildProcess& get_process() { return *process_; }
  bool wait_for_output(std::size_t size) {
    return wait_until([&] { return file_size(output_path_) >= size; });
  }
  bool wait_for_error_text(std::string_view text) {
    return wait_until([&] { return read_file(error_path_).find(text) != std::string::npos; });
  }
  ProgramResult wait_for_result() {
    return {process_->wait_for_exit(kTestTimeout).value_or(-1), read_file(output_path_),
            read_file(error_path_)};
  }

 private:
  TemporaryDirectory directory_;
  std::filesystem::path output_path_ = directory_.write_file("output", "");
  std::filesystem::path error_path_ = directory_.write_file("errors", "");
  OwnedDescriptor write_end_;
  std::optional<ChildProcess> process_;
};

}  // namespace hst
