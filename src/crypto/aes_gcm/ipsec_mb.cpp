// Without this macro, the header omits the alignment that the library was built with.
#define LINUX
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "base/check.h"
#include "crypto/aes_gcm.h"

namespace hst {
namespace {

static_assert(alignof(gcm_key_data) == 64);

// Holds the functions for this processor. They keep no state in the manager, so all threads share it.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const shared_manager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    HST_CHECK(manager != nullptr, "cannot allocate the ipsec-mb manager");
    init_mb_mgr_auto(manager, nullptr);
    HST_CHECK(imb_get_errno(manager) == 0,
              "cannot initialize ipsec-mb: {}; build with -DHST_USE_IPSEC_MB=OFF",
              imb_get_strerror(imb_get_errno(manager)));
    return manager;
  }();
  return shared_manager;
}

}  // namespace

struct AesGcm::State {
  gcm_key_data key_schedule{};
  gcm_context_data context{};
  const IMB_MGR* manager = get_manager();
};

AesGcm::AesGcm(const Key& key) : state_(std::make_unique<State>()) { set_key(key); }
AesGcm::~AesGcm() { OPENSSL_cleanse(state_.get(), sizeof(State)); }

void AesGcm::set_key(const Key& key) {
  IMB_AES128_GCM_PRE(state_->manager, key.data(), &state_->key_schedule);
}

AesGcm::Tag AesGcm::encrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                                    std::uint8_t* output) {
  Tag tag{};
  IMB_AES128_GCM_ENC(state_->manager, &state_->key_schedule, &state_->context, output, input.data(),
                     input.size(), nonce.data(), associated_data.data(), associated_data.size(), tag.data(),
                     tag.size());
  return tag;
}

bool AesGcm::decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, Tag tag,
                             std::uint8_t* output) {
  Tag expected_tag{};
  IMB_AES128_GCM_DEC(state_->manager, &state_->key_schedule, &state_->context, output, input.data(),
                     input.size(), nonce.data(), associated_data.data(), associated_data.size(),
                     expected_tag.data(), expected_tag.size());
  return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
}

}  // namespace hst
