#include "apps/cluster/token_command.h"

#include "hst/cluster_credentials.h"
#include "support/errors.h"
#include "support/files.h"

namespace hst {
namespace {

struct TokenOptions {
  std::filesystem::path cluster_path;
  std::string account;
  Duration validity = std::chrono::hours{24};
  std::filesystem::path output_path;
};

int run_token(const TokenOptions& options) {
  if (options.validity < std::chrono::seconds{1}) throw_invalid_input("--validity must be at least 1s");
  const std::string line =
      issue_token(load_cluster_file(options.cluster_path), options.account, options.validity) + '\n';
  if (options.output_path.empty()) {
    fmt::print("{}", line);
  } else {
    write_file_atomically(options.output_path, line, kSecretFileMode);
  }
  return kExitSuccess;
}

}  // namespace

Command make_token_command() {
  const auto options = std::make_shared<TokenOptions>();
  return {
      .name = "token",
      .summary = "Sign a logon token for one account",
      .details =
          "A terminal that has a token needs no signing key, and so cannot use another account.\n\n"
          "Example:\n  hst token --cluster cluster.toml --account alice --output-file alice.token\n"
          "  hst connect --cluster cluster.toml --token-file alice.token",
      .options = {{"--cluster", &options->cluster_path, "Cluster file", Presence::kRequired},
                  {"--account", &options->account, "Account that the token logs on as", Presence::kRequired},
                  {"--validity", &options->validity, "How long the token can start connections"},
                  {"--output-file", &options->output_path,
                   "Replace this file, with mode 0600 (default: stdout)"}},
      .run = [options] { return run_token(*options); }};
}

}  // namespace hst
