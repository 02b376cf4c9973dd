#include "hst/credential_files.h"

#include <fmt/core.h>

#include <cstring>
#include <fstream>

#include "hst/error.h"

namespace hst {
namespace {

constexpr std::streamsize kMaxFileSize = 1 << 20;

std::string read_pem_file(std::string_view parameter, const std::string& path) {
  std::string text(kMaxFileSize + 1, '\0');
  std::ifstream file(path);
  file.read(text.data(), kMaxFileSize + 1);
  if (file.eof()) return text.substr(0, file.gcount());
  const char* cause = file ? "it exceeds 1 MiB" : std::strerror(errno);
  throw Error(ErrorKind::kCredentials, fmt::format("cannot read {}={:?}: {}", parameter, path, cause));
}

}  // namespace

std::shared_ptr<const Credentials> load_tls_credentials(const CredentialFiles& files) {
  TlsConfig config{.authority_pem = read_pem_file("authority_file", files.authority_file)};
  if (!files.certificate_file.empty())
    config.certificate_pem = read_pem_file("certificate_file", files.certificate_file);
  config.private_key_pem = files.private_key_file.empty()
                               ? config.certificate_pem
                               : read_pem_file("private_key_file", files.private_key_file);
  return create_tls_credentials(config);
}

}  // namespace hst
