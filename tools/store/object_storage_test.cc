#include "tools/store/object_storage.h"

#include <random>
#include <thread>

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"

namespace coldpage::rig {
namespace {

class ObjectStorageTest : public testing::Test {
 protected:
  void ReopenStorage() {
    storage_.reset();
    storage_ = GetValueOrThrow(ObjectStorage::Open(directory_.GetPath()));
  }

  Status PutObject(std::string_view key, std::string_view body,
                   const WriteCondition& condition = {}) {
    return storage_->SetObject(key, GetValueOrThrow(storage_->WriteBlob(body)), condition).status();
  }

  static std::string ReadBlob(const std::shared_ptr<Blob>& blob) {
    if (!blob) return "missing";
    std::string body(blob->GetSize(), '\0');
    EXPECT_OK(blob->ReadBytes(0, body));
    return body;
  }

  std::string ReadObject(std::string_view key) { return ReadBlob(storage_->FindObject(key).blob); }

  uint64_t GetFileSize(std::string_view name) const {
    return std::filesystem::file_size(directory_.GetPath(name));
  }

  TemporaryDirectory directory_;
  std::unique_ptr<ObjectStorage> storage_ =
      GetValueOrThrow(ObjectStorage::Open(directory_.GetPath()));
};

TEST_F(ObjectStorageTest, KeepsRandomWritesCopiesAndDeletesAcrossRestarts) {
  std::mt19937 generator(1);
  std::map<std::string, std::string> expected;
  for (int step = 1; step <= 6000; ++step) {
    const std::string key = std::to_string(generator() % 40);
    const std::string source_key = std::to_string(generator() % 80);
    if (generator() % 2 == 0) {
      expected[key] = std::string(generator() % 3000, static_cast<char>(step));
      ASSERT_OK(PutObject(key, expected[key]));
    } else {
      // A missing source deletes the key.
      expected[key] = ReadObject(source_key);
      ASSERT_OK(storage_->SetObject(key, storage_->FindObject(source_key).blob));
    }
    if (step % 500 != 0) continue;
    const uint64_t disk_bytes = storage_->GetStats().disk_bytes;
    ReopenStorage();
    EXPECT_EQ(storage_->GetStats().disk_bytes, disk_bytes);
    for (const auto& [expected_key, body] : expected) ASSERT_EQ(ReadObject(expected_key), body);
  }
  EXPECT_LT(GetFileSize("objects.data"), 40 * 3000 * 2);
}

TEST_F(ObjectStorageTest, CopyUsesNoSpaceAndOutlivesItsSource) {
  ASSERT_OK(PutObject("source", std::string(100'000, 'a')));
  const uint64_t disk_bytes = storage_->GetStats().disk_bytes;
  ASSERT_OK(storage_->SetObject("copy", storage_->FindObject("source").blob));
  EXPECT_EQ(storage_->GetStats().disk_bytes, disk_bytes);
  EXPECT_EQ(storage_->GetStats().stored_bytes, 200'000);
  ASSERT_OK(storage_->SetObject("source", nullptr));
  ASSERT_OK(PutObject("other", std::string(100'000, 'b')));
  EXPECT_EQ(ReadObject("copy"), std::string(100'000, 'a'));
}

TEST_F(ObjectStorageTest, ReaderKeepsAnOverwrittenBody) {
  ASSERT_OK(PutObject("key", "first"));
  const std::shared_ptr<Blob> blob = storage_->FindObject("key").blob;
  ASSERT_OK(PutObject("key", "second"));
  ASSERT_OK(PutObject("key", "third"));
  EXPECT_EQ(ReadBlob(blob), "first");
}

TEST_F(ObjectStorageTest, OverwritesDoNotGrowTheLog) {
  ASSERT_OK(PutObject("key", "body"));
  for (int step = 0; step < 100'100; ++step) {
    ASSERT_OK(storage_->SetObject("copy", storage_->FindObject("key").blob));
  }
  EXPECT_LT(GetFileSize("index.log"), 10'000);
  ASSERT_OK(PutObject("later", "value"));
  ReopenStorage();
  EXPECT_EQ(ReadObject("copy"), "body");
  EXPECT_EQ(ReadObject("later"), "value");
}

TEST_F(ObjectStorageTest, DiscardsAnIncompleteLastRecordAndRefusesADamagedOne) {
  ASSERT_OK(PutObject("first", "1"));
  ASSERT_OK(PutObject("second", "2"));
  const std::string log_path = directory_.GetPath("index.log");
  std::filesystem::resize_file(log_path, GetFileSize("index.log") - 3);
  ReopenStorage();
  ASSERT_OK(PutObject("third", "3"));
  ReopenStorage();
  EXPECT_EQ(ReadObject("first") + ReadObject("second") + ReadObject("third"), "1missing3");

  storage_.reset();
  std::string log = ReadTestFile(log_path);
  log[8] ^= 1;
  WriteTestFile(log_path, log);
  EXPECT_STATUS(ObjectStorage::Open(directory_.GetPath()), kCorrupt);
}

TEST_F(ObjectStorageTest, RefusesASecondUserOfTheDirectory) {
  EXPECT_STATUS(ObjectStorage::Open(directory_.GetPath()), kBusy);
}

TEST_F(ObjectStorageTest, ExactlyOneConcurrentConditionalWriteSucceeds) {
  ASSERT_OK(PutObject("key", "initial"));
  for (int round = 0; round < 50; ++round) {
    const WriteCondition condition{.if_match = storage_->FindObject("key").blob->GetEtag()};
    std::atomic<int> success_count = 0;
    std::vector<std::jthread> writers(8);
    for (size_t index = 0; index < writers.size(); ++index) {
      writers[index] = std::jthread([&, index] {
        success_count += PutObject("key", fmt::format("{}-{}", round, index), condition).ok();
      });
    }
    writers.clear();
    ASSERT_EQ(success_count, 1);
  }
}

}  // namespace
}  // namespace coldpage::rig
