// What a member keeps of a connection, so that it can continue the connection.
#pragma once

#include "hst/replicated_store.h"
#include "wire/codec.h"

namespace hst::replication {

class ResumableState {
 public:
  // Its form in a pass.
  struct Image {
    Secret secret_hash{};
    StreamOffset output_offset;
    ByteView output;
    bool has_fin = false;
    bool is_current = false;
    std::uint32_t state_version = 0;
    ByteView checkpoint;
    ByteView changes;
    HST_WIRE_FIELDS(secret_hash, output_offset, output, has_fin, is_current, state_version, checkpoint,
                    changes)
  };

  explicit ResumableState(const Secret& secret_hash) : secret_hash_(secret_hash) {}
  explicit ResumableState(const Image& image);

  void apply_delivery() { is_current_ = false; }
  void apply_output(const OutputRecord& record);
  void apply_state(const StateRecord& record);

  const Secret& get_secret_hash() const { return secret_hash_; }
  // Whether the session's state accounts for every delivered and written byte.
  bool is_current() const { return is_current_; }
  // Its views are valid until the next record.
  Image to_image() const;
  ResumeGranted make_grant(LogPosition predecessor, StreamOffset delivered_offset) const;

 private:
  ByteView get_unsaved_output() const { return ByteView(output_).subspan(saved_size_); }

  Secret secret_hash_;
  StreamOffset output_offset_;  // Of the first unsaved byte.
  Bytes output_;
  std::size_t saved_size_ = 0;  // The obsolete prefix of `output_`, which is erased once it is half of it.
  bool has_fin_ = false;
  bool is_current_ = false;
  std::uint32_t state_version_ = 0;
  Bytes checkpoint_;
  Bytes changes_;  // Each is prefixed with its size.
};

}  // namespace hst::replication
