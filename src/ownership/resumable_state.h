// What a member keeps of a connection, so that it can continue the connection.
#pragma once

#include "hst/replicated_store.h"
#include "ownership/block_buffer.h"

namespace hst::replication {

enum class StateField : std::uint8_t { kOutput, kCheckpoint, kChanges };
constexpr StateField get_last_enumerator(StateField) { return StateField::kChanges; }

class ResumableState {
 public:
  // Its form in a pass. The extensions follow it.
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

  // The next bytes of a large field. They stay valid when the state changes.
  struct Extension {
    StateField field{};
    SharedBytes data;
  };

  explicit ResumableState(const Secret& secret_hash) : secret_hash_(secret_hash) {}
  explicit ResumableState(const Image& image);

  void prefetch_members() const {
    for (const void* member :
         std::initializer_list<const void*>{this, &changes_, &checkpoint_, &secret_hash_})
      __builtin_prefetch(member, /*rw=*/1);
  }
  void prefetch_buffers() const {
    for (const BlockBuffer* buffer : {&output_, &changes_, &checkpoint_}) buffer->prefetch_tail();
  }
  void apply_delivery() { is_current_ = false; }
  void apply_output(const OutputRecord& record);
  void apply_state(const StateRecord& record);
  // Replaces the checkpoint, and removes the first changes, whose get_stored_size() adds up to `size`.
  void replace_prefix(std::size_t size, ByteView checkpoint);
  static std::size_t get_stored_size(ByteView change);

  // No secret has the hash zero.
  void forbid_resume() { secret_hash_ = {}; }

  const Secret& get_secret_hash() const { return secret_hash_; }
  // Whether the session's state accounts for every delivered and written byte.
  bool is_current() const { return is_current_; }
  // Its views are valid until the next record.
  Image to_image() const;
  std::vector<Extension> list_extensions() const;
  void extend_field(StateField field, ByteView data) { (this->*get_member(field)).append_bytes(data); }
  std::size_t get_output_size() const { return output_.get_size(); }
  std::size_t get_size() const { return output_.get_size() + checkpoint_.get_size() + changes_.get_size(); }
  std::uint32_t get_state_version() const { return state_version_; }
  Bytes copy_checkpoint() const { return checkpoint_.copy_bytes(); }
  std::vector<Bytes> copy_changes() const;
  ResumeGranted make_grant(LogPosition predecessor, StreamOffset delivered_offset) const;

 private:
  static BlockBuffer ResumableState::* get_member(StateField field);

  StreamOffset output_offset_;  // Of the first unsaved byte.
  bool has_fin_ = false;
  bool is_current_ = false;
  std::uint32_t state_version_ = 0;
  BlockBuffer output_;
  BlockBuffer changes_;  // Each is prefixed with its size.
  BlockBuffer checkpoint_;
  Secret secret_hash_;
};

}  // namespace hst::replication
