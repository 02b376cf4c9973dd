// Runs an Application as a node of a cluster: the cluster file, credentials, directory, log, metrics and
// signals. Link hst::server, or use the pkg-config package hst-server.
#pragma once

#include <functional>
#include <memory>

#include "hst/cluster_file.h"
#include "hst/event_loop.h"
#include "hst/log_file_system.h"
#include "hst/server.h"
#include "hst/state_codec.h"

namespace hst {

// What the process offers to its Application, which it outlives.
class Runtime {
 public:
  using FileSystemWrapper = std::function<std::unique_ptr<LogFileSystem>(std::unique_ptr<LogFileSystem>)>;

  // As it was when the node started.
  virtual const ClusterConfig& get_cluster() const = 0;
  virtual const ClusterNode& get_node() const = 0;
  // The cluster file's [application] table, which may be empty. A key that the ApplicationFactory does not
  // look up is an error.
  virtual const TomlValue& get_settings() const = 0;
  // The server's thread, for the application's descriptors and timers. Other threads call its post().
  virtual EventLoop& get_loop() = 0;
  // Zero until Application::handle_start().
  virtual SocketStatistics get_socket_statistics() const = 0;
  // The default Authenticator, which accepts the tokens of `hst token`.
  virtual Authenticator& get_token_authenticator() = 0;

  // Only the ApplicationFactory may call these two.
  virtual void set_authenticator(std::unique_ptr<Authenticator> authenticator) = 0;
  // The log uses the result of `wrapper`, which receives the file system of the node's log_directory.
  virtual void wrap_log_file_system(FileSystemWrapper wrapper) = 0;

 protected:
  ~Runtime() = default;
};

// It runs again, after the Application's destruction, if the node was cut off until its log was sealed.
using ApplicationFactory = std::function<std::unique_ptr<Application>(Runtime&)>;

// The whole of main(): takes the options of `hst node`, prints "ready", serves until a signal ends the node,
// and returns the exit status.
int run_server(int argument_count, const char* const* arguments, const ApplicationFactory& factory);

// For an Application whose constructor takes the Runtime.
template <std::derived_from<Application> ApplicationType>
int run_server(int argument_count, const char* const* arguments) {
  return run_server(argument_count, arguments,
                    [](Runtime& runtime) { return std::make_unique<ApplicationType>(runtime); });
}

}  // namespace hst
