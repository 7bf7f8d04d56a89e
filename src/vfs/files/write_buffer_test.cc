#include "vfs/files/write_buffer.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

std::string CreateHeaderPage(uint32_t page_size) {
  const TemporaryDirectory directory;
  RunSqlOnFile(directory.GetPath("a.db"),
               fmt::format("PRAGMA page_size={}; PRAGMA user_version=1", page_size));
  return ReadTestFile(directory.GetPath("a.db"));
}

Status ReadBase(uint64_t /*offset*/, std::span<char> output) {
  std::ranges::fill(output, 'b');
  return {};
}

TEST(WriteBufferTest, BehavesAsFile) {
  constexpr uint32_t kBlockSize = 512;
  std::string model(300 * kBlockSize, 'b');
  WriteBuffer buffer(kBlockSize, model.size(), ReadBase, std::make_shared<TemporarySpace>());
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  for (int step = 0; step < 500; ++step) {
    if (random() % 20 == 0) {
      model.resize(random() % (model.size() / kBlockSize + 1) * kBlockSize);
      buffer.Truncate(model.size());
    } else {
      const size_t offset = random() % (400 * kBlockSize);
      const std::string bytes(1 + random() % (3 * kBlockSize), static_cast<char>(step));
      model.resize(std::max(model.size(), offset + bytes.size()));
      model.replace(offset, bytes.size(), bytes);
      ASSERT_OK(buffer.Write(offset, bytes));
    }
    std::string actual(buffer.GetSize(), '?');
    ASSERT_OK(buffer.Read(0, actual));
    ASSERT_TRUE(actual == model) << "step " << step;
  }
}

TEST(WriteBufferTest, ListsTruncatedBasePagesThatReturn) {
  WriteBuffer buffer(512, 6 * 512, ReadBase, std::make_shared<TemporarySpace>());
  ASSERT_OK(buffer.Write(0, CreateHeaderPage(512)));
  buffer.Truncate(3 * 512);
  ASSERT_OK(buffer.Write(8 * 512, std::string(512, 'w')));
  ASSERT_OK(buffer.Finish(ReadBase));
  EXPECT_THAT(buffer.ListChangedPages(), testing::ElementsAre(1, 4, 5, 6, 9));
}

TEST(WriteBufferTest, LockBytePageIsHoleAtEveryPageSize) {
  for (const uint32_t page_size : {4096, 65536}) {
    WriteBuffer buffer(4096, kGiB + kMiB, ReadBase, std::make_shared<TemporarySpace>());
    ASSERT_OK(buffer.Write(0, CreateHeaderPage(page_size)));
    ASSERT_OK(buffer.Finish(ReadBase));
    const PageNumber lock_page = kGiB / page_size + 1;
    EXPECT_EQ(buffer.GetPageCount(), (kGiB + kMiB) / page_size);
    EXPECT_EQ(GetValueOrThrow(buffer.ReadPage(lock_page)).view(), std::string(page_size, '\0'));
    EXPECT_EQ(GetValueOrThrow(buffer.ReadPage(lock_page + 1)).view(), std::string(page_size, 'b'));
  }
}

TEST(WriteBufferTest, InvalidHeaderIsRefused) {
  WriteBuffer buffer(512, 512, ReadBase, std::make_shared<TemporarySpace>());
  EXPECT_STATUS(buffer.Finish(ReadBase), kCorrupt);
}

}  // namespace
}  // namespace coldpage
