// The container of every result file: one versioned CBOR document in a Zstandard frame. For .cpp files only.
#pragma once

#include <nlohmann/json.hpp>

#include "support/errors.h"
#include "support/files.h"

namespace hst::history {

inline constexpr int kResultFormatVersion = 2;

std::string encode_document(const nlohmann::json& document);
// Throws nlohmann::json::exception if `frame` is truncated or corrupt.
nlohmann::json decode_document(std::string_view frame);

template <typename Content>
void write_result_file(const std::filesystem::path& path, const Content& content) {
  const nlohmann::json document{{"version", kResultFormatVersion}, {"content", content}};
  write_file_atomically(path, encode_document(document));
}

template <typename Content>
Content read_result_file(const std::filesystem::path& path) {
  try {
    const nlohmann::json document = decode_document(read_file(path));
    if (const int version = document.at("version"); version != kResultFormatVersion) {
      throw_invalid_input("{}: the result format version is {}, but this program reads version {}",
                          path.string(), version, kResultFormatVersion);
    }
    return document.at("content").get<Content>();
  } catch (const nlohmann::json::exception& error) {
    throw_invalid_input("{}: the result file is truncated or corrupt: {}", path.string(), error.what());
  }
}

}  // namespace hst::history
