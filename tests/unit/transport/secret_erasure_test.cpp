#include <gtest/gtest.h>

#include <algorithm>

#include "connection/channel.h"
#include "crypto/handshake.h"
#include "crypto/key_schedule.h"
#include "peer/offer_queue.h"

namespace hst::core {
namespace {

// The storage outlives the object, as freed memory does.
template <typename Object>
void expect_erasure(const std::vector<ByteView>& secrets,
                    const std::function<Object*(void*)>& construct_object) {
  alignas(Object) std::array<std::uint8_t, sizeof(Object)> storage{};
  const auto count_secrets = [&] {
    Bytes content(storage.size());
    std::copy_n(static_cast<const volatile std::uint8_t*>(storage.data()), content.size(), content.begin());
    return std::ranges::count_if(
        secrets, [&](ByteView secret) { return !std::ranges::search(content, secret).empty(); });
  };
  Object* object = construct_object(storage.data());
  EXPECT_EQ(count_secrets(), std::ssize(secrets));
  std::destroy_at(object);
  EXPECT_EQ(count_secrets(), 0);
}

TEST(SecretErasureTest, DestroyedObjectsKeepNoKeyMaterial) {
  const Secret secret = derive_status_secret({});
  const EpochKeys keys = derive_epoch_keys(secret);
  EndpointContext context{
      {.credentials = create_tls_credentials({create_authority("a", 1h).certificate_pem})}, {}};
  expect_erasure<Channel>({secret, keys.client_to_server.key, keys.server_to_client.key}, [&](void* storage) {
    return new (storage) Channel(context, Side::kServer, {.secret = secret}, {});
  });
  expect_erasure<Handshake::Complete>(
      {secret}, [&](void* storage) { return new (storage) Handshake::Complete{secret}; });
  expect_erasure<OfferQueue::Entry>({secret}, [&](void* storage) {
    return new (storage) OfferQueue::Entry{.offer = OfferMessage{.secret = secret}};
  });
}

}  // namespace
}  // namespace hst::core
