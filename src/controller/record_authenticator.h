#pragma once

#include <openssl/types.h>

#include <memory>

#include "controller/records.h"

namespace hst::controller {

// Computes the tags with which a controller recognizes its cluster's records in a node's view. Only
// controllers have the secret. A forger must test each guess on a new subscription, so 64 bits suffice.
class RecordAuthenticator {
 public:
  explicit RecordAuthenticator(const Secret& secret);

  // It covers the key, the value and the origin.
  std::uint64_t compute_tag(std::string_view key, const Record& record) const;
  // No record has the empty key.
  std::uint64_t compute_version_tag(const Version& version) const {
    return compute_tag({}, {.origin = version});
  }

 private:
  std::shared_ptr<EVP_MAC_CTX> context_;
};

}  // namespace hst::controller
