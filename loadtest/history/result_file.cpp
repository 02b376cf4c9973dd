#include "loadtest/history/result_file.h"

#include <zstd.h>

namespace hst::history {
namespace {

constexpr unsigned long long kMaxDocumentSize = 1ULL << 30;

}  // namespace

std::string encode_document(const nlohmann::json& document) {
  const std::vector<std::uint8_t> cbor = nlohmann::json::to_cbor(document);
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(cbor.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), cbor.data(), cbor.size());
  if (ZSTD_isError(size) != 0) throw Error(ErrorKind::kSystem, ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

nlohmann::json decode_document(std::string_view frame) {
  const unsigned long long size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::vector<std::uint8_t> cbor(size <= kMaxDocumentSize ? size : 0);
  // The parser rejects empty input.
  if (ZSTD_decompress(cbor.data(), cbor.size(), frame.data(), frame.size()) != cbor.size()) cbor.clear();
  return nlohmann::json::from_cbor(cbor);
}

}  // namespace hst::history
