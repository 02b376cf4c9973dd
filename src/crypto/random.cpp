#include <openssl/rand.h>

#include "base/check.h"
#include "crypto/openssl.h"
#include "hst/credentials.h"

namespace hst {

void fill_random(MutableByteView output) {
  HST_CHECK(RAND_bytes_ex(nullptr, output.data(), output.size(), 0) == 1, "RAND_bytes_ex failed: {}",
            take_openssl_error());
}

}  // namespace hst
