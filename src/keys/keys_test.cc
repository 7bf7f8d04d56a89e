#include "format/keys.h"

#include <fcntl.h>

#include <random>
#include <set>

#include "keys/block_codec.h"
#include "keys/encrypted_store.h"
#include "keys/master_key.h"
#include "keys/temporary_file.h"
#include "tests/support/memory_store.h"
#include "tests/support/store_requests.h"
#include "tests/support/test_files.h"
#include "util/file_io.h"

namespace coldpage {
namespace {

std::string MakeNonzeroBytes(std::mt19937_64& generator, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(1 + generator() % 255);
  return bytes;
}

KeyRing MakeRing(KeyRing::State state = KeyRing::State::kComplete) {
  KeyRing ring{.version = 1};
  ring.AddRandomKey();
  ring.state = state;
  return ring;
}

TEST(MasterKeyTest, UnwrapsOnlyItsOwnKeys) {
  const auto key = GetValueOrThrow(OpenMasterKey("KEY", std::string(64, 'a')));
  const auto other_key = GetValueOrThrow(OpenMasterKey("KEY", std::string(64, 'b')));
  const std::string wrapped_key = GetValueOrThrow(key->WrapKey("branch"));
  EXPECT_EQ(GetValueOrThrow(key->UnwrapKey(wrapped_key)), "branch");
  EXPECT_STATUS(other_key->UnwrapKey(wrapped_key), kCorrupt);
  EXPECT_NE(key->GetIdentifier(), other_key->GetIdentifier());
  for (const std::string& value : {std::string(63, 'a'), std::string(64, 'g')}) {
    const Status status = OpenMasterKey("KEY", value).status();
    EXPECT_STATUS(status, kInvalidArgument);
    EXPECT_EQ(status.message().find(value), std::string::npos);
  }
}

TEST(KeyRingTest, IsBoundToItsNameAndBranchKey) {
  const std::vector<BranchKey> branch_keys = {{0, GenerateKey()}};
  KeyRing ring = MakeRing();
  ring.AddRandomKey();
  ring.DestroyKey(ring.keys.front().id);
  const std::string bytes = EncodeKeyRing(ring, "acme", branch_keys[0]);
  EXPECT_TRUE(GetValueOrThrow(DecodeKeyRing(bytes, "acme", branch_keys)) == ring);
  EXPECT_STATUS(DecodeKeyRing(bytes, "other", branch_keys), kCorrupt);
  EXPECT_STATUS(DecodeKeyRing(bytes, "acme", {}), kUnsupported);
}

TEST(KeyRingTest, MergesOfOutdatedSourcesLeaveNoDestroyedKeyCurrent) {
  std::mt19937_64 generator(4);
  for (int trial = 0; trial < 200; ++trial) {
    KeyRing source = MakeRing();
    KeyRing copy;
    std::vector<KeyRing> source_versions = {source};
    std::set<KeyId> destroyed_ids;
    for (int step = 0; step < 12; ++step) {
      const std::vector<DataKey> old_keys = source.keys;
      source.AddRandomKey();
      if (generator() % 2 == 0) {
        for (const DataKey& key : old_keys) source.DestroyKey(key.id);
      }
      source_versions.push_back(source);
      const KeyRing& merged = source_versions[generator() % source_versions.size()];
      copy.MergeSourceRing(merged);
      destroyed_ids.insert(merged.destroyed_key_ids.begin(), merged.destroyed_key_ids.end());
      ASSERT_FALSE(destroyed_ids.contains(copy.keys.back().id)) << trial;
      for (const DataKey& key : source.keys) ASSERT_FALSE(copy.IsMarked(key.id)) << trial;
      for (const KeyId key_id : copy.ListKeysDestroyedInSource(merged)) {
        ASSERT_EQ(source.FindKey(key_id), nullptr) << trial;
        ASSERT_NE(key_id, copy.keys.back().id) << trial;
      }
    }
  }
}

TEST(KeyRingTest, DestructionReachesAKeyThatOnlyTheBackupHas) {
  KeyRing source = MakeRing();
  KeyRing copy = source;
  copy.AddRandomKey();
  const std::vector<KeyId> old_ids = {copy.keys[0].id, copy.keys[1].id};
  source.AddRandomKey();
  copy.MergeSourceRing(source);
  EXPECT_TRUE(copy.ListKeysDestroyedInSource(source).empty());
  source.DestroyKey(source.keys.front().id);
  // The first of these runs fails before it removes a key.
  for (int run_index = 0; run_index < 2; ++run_index) {
    copy.MergeSourceRing(source);
    EXPECT_FALSE(copy.IsMarked(old_ids[1]));
    EXPECT_EQ(copy.ListKeysDestroyedInSource(source), old_ids);
    EXPECT_TRUE(copy.keys.back() == source.keys.back());
  }
}

TEST(KeyRingTest, MarkOfTheBackupReachesOnlyEarlierKeys) {
  KeyRing copy = MakeRing();
  copy.AddRandomKey();
  copy.AddRandomKey();
  const KeyRing source = MakeRing();
  copy.MergeSourceRing(source);
  EXPECT_TRUE(copy.ListKeysDestroyedInSource(source).empty());
  copy.MarkKey(copy.keys[1].id);
  EXPECT_EQ(copy.ListKeysDestroyedInSource(source),
            (std::vector{copy.keys[0].id, copy.keys[1].id}));
}

TEST(KeyRingCacheTest, RefusesAReplyThatPrecedesAnErasureOrEviction) {
  for (const bool is_evicted : {false, true}) {
    KeyRingCache rings;
    const uint64_t late_sequence = rings.AllocateSequence();
    ASSERT_TRUE(rings.InsertRing({"acme", MakeRing(), {}}, rings.AllocateSequence()));
    if (!is_evicted) rings.EraseRing("acme");
    for (uint64_t database_id = 0; is_evicted && database_id < 200'000; ++database_id) {
      rings.ContainsRing(database_id);
    }
    EXPECT_FALSE(rings.InsertRing({"acme", MakeRing(), {}}, late_sequence));
    EXPECT_TRUE(rings.InsertRing({"acme", MakeRing(), {}}, rings.AllocateSequence()));
  }
}

TEST(BlockCodecTest, DetectsEveryChangedByteMovedBlockAndTruncation) {
  std::mt19937_64 generator(1);
  const KeyRing ring = MakeRing();
  const std::string plaintext = MakeNonzeroBytes(generator, 2 * kPlaintextBlockBytes + 10);
  const std::string stored(EncryptObject(ring.keys[0], "a", plaintext).view());
  const auto is_authentic = [&](const std::string& bytes, std::string_view object_key = "a") {
    const DecryptedBlocks blocks = DecryptBlocks(ring, object_key, bytes, 0, bytes.size());
    for (size_t index = 0; index < blocks.plaintext.size(); index += 97) {
      const char byte = blocks.plaintext.view()[index];
      EXPECT_TRUE(byte == 0 || byte == plaintext[index]);
    }
    return blocks.is_authentic;
  };
  EXPECT_TRUE(is_authentic(stored));
  EXPECT_FALSE(is_authentic(stored, "b"));
  for (size_t index = 0; index < stored.size(); ++index) {
    std::string changed = stored;
    changed[index] ^= 1;
    ASSERT_FALSE(is_authentic(changed)) << index;
    ASSERT_FALSE(is_authentic(stored.substr(0, index))) << index;
  }
  EXPECT_FALSE(is_authentic(stored.substr(kStoredBlockBytes, kStoredBlockBytes) +
                            stored.substr(0, kStoredBlockBytes) +
                            stored.substr(2 * kStoredBlockBytes)));
  // Another write of the same object has another salt, and so another key.
  const std::string rewritten(EncryptObject(ring.keys[0], "a", plaintext).view());
  EXPECT_NE(rewritten.substr(kBlockHeaderBytes, 16), stored.substr(kBlockHeaderBytes, 16));
  EXPECT_FALSE(
      is_authentic(stored.substr(0, kStoredBlockBytes) + rewritten.substr(kStoredBlockBytes)));
}

class EncryptedStoreTest : public testing::Test {
 protected:
  std::unique_ptr<EncryptedStore> OpenStore() {
    return std::make_unique<EncryptedStore>(
        GetSystemRuntime(), raw_, raw_, std::vector{branch_key_}, std::make_shared<KeyRingCache>());
  }
  void StoreRing(const KeyRing& ring) {
    raw_->PutObject(GetKeyRingKey("acme"), EncodeKeyRing(ring, "acme", branch_key_));
  }

  const BranchKey branch_key_{1, GenerateKey()};
  const std::shared_ptr<MemoryStore> raw_ = std::make_shared<MemoryStore>();
  const std::string object_key_ = GetBootHintKey("acme");
};

TEST_F(EncryptedStoreTest, RangesAndSizesEqualThoseOfAPlainStoreInEitherEncoding) {
  std::mt19937_64 generator(2);
  const KeyRing ring = MakeRing(KeyRing::State::kEncrypting);
  MemoryStore plain_store;
  const auto outdated_store = OpenStore();
  ASSERT_OK(ExecuteRequest(*outdated_store, MakePutRequest(object_key_, "before the ring")));
  StoreRing(ring);
  const auto choose_size = [&] {
    const uint64_t unit = generator() % 2 == 0 ? kPlaintextBlockBytes : kStoredBlockBytes;
    return generator() % 4 * unit + (generator() % 2 == 0 ? generator() % 3 : generator() % unit);
  };
  for (int trial = 0; trial < 500; ++trial) {
    const std::string body = MakeNonzeroBytes(generator, choose_size());
    plain_store.PutObject(object_key_, body);
    raw_->PutObject(
        object_key_,
        trial % 2 == 0 ? std::string(EncryptObject(ring.keys[0], object_key_, body).view()) : body);
    StoreRequest request{.key = object_key_, .defers_decryption = trial % 3 == 0};
    if (trial % 7 != 0) {
      request.range = {choose_size(), trial % 5 == 0 ? ByteRange::kToEnd : 1 + choose_size()};
    }
    const Result<StoreResponse> expected = plain_store.ApplyRequest(request);
    const auto new_store = OpenStore();
    for (EncryptedStore* store : {outdated_store.get(), new_store.get()}) {
      const Result<StoreResponse> actual = ExecuteRequest(*store, request);
      ASSERT_EQ(actual.status().code(), expected.status().code()) << trial;
      if (!actual.ok()) continue;
      const Bytes bytes =
          actual->decryptor ? (*actual->decryptor)(actual->body.view()) : actual->body;
      ASSERT_TRUE(bytes.view() == expected->body.view()) << trial;
      ASSERT_EQ(actual->object_size, body.size());
    }
    const StoreResponse listing = GetValueOrThrow(
        ExecuteRequest(*new_store, {.method = StoreMethod::kList, .key = object_key_}));
    ASSERT_EQ(listing.objects.at(0).size, body.size());
  }
}

TEST_F(EncryptedStoreTest, WriterThatMissedTheRingLeavesNoPlaintext) {
  const auto store = OpenStore();
  ASSERT_OK(ExecuteRequest(*store, MakePutRequest(object_key_, "first")));
  StoreRing(MakeRing());
  ASSERT_OK(ExecuteRequest(*store, MakePutRequest(object_key_, "second")));
  EXPECT_TRUE(ParseKeyId(raw_->GetObject(object_key_)->view()));
  EXPECT_EQ(GetValueOrThrow(ExecuteRequest(*OpenStore(), {.key = object_key_})).body.view(),
            "second");
}

TEST_F(EncryptedStoreTest, RefusesPlaintextAndAManifestWithoutItsKey) {
  StoreRing(MakeRing());
  const std::string manifest_key = GetManifestKey("acme");
  raw_->PutObject(object_key_, std::string(100, 'x'));
  EXPECT_EQ(
      GetValueOrThrow(ExecuteRequest(*OpenStore(), {.key = object_key_})).body.view().find('x'),
      std::string::npos);
  raw_->PutObject(manifest_key, "CPMF of a plain manifest");
  EXPECT_STATUS(ExecuteRequest(*OpenStore(), {.key = manifest_key}), kUnsupported);
  ASSERT_OK(ExecuteRequest(*OpenStore(), MakePutRequest(manifest_key, "manifest")));
  raw_->DeleteObject(GetKeyRingKey("acme"));
  EXPECT_STATUS(ExecuteRequest(*OpenStore(), {.key = manifest_key}), kUnsupported);
}

TEST_F(EncryptedStoreTest, ReadsTheRingBesideTheFirstRequestsAndSurvivesItsCancellation) {
  StoreRing(MakeRing());
  ASSERT_OK(ExecuteRequest(*OpenStore(), MakePutRequest(object_key_, "hint")));
  raw_->SetFaultHook(
      [](const StoreRequest&) { return StoreFault{.hold = StoreFault::Hold::kBeforeReply}; });
  const auto store = OpenStore();
  const Future<Status> cancelled(GetSystemRuntime());
  const StoreRequestId request_id = store->Submit(
      {.key = GetManifestKey("acme")},
      [cancelled](const Result<StoreResponse>& result) { cancelled.SetValue(result.status()); });
  const auto hint = SubmitRequest(*store, {.key = object_key_});
  ASSERT_TRUE(raw_->WaitForHeldRequests(3));
  raw_->SetFaultHook(nullptr);
  store->Cancel(request_id);
  EXPECT_STATUS(cancelled.WaitForValue(), kCancelled);
  raw_->ReleaseHeldRequests();
  ASSERT_OK(hint.WaitForValue());
  EXPECT_EQ(hint.WaitForValue()->body.view(), "hint");
}

TEST(TemporaryFileTest, BehavesAsAPlainFileAndDetectsDamage) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("file");
  TemporaryFile file(FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT, 0600)), true);
  std::mt19937_64 generator(3);
  std::string expected;
  for (int step = 0; step < 500; ++step) {
    const size_t offset = generator() % 2 == 0 ? generator() % 30'000 : generator() % 8 * 4096;
    if (generator() % 4 == 0) {
      ASSERT_OK(file.Resize(offset));
      expected.resize(offset);
    } else {
      const std::string bytes = MakeNonzeroBytes(generator, 1 + generator() % 9000);
      ASSERT_OK(file.Write(offset, bytes));
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      expected.replace(offset, bytes.size(), bytes);
    }
    std::string actual(file.GetSize(), 'x');
    ASSERT_OK(file.Read(0, actual));
    ASSERT_TRUE(actual == expected) << step;
  }
  std::string marker = "a marker in the file";
  ASSERT_OK(file.Write(0, marker));
  const std::string earlier_bytes = ReadTestFile(path);
  EXPECT_EQ(earlier_bytes.find(marker), std::string::npos);
  ASSERT_OK(file.Write(0, marker));
  ASSERT_OK(WriteAt(file.GetDescriptor(), 0, earlier_bytes));
  EXPECT_STATUS(file.Read(0, marker), kIoError);
}

}  // namespace
}  // namespace coldpage
