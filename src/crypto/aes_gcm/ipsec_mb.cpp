// Without this macro, the header omits the alignment that the library was built with.
#define LINUX
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "base/check.h"
#include "crypto/aes_gcm.h"

namespace hst {
namespace {

static_assert(alignof(gcm_key_data) == 64);

// Returns null without AES-NI, PCLMULQDQ or SSE4.2, which default virtual CPU models lack.
const IMB_MGR* create_manager() {
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return nullptr;
  IMB_MGR* manager = alloc_mb_mgr(0);
  HST_CHECK(manager != nullptr, "cannot allocate the ipsec-mb manager");
  init_mb_mgr_auto(manager, nullptr);
  if (imb_get_errno(manager) == 0) return manager;
  free_mb_mgr(manager);
  return nullptr;
}

class IpsecMbCipher final : public AesGcm {
 public:
  IpsecMbCipher(const IMB_MGR& manager, const Key& key) : manager_(&manager) { set_key(key); }
  ~IpsecMbCipher() override {
    OPENSSL_cleanse(&key_schedule_, sizeof key_schedule_);
    OPENSSL_cleanse(&context_, sizeof context_);
  }

  void set_key(const Key& key) override { IMB_AES128_GCM_PRE(manager_, key.data(), &key_schedule_); }

  Tag encrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                      std::uint8_t* output) override {
    Tag tag{};
    IMB_AES128_GCM_ENC(manager_, &key_schedule_, &context_, output, input.data(), input.size(), nonce.data(),
                       associated_data.data(), associated_data.size(), tag.data(), tag.size());
    return tag;
  }

  bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, Tag tag,
                       std::uint8_t* output) override {
    Tag expected_tag{};
    IMB_AES128_GCM_DEC(manager_, &key_schedule_, &context_, output, input.data(), input.size(), nonce.data(),
                       associated_data.data(), associated_data.size(), expected_tag.data(),
                       expected_tag.size());
    return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
  }

 private:
  gcm_key_data key_schedule_{};
  gcm_context_data context_{};
  const IMB_MGR* manager_;
};

}  // namespace

std::unique_ptr<AesGcm> create_ipsec_mb_cipher(const AesGcm::Key& key) {
  // It holds the functions for this processor. They keep no state in the manager, so all threads share it.
  static const IMB_MGR* const manager = create_manager();
  return manager == nullptr ? nullptr : std::make_unique<IpsecMbCipher>(*manager, key);
}

}  // namespace hst
