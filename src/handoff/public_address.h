// Applies EndpointConfig::public_address_selector to the addresses that a server tells a client.
#pragma once

#include "hst/endpoint_config.h"
#include "hst/replicated_store.h"

namespace hst::core {

inline SocketAddress select_public_address(const EndpointConfig& config, const SocketAddress& public_address,
                                           const SocketAddress& client_address) {
  return config.public_address_selector ? config.public_address_selector(public_address, client_address)
                                        : public_address;
}

inline LogGroup select_member_addresses(const EndpointConfig& config, LogGroup group,
                                        const SocketAddress& client_address) {
  for (auto& member : group.members)
    member.public_address = select_public_address(config, member.public_address, client_address);
  return group;
}

}  // namespace hst::core
