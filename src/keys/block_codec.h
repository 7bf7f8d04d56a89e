#pragma once

// The stored form of an encrypted object: a sequence of blocks, each of which can be read alone.
// docs/internals/storage-format.md has the fields.

#include <optional>
#include <string_view>

#include "keys/key_ring.h"
#include "util/bytes.h"

namespace coldpage {

inline constexpr uint64_t kPlaintextBlockBytes = 4 * kKiB;
inline constexpr uint64_t kBlockHeaderBytes = 8 + sizeof(KeyId) + kSaltBytes;
inline constexpr uint64_t kStoredBlockBytes = kBlockHeaderBytes + kPlaintextBlockBytes + kTagBytes;

Bytes EncryptObject(const DataKey& key, std::string_view object_key, std::string_view plaintext);

// Returns the key that the block at the start of `stored_bytes` names, or nullopt if it is no
// block.
std::optional<KeyId> ParseKeyId(std::string_view stored_bytes);

struct DecryptedBlocks {
  Bytes plaintext;  // Zeros in place of each block that fails authentication.
  bool is_authentic = false;
};

// Decrypts `stored_bytes`, which start at `stored_offset` of an object of `stored_object_size`
// bytes. Requires that the offset is a multiple of kStoredBlockBytes.
DecryptedBlocks DecryptBlocks(const KeyRing& ring, std::string_view object_key,
                              std::string_view stored_bytes, uint64_t stored_offset,
                              uint64_t stored_object_size);

// As DecryptBlocks, for the blocks that cover `range` of the plaintext of `stored_bytes`.
Bytes DecryptRange(const KeyRing& ring, std::string_view object_key, std::string_view stored_bytes,
                   uint64_t stored_offset, uint64_t stored_object_size, ByteRange range);

// Converts the size of an object, or the offset of a block.
uint64_t GetPlaintextSize(uint64_t stored_size);

// Returns the range to read for the plaintext `range`. It starts where a block would, also in an
// object that is expected to be plain, so that the reply shows the object's encoding.
ByteRange GetStoredRange(ByteRange range, bool is_encrypted);

}  // namespace coldpage
