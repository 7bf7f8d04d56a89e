#include "store/object_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>

#include "tests/support/store_requests.h"
#include "tests/support/test_files.h"
#include "util/file_descriptor.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

bool IncrementCounter(const ObjectDirectory& objects) {
  for (;;) {
    const Result<StoreResponse> current = objects.ApplyRequest({.key = "a/counter"});
    if (!current.ok()) return false;
    const StatusCode code =
        objects
            .ApplyRequest(MakePutRequest("a/counter", std::string(current->body.size() + 1, 'x'),
                                         current->etag))
            .status()
            .code();
    if (code != StatusCode::kPreconditionFailed) return code == StatusCode::kOk;
  }
}

// The name makes GoogleTest run it first, before any test has started a thread.
TEST(ObjectDirectoryDeathTest, ProcessesLoseNoConditionalUpdate) {
  constexpr int kProcessCount = 4;
  constexpr int kIncrementCount = 25;
  const TemporaryDirectory directory;
  const ObjectDirectory objects(directory.GetPath("store"));
  ASSERT_OK(objects.ApplyRequest(MakePutRequest("a/counter", "")));
  std::vector<pid_t> children;
  while (children.size() < kProcessCount) {
    if (children.emplace_back(fork()) != 0) continue;
    for (int count = 0; count < kIncrementCount; ++count) {
      if (!IncrementCounter(objects)) _exit(1);
    }
    _exit(0);
  }
  for (const pid_t child : children) {
    int exit_status = -1;
    waitpid(child, &exit_status, 0);
    EXPECT_EQ(exit_status, 0);
  }
  EXPECT_EQ(objects.ApplyRequest({.key = "a/counter"})->body.size(),
            kProcessCount * kIncrementCount);
  EXPECT_TRUE(fs::is_empty(directory.GetPath("store/.staging")));
}

TEST(ObjectDirectoryTest, ConditionalWriteNeverUndoesConcurrentDelete) {
  const TemporaryDirectory directory;
  const ObjectDirectory objects(directory.GetPath());
  for (int round = 0; round < 100; ++round) {
    const StoreResponse stored = GetValueOrThrow(objects.ApplyRequest(MakePutRequest("key", "a")));
    ASSERT_OK(RunInParallel(GetSystemRuntime(), 2, 2, [&](size_t index) {
      if (index == 0) {
        std::ignore = objects.ApplyRequest(MakePutRequest("key", "b", stored.etag));
        return Status();
      }
      GetSystemRuntime().SleepFor(round * std::chrono::microseconds(10));
      return objects.ApplyRequest({.method = StoreMethod::kDelete, .key = "key"}).status();
    }));
    EXPECT_STATUS(objects.ApplyRequest({.key = "key"}), kNotFound);
  }
}

TEST(ObjectDirectoryTest, CreatesPrivateFilesAndCopiesByLink) {
  const TemporaryDirectory directory;
  const ObjectDirectory objects(directory.GetPath("parent/store"));
  ASSERT_OK(objects.ApplyRequest(MakePutRequest("a/b", "body")));
  ASSERT_OK(objects.ApplyRequest({.method = StoreMethod::kCopy, .key = "c", .source_key = "a/b"}));
  EXPECT_EQ(fs::hard_link_count(directory.GetPath("parent/store/c")), 2);
  for (const auto& entry : fs::recursive_directory_iterator(directory.GetPath())) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry;
  }
}

TEST(ObjectDirectoryTest, ListingRemovesStagedFileOnceItsWriterHasEnded) {
  const TemporaryDirectory directory;
  const ObjectDirectory objects(directory.GetPath());
  ASSERT_OK(objects.ApplyRequest(MakePutRequest("key", "body")));
  const std::string staged_path = directory.GetPath(".staging/upload.locked");
  WriteTestFile(staged_path, "partial body");
  {
    const FileDescriptor writer(open(staged_path.c_str(), O_WRONLY | O_CLOEXEC));
    ASSERT_EQ(flock(writer.get(), LOCK_EX), 0);
    ASSERT_OK(objects.ApplyRequest({.method = StoreMethod::kList}));
    EXPECT_TRUE(fs::exists(staged_path));
  }
  ASSERT_OK(objects.ApplyRequest({.method = StoreMethod::kList}));
  EXPECT_FALSE(fs::exists(staged_path));
}

TEST(ObjectDirectoryTest, ReplacesTruncatedFile) {
  const TemporaryDirectory directory;
  const ObjectDirectory objects(directory.GetPath());
  WriteTestFile(directory.GetPath("key"), "abc");
  const StoreResponse truncated = GetValueOrThrow(objects.ApplyRequest({.key = "key"}));
  EXPECT_TRUE(truncated.body.empty());
  EXPECT_OK(objects.ApplyRequest(MakePutRequest("key", "body", truncated.etag)));
}

TEST(OpenObjectStoreTest, RefusesUnusableUrls) {
  const TemporaryDirectory directory;
  WriteTestFile(directory.GetPath("file"), "");
  EXPECT_STATUS(OpenObjectStore("file://" + directory.GetPath("file")), kInvalidArgument);
  EXPECT_STATUS(OpenObjectStore("file://relative"), kInvalidArgument);
  EXPECT_STATUS(OpenObjectStore("directory"), kInvalidArgument);
}

}  // namespace
}  // namespace coldpage
