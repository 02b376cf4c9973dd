#pragma once

#include <functional>
#include <memory>

#include "hst/credentials.h"

namespace hst::sim {

// Spends that share of the CPU time of a handshake with certificates.
using HandshakeCostCallback = std::function<void(double share)>;

// A handshake with the flights and sizes of TLS 1.3 and no public-key operation. Its secrets are a function
// of both sides' `seed` and of the number of handshakes that each has created.
std::shared_ptr<const Credentials> create_simulated_credentials(
    const PeerIdentity& identity, std::uint64_t seed, HandshakeCostCallback accept_callback = [](double) {},
    HandshakeCostCallback connect_callback = [](double) {});

// Real TLS under one authority for the whole process. OpenSSL draws its own randomness, so runs differ.
std::shared_ptr<const Credentials> issue_tls_credentials(const PeerIdentity& identity);

}  // namespace hst::sim
