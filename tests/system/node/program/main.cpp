// The venue's application with each extension point of run_server().
#include <fstream>
#include <thread>

#include "apps/venue/application.h"
#include "support/cpu_time.h"

namespace {

// Accepts the token "password" from another thread.
class PasswordAuthenticator final : public hst::Authenticator {
 public:
  explicit PasswordAuthenticator(hst::Runtime& runtime) : runtime_(runtime) {}

  void authenticate_logon(const hst::AuthenticationRequest& request, Callback callback) override {
    if (request.token != "password")
      return runtime_.get_token_authenticator().authenticate_logon(request, std::move(callback));
    thread_ = std::jthread([this, callback] {
      runtime_.get_loop().post([callback] { callback(hst::Authenticated{"alice"}); });
    });
  }

 private:
  hst::Runtime& runtime_;
  std::jthread thread_;
};

void spend_cpu_time(hst::Duration duration) {
  for (const hst::Duration end = hst::read_thread_cpu_time() + duration; hst::read_thread_cpu_time() < end;) {
  }
}

class CustomApplication final : public hst::venue::VenueApplication {
 public:
  // A sync does not return while the file `hang_directory`/NODE exists. It then creates NODE.hanging.
  explicit CustomApplication(hst::Runtime& runtime) : VenueApplication(runtime.get_cluster().settings, 1) {
    const std::string path =
        runtime.get_settings().get("hang_directory").as_string() + '/' + runtime.get_node().name;
    runtime.set_authenticator(std::make_unique<PasswordAuthenticator>(runtime));
    runtime.get_loop().set_batch_callback([] {});  // It must not replace the Server's.
    runtime.wrap_log_file_system([path](std::unique_ptr<hst::LogFileSystem> file_system) {
      return hst::intercept_syncs(std::move(file_system), [path] {
        for (; std::filesystem::exists(path); std::this_thread::sleep_for(std::chrono::milliseconds{50}))
          std::ofstream{path + ".hanging"}.close();
      });
    });
  }

  void handle_command(std::string_view account, const CommandCallback& callback) override {
    ++command_count_;
    callback({.text = std::to_string(get_server().find_sessions(account).size()) + " sessions"});
  }
  void collect_metrics(hst::MetricWriter& writer) const override {
    writer.write_values("custom_commands_total", "Commands.", "label", {{"a\"\nb", command_count_}});
    writer.write_value("invalid name", "Omitted.", 1);
    spend_cpu_time(std::chrono::milliseconds{2});
  }

 private:
  std::uint64_t command_count_ = 0;
};

}  // namespace

int main(int argument_count, char** arguments) {
  return hst::run_server<CustomApplication>(argument_count, arguments);
}
