// A FIX 4.4 gateway that takes the role of `hst node` for one gateway of a cluster. See docs/fix.md.
#include <fmt/core.h>
#include <hst/credential_files.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "gateway.h"

namespace {

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file{path};
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  return {std::istreambuf_iterator{file}, {}};
}

hst::Secret read_secret(const std::filesystem::path& path) {
  const std::string digits = read_file(path);
  hst::Secret secret;
  if (std::strspn(digits.c_str(), "0123456789abcdefABCDEF") != 2 * secret.size())
    throw std::runtime_error(
        fmt::format("{}: expected {} hexadecimal digits", path.string(), 2 * secret.size()));
  for (std::size_t index = 0; index < secret.size(); ++index)
    secret[index] = std::stoi(digits.substr(2 * index, 2), nullptr, 16);
  return secret;
}

std::string get_name(const toml::table& node) { return node["name"].value_or(""); }

hst::SocketAddress get_address(const toml::table& node, std::string_view key) {
  return hst::resolve_address(node[key].value_or(node["address"].value_or(std::string{})));
}

std::vector<toml::table> list_gateways(const toml::table& cluster) {
  std::vector<toml::table> gateways;
  for (std::size_t index = 0; const toml::table* node = cluster["nodes"][index].as_table(); ++index) {
    if ((*node)["role"] == "gateway") gateways.push_back(*node);
  }
  return gateways;
}

fix::GatewayConfig load_config(const std::filesystem::path& cluster_path, const std::string& name) {
  const toml::table cluster = toml::parse(read_file(cluster_path));
  const std::vector<toml::table> gateways = list_gateways(cluster);
  const auto self = std::ranges::find(gateways, name, get_name);
  if (self == gateways.end() || gateways.size() < 2)
    throw std::runtime_error(
        fmt::format("{} must list the gateway \"{}\" and at least one other", cluster_path.string(), name));
  const toml::table& next = self + 1 == gateways.end() ? gateways.front() : self[1];

  const std::filesystem::path directory = cluster_path.parent_path();
  const std::filesystem::path credentials =
      directory / cluster["credentials_directory"].value_or("credentials");
  return {.name = name,
          .listen_address = get_address(*self, "listen_address"),
          .credentials = hst::load_tls_credentials(
              {credentials / "authority.pem", credentials / "nodes" / (name + ".pem")}),
          .status_secret = read_secret(credentials / "nodes" / (name + ".status-secret")),
          .log_directory = directory / (*self)["log_directory"].value_or("logs/" + name),
          .next_gateway = {get_name(next), get_address(next, "peer_address"),
                           get_address(next, "public_address")}};
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "Usage: fix_gateway CLUSTER_FILE GATEWAY_NAME\n");
    return 2;
  }
  try {
    hst::EventLoop loop;
    fix::Gateway gateway{loop, load_config(arguments[1], arguments[2])};
    fmt::print("ready\n");
    std::fflush(stdout);
    loop.run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "fix_gateway: {}\n", error.what());
    return 1;
  }
}
