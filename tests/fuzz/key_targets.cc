// The decoders of encrypted objects and key rings.

#include "keys/block_codec.h"
#include "keys/key_ring_cache.h"
#include "tests/fuzz/fuzz_target.h"
#include "util/checksummed_payload.h"

namespace coldpage::fuzz {
namespace {

const KeyRing& GetSampleRing() {
  static const KeyRing ring{.version = 2, .keys = {{7, {1}}, {8, {2}}}, .destroyed_key_ids = {6}};
  return ring;
}

Inputs CreateEncryptedObjects() {
  Inputs inputs;
  for (const size_t size : {0, 100, 4096, 9000}) {
    inputs.emplace_back(
        EncryptObject(GetSampleRing().keys[0], "object", std::string(size, 'p')).view());
  }
  return inputs;
}

bool FuzzEncryptedObject(std::string_view input) {
  const DecryptedBlocks blocks = DecryptBlocks(GetSampleRing(), "object", input, 0, input.size());
  const std::string_view plaintext = blocks.plaintext.view();
  COLDPAGE_CHECK(plaintext.size() == GetPlaintextSize(input.size()));
  COLDPAGE_CHECK(plaintext.find_first_not_of(std::string_view("p\0", 2)) == std::string::npos);
  COLDPAGE_CHECK(!blocks.is_authentic || plaintext.find('\0') == std::string::npos);
  COLDPAGE_CHECK(!KeyRingCache().DecryptCachedValue(1, "value", input));
  return blocks.is_authentic;
}

constexpr BranchKey kSampleBranchKey{3, {4}};
constexpr std::string_view kSampleRingContext = "key ring acme";

// The input is a ring's plaintext, so that mutations reach its parser.
Inputs CreateRingPlaintexts() {
  const std::string bytes = EncodeKeyRing(GetSampleRing(), "acme", kSampleBranchKey);
  return {DecryptValue(kSampleBranchKey.secret, kSampleRingContext, bytes.substr(16)).value_or("")};
}

bool FuzzKeyRing(std::string_view input) {
  const std::span branch_keys(&kSampleBranchKey, 1);
  COLDPAGE_CHECK(!DecodeKeyRing(input, "acme", branch_keys).ok());
  std::string payload;
  AppendFixed(payload, kSampleBranchKey.id);
  payload += EncryptValue(kSampleBranchKey.secret, kSampleRingContext, input);
  const Result<KeyRing> ring = DecodeKeyRing(PrependChecksum(payload, 1), "acme", branch_keys);
  if (!ring.ok()) return false;
  const Result<KeyRing> copy =
      DecodeKeyRing(EncodeKeyRing(*ring, "acme", kSampleBranchKey), "acme", branch_keys);
  COLDPAGE_CHECK(ring->IsEncrypted() && copy.ok() && *copy == *ring);
  return true;
}

}  // namespace

std::vector<FuzzTarget> ListKeyTargets() {
  return {{"encrypted_object", CreateEncryptedObjects, FuzzEncryptedObject},
          {"key_ring", CreateRingPlaintexts, FuzzKeyRing}};
}

}  // namespace coldpage::fuzz
