#include "crypto/library_context.h"

#include <openssl/core_dispatch.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

namespace hst {
namespace {

bool is_handshake_algorithm(int operation, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  const auto is_one_of =
      [name = names.substr(0, names.find(':'))](std::initializer_list<std::string_view> list) {
        return std::ranges::count(list, name) > 0;
      };
  const bool is_certificate_key = is_one_of({"EC", "RSA", "RSA-PSS", "ED25519", "ED448"});
  switch (operation) {
    case OSSL_OP_DECODER:
      return is_certificate_key && std::string_view{algorithm.property_definition}.find(
                                       "SubjectPublicKeyInfo") != std::string_view::npos;
    case OSSL_OP_KEYMGMT:
      return is_certificate_key || is_one_of({"X25519", "X448", "DH", "HMAC"});
    case OSSL_OP_CIPHER:
      return is_one_of({"AES-128-GCM", "AES-256-CTR", "AES-256-ECB"});  // The last two for the generator.
    default:
      return true;
  }
}

// An OpenSSL provider that offers a subset of the default provider's implementations.
class HandshakeProvider {
 public:
  // It is never destroyed, because another thread may run a handshake while the process exits.
  static HandshakeProvider& get_instance() {
    static auto* const instance = new HandshakeProvider;
    return *instance;
  }

  OSSL_LIB_CTX* create_library_context() {
    constexpr const char* kName = "hst-handshake";
    if (source_ == nullptr) return nullptr;
    context_ = OSSL_LIB_CTX_new();
    const bool is_loaded = context_ != nullptr &&
                           OSSL_PROVIDER_add_builtin(context_, kName, initialize_provider) == 1 &&
                           OSSL_PROVIDER_load(context_, kName) != nullptr;
    return is_loaded ? context_ : nullptr;
  }

 private:
  HandshakeProvider() : source_(OSSL_PROVIDER_try_load(nullptr, "default", /*retain_fallbacks=*/1)) {
    for (int operation = 0; source_ != nullptr && operation <= OSSL_OP__HIGHEST; ++operation) {
      int is_uncacheable = 0;
      const OSSL_ALGORITHM* algorithm = OSSL_PROVIDER_query_operation(source_, operation, &is_uncacheable);
      for (; algorithm != nullptr && algorithm->algorithm_names != nullptr; ++algorithm) {
        if (is_handshake_algorithm(operation, *algorithm)) algorithms_[operation].push_back(*algorithm);
      }
      algorithms_[operation].push_back({});
    }
  }

  static int initialize_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*,
                                 const OSSL_DISPATCH** functions, void** provider_context) {
    static const std::array<OSSL_DISPATCH, 3> kFunctions{
        {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(query_operation)},
         {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(get_capabilities)}}};
    *functions = kFunctions.data();
    *provider_context = OSSL_PROVIDER_get0_provider_ctx(get_instance().source_);
    return 1;
  }
  static const OSSL_ALGORITHM* query_operation(void*, int operation, int* is_uncacheable) {
    *is_uncacheable = 0;
    return operation <= OSSL_OP__HIGHEST ? get_instance().algorithms_[operation].data() : nullptr;
  }
  static int get_capabilities(void*, const char* capability, OSSL_CALLBACK* callback, void* argument) {
    return OSSL_PROVIDER_get_capabilities(get_instance().source_, capability, callback, argument);
  }

  OSSL_PROVIDER* source_;
  OSSL_LIB_CTX* context_ = nullptr;
  std::array<std::vector<OSSL_ALGORITHM>, OSSL_OP__HIGHEST + 1> algorithms_;  // By operation.
};

// A configuration with another provider, such as FIPS, must apply to handshakes too.
bool has_only_default_provider() {
  const auto is_default = [](OSSL_PROVIDER* provider, void*) {
    return std::string_view{OSSL_PROVIDER_get0_name(provider)} == "default" ? 1 : 0;
  };
  return OSSL_PROVIDER_do_all(nullptr, is_default, nullptr) == 1;
}

}  // namespace

OSSL_LIB_CTX* get_handshake_library_context() {
  constexpr unsigned long kFirstVersionWithDecoderCache = 0x30200000;
  static OSSL_LIB_CTX* const context =
      OpenSSL_version_num() < kFirstVersionWithDecoderCache && has_only_default_provider()
          ? HandshakeProvider::get_instance().create_library_context()
          : nullptr;
  return context;
}

}  // namespace hst
