#pragma once

#include <memory>
#include <string>

#include "hst/credentials.h"

namespace hst {

// Paths of PEM files, such as those that `hst init` creates.
struct CredentialFiles {
  std::string authority_file;
  std::string certificate_file;  // Empty for an anonymous client.
  std::string private_key_file;  // Empty if certificate_file also contains the key.
};

// Reads the files and calls create_tls_credentials(). Throws Error.
std::shared_ptr<const Credentials> load_tls_credentials(const CredentialFiles& files);

}  // namespace hst
