#include "server/application_command.h"

#include "server/account_keeper.h"

namespace hst::server {
namespace {

// Outlasts the replacement of a failed member.
constexpr Duration kCommitTimeout = std::chrono::seconds{5};

CommandResult make_unknown_result() {
  return {.is_success = false,
          .text = "the log has not committed the command's changes to accounts, so their outcome is unknown"};
}

}  // namespace

void run_application_command(const Context& context, std::string_view request,
                             const Application::CommandCallback& callback) {
  ChangeWatcher& watcher = context.accounts.get_change_watcher();
  // The application may keep its callback for longer than the Server exists.
  const auto handle_result = [&context, &watcher, callback, group = watcher.start_group(),
                              lifetime = watcher.get_lifetime()](CommandResult result) {
    if (lifetime.expired()) return;
    if (result.is_success && group->pending_count > 0) {
      context.timers.add_timer(context.get_time() + kCommitTimeout,
                               [callback] { callback(make_unknown_result()); });
    }
    if (!result.is_success) callback(result);
    watcher.close_group(group, [callback, result = std::move(result)](ChangeOutcome outcome) {
      callback(outcome == ChangeOutcome::kCommitted ? result : make_unknown_result());
    });
  };
  context.application.handle_command(request, handle_result);
}

}  // namespace hst::server
