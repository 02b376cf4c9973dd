// Decides at an admission node which account a logon request belongs to.
#pragma once

#include <functional>
#include <string>
#include <variant>

#include "hst/address.h"
#include "hst/credentials.h"
#include "hst/reason.h"

namespace hst {

struct AuthenticationRequest {
  std::string token;
  SocketAddress client_address;
  PeerIdentity client_identity;
};

struct Authenticated {
  std::string account;  // 1 to 64 bytes without an ASCII control character.
  Bytes attributes;     // For Application::create_session(), such as a credit limit.
};

// The client receives the Reason of a rejection.
using AuthenticationResult = std::variant<Authenticated, Reason>;

class Authenticator {
 public:
  using Callback = std::function<void(AuthenticationResult)>;

  virtual ~Authenticator() = default;
  // Must not block. Call `callback` now or later, on the server's thread. It has no effect after
  // logon_timeout, or once the connection or the Server is gone.
  virtual void authenticate_logon(const AuthenticationRequest& request, Callback callback) = 0;
};

}  // namespace hst
