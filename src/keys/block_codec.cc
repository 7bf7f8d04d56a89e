#include "keys/block_codec.h"

#include <algorithm>

#include "format/manifest.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr uint64_t kBlockOverheadBytes = kBlockHeaderBytes + kTagBytes;

// The salt in `header` is random for each write of an object, so each write has its own key.
BlockCipher MakeObjectCipher(const DataKey& key, std::string_view header,
                             std::string_view object_key) {
  return BlockCipher(DeriveKey(key.secret, std::string(header).append(object_key)));
}

// The flag of the last block reveals a truncation.
uint64_t GetBlockNonce(uint64_t block_index, bool is_last) { return 2 * block_index + is_last; }

}  // namespace

Bytes EncryptObject(const DataKey& key, std::string_view object_key, std::string_view plaintext) {
  std::string header(kManifestMagic);
  AppendFixed(header, kEncryptedFormatVersion);
  AppendFixed(header, key.id);
  header += GenerateRandomBytes(kSaltBytes);
  BlockCipher cipher = MakeObjectCipher(key, header, object_key);
  const uint64_t block_count =
      std::max<uint64_t>((plaintext.size() + kPlaintextBlockBytes - 1) / kPlaintextBlockBytes, 1);
  const size_t stored_size = plaintext.size() + block_count * kBlockOverheadBytes;
  const auto buffer = std::make_shared_for_overwrite<char[]>(stored_size);
  for (uint64_t index = 0; index < block_count; ++index) {
    char* const block = buffer.get() + index * kStoredBlockBytes;
    header.copy(block, kBlockHeaderBytes);
    cipher.EncryptBlock(GetBlockNonce(index, index + 1 == block_count),
                        plaintext.substr(index * kPlaintextBlockBytes, kPlaintextBlockBytes),
                        block + kBlockHeaderBytes);
  }
  return {buffer, {buffer.get(), stored_size}};
}

std::optional<KeyId> ParseKeyId(std::string_view stored_bytes) {
  ByteReader reader(stored_bytes);
  if (reader.ReadBytes(kManifestMagic.size()) != kManifestMagic ||
      reader.ReadFixed<uint32_t>() != kEncryptedFormatVersion) {
    return std::nullopt;
  }
  const auto key_id = reader.ReadFixed<KeyId>();
  return reader.ok() ? std::optional(key_id) : std::nullopt;
}

DecryptedBlocks DecryptBlocks(const KeyRing& ring, std::string_view object_key,
                              std::string_view stored_bytes, uint64_t stored_offset,
                              uint64_t stored_object_size) {
  const std::string_view header = stored_bytes.substr(0, kBlockHeaderBytes);
  const DataKey* const key = ring.FindKey(ParseKeyId(header));
  std::optional<BlockCipher> cipher;
  if (key != nullptr) cipher = MakeObjectCipher(*key, header, object_key);
  const size_t plaintext_size = GetPlaintextSize(stored_bytes.size());
  const auto buffer = std::make_shared_for_overwrite<char[]>(plaintext_size);
  bool is_authentic = !stored_bytes.empty();
  for (size_t offset = 0; offset < stored_bytes.size(); offset += kStoredBlockBytes) {
    const std::string_view block = stored_bytes.substr(offset, kStoredBlockBytes);
    char* const output = buffer.get() + GetPlaintextSize(offset);
    const uint64_t nonce =
        GetBlockNonce((stored_offset + offset) / kStoredBlockBytes,
                      stored_offset + offset + block.size() == stored_object_size);
    if (cipher && block.size() >= kBlockOverheadBytes && block.starts_with(header) &&
        cipher->DecryptBlock(nonce, block.substr(kBlockHeaderBytes), output)) {
      continue;
    }
    std::fill_n(output, GetPlaintextSize(block.size()), '\0');
    is_authentic = false;
  }
  return {{buffer, {buffer.get(), plaintext_size}}, is_authentic};
}

Bytes DecryptRange(const KeyRing& ring, std::string_view object_key, std::string_view stored_bytes,
                   uint64_t stored_offset, uint64_t stored_object_size, ByteRange range) {
  const ByteRange blocks = GetStoredRange(range, /*is_encrypted=*/true);
  if (range.length == 0 || range.offset >= GetPlaintextSize(stored_bytes.size())) return {};
  return DecryptBlocks(ring, object_key, stored_bytes.substr(blocks.offset, blocks.length),
                       stored_offset + blocks.offset, stored_object_size)
      .plaintext.Slice(range.offset % kPlaintextBlockBytes, range.length);
}

uint64_t GetPlaintextSize(uint64_t stored_size) {
  return stored_size / kStoredBlockBytes * kPlaintextBlockBytes +
         std::max(stored_size % kStoredBlockBytes, kBlockOverheadBytes) - kBlockOverheadBytes;
}

ByteRange GetStoredRange(ByteRange range, bool is_encrypted) {
  constexpr uint64_t kMaxOffset = uint64_t{1} << 60;  // No sum below overflows.
  const uint64_t offset = std::min(range.offset, kMaxOffset);
  const uint64_t start =
      offset / (is_encrypted ? kPlaintextBlockBytes : kStoredBlockBytes) * kStoredBlockBytes;
  if (range.length > kMaxOffset) return {start};
  const uint64_t end = offset + range.length;
  if (!is_encrypted) return {start, std::max(end - start, kBlockHeaderBytes)};
  return {start,
          (end + kPlaintextBlockBytes - 1) / kPlaintextBlockBytes * kStoredBlockBytes - start};
}

}  // namespace coldpage
