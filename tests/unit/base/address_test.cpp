#include "hst/address.h"

#include <gmock/gmock.h>
#include <netinet/in.h>

#include "hst/error.h"

namespace hst {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(AddressTest, RoundTripsThroughTextAndSockaddr) {
  for (const std::string_view text : {"192.0.2.1:7000", "0.0.0.0:0", "[2001:db8::1]:65535", "[::]:1"}) {
    SCOPED_TRACE(text);
    const SocketAddress address = parse_address(text);
    EXPECT_EQ(to_string(address), text);
    EXPECT_EQ(address.is_ipv4(), !text.starts_with('['));
    EXPECT_EQ(resolve_address(text), address);
    sockaddr_storage storage;
    EXPECT_EQ(to_sockaddr(address, storage), address.is_ipv4() ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    EXPECT_EQ(from_sockaddr(reinterpret_cast<const sockaddr&>(storage)), address);
  }
}

TEST(AddressTest, MappedAddressEqualsItsIpv4Form) {
  EXPECT_EQ(parse_address("[::ffff:192.0.2.1]:80"), parse_address("192.0.2.1:80"));
}

TEST(AddressTest, RecognizesLoopbackAddresses) {
  for (const char* text : {"127.0.0.1:1", "127.255.1.2:1", "[::1]:1", "[::ffff:127.0.0.1]:1"})
    EXPECT_TRUE(parse_address(text).is_loopback()) << text;
  for (const char* text : {"0.0.0.0:1", "0.0.0.1:1", "128.0.0.1:1", "[::]:1", "[::7f00:1]:1", "[1::1]:1"})
    EXPECT_FALSE(parse_address(text).is_loopback()) << text;
}

TEST(AddressTest, ErrorNamesTheCause) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"", "HOST:PORT"},
      {"192.0.2.1", "HOST:PORT"},
      {":80", "HOST:PORT"},
      {"[::1]", "HOST:PORT"},
      {"192.0.2.1:", "port must"},
      {"192.0.2.1:65536", "port must"},
      {"192.0.2.1:-1", "port must"},
      {"192.0.2.1:80x", "port must"},
      {"::1:80", "brackets"},
      {"192.0.2:80", "numeric"},
      {"[192.0.2.1]:80", "numeric"},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.first);
    const auto matcher = ThrowsMessage<Error>(HasSubstr(test_case.second));
    EXPECT_THAT([&] { parse_address(test_case.first); }, matcher);
    EXPECT_THAT([&] { resolve_address(test_case.first); }, matcher);
  }
}

TEST(AddressTest, OnlyResolveAddressAcceptsHostNames) {
  EXPECT_THROW(parse_address("localhost:7000"), Error);
  EXPECT_EQ(to_string(resolve_address("localhost:7000")), "127.0.0.1:7000");
}

}  // namespace
}  // namespace hst
