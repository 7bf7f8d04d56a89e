// Random sequences of commits and rewrites, compared with a plain array of pages.

#include <random>

#include "format/keys.h"
#include "pack/pending_compaction.h"
#include "pack/verify_content.h"
#include "tests/support/assertions.h"
#include "tests/support/packed_database.h"

namespace coldpage {
namespace {

class PageArrayModelTest : public testing::TestWithParam<int> {
 protected:
  uint32_t DrawBelow(uint32_t limit) { return random_() % limit; }

  void ChangePage(PageNumber page_number, MemoryPageChanges& changes) {
    std::string page = file_.substr(size_t{page_number - 1} * page_size_, page_size_);
    const uint32_t length = DrawBelow(4) == 0 ? page_size_ : DrawBelow(40);
    const uint32_t start = DrawBelow(page_size_ - length + 1);
    // Small byte values often form valid page types and page numbers.
    for (uint32_t offset = start; offset < start + length; ++offset) {
      page[offset] = static_cast<char>(DrawBelow(2) == 0 ? 0 : DrawBelow(14));
    }
    file_.replace(size_t{page_number - 1} * page_size_, page_size_, page);
    changes.pages[page_number] = Bytes(std::move(page));
  }

  void CommitRandomChanges() {
    uint32_t page_count = file_.size() / page_size_;
    const bool changes_page_size = DrawBelow(40) == 0;
    if (changes_page_size) {
      page_size_ = 512 << DrawBelow(3);
      file_.clear();
    }
    if (page_count == 0 || DrawBelow(8) == 0) page_count = DrawBelow(10) == 0 ? 0 : DrawBelow(600);
    file_.resize(size_t{page_count} * page_size_);
    MemoryPageChanges changes;
    changes.page_size = page_size_;
    changes.page_count = page_count;
    const uint32_t change_count = DrawBelow(6) == 0 ? page_count : std::min(page_count, 5U);
    for (uint32_t index = 0; index < change_count; ++index) {
      // Half of the changes go to a few pages, which then have long chains of diffs.
      ChangePage(1 + DrawBelow(DrawBelow(2) == 0 ? page_count : std::min(page_count, 6U)), changes);
    }
    for (uint32_t index = 0; changes_page_size && index < page_count; ++index) {
      ChangePage(index + 1, changes);
    }
    const PackLimits limits{.max_inline_commit_bytes = 4 * kKiB};
    if (DrawBelow(2) == 0) return database_.Commit(changes, limits);
    database_.SetContent(GetValueOrThrow(
        AppendCommit(*database_.GetSnapshot(), changes, limits, database_.GetContext())));
  }

  // Rewrites the current version while further commits are appended.
  void RewriteConcurrently(RewriteKind kind) {
    const auto snapshot =
        DrawBelow(2) == 0 ? database_.LoadColdSnapshot() : database_.GetSnapshot();
    for (uint32_t count = DrawBelow(4); count > 0; --count) CommitRandomChanges();
    const Content rewritten =
        GetValueOrThrow(RewriteContent(snapshot, kind, database_.GetContext()));
    EXPECT_TRUE(rewritten.log().empty());
    database_.SetContent(RebaseContent(rewritten, database_.GetContent()));
  }

  // Compacts the current version while later ones are flushed, and cleanup deletes their garbage.
  void CompactBesideFlushes() {
    const auto source = database_.LoadColdSnapshot();
    if (source->GetView().GetValidBootPageCount() == 0) return;
    const PackContext& context = database_.GetContext();
    PendingCompaction pending(source->GetContent());
    const auto rewrite_concurrently = [&](const auto& rewrite) {
      for (uint32_t count = DrawBelow(4); count > 0; --count) CommitRandomChanges();
      const auto snapshot =
          DrawBelow(2) == 0 ? database_.LoadColdSnapshot() : database_.GetSnapshot();
      for (uint32_t count = DrawBelow(3); count > 0; --count) CommitRandomChanges();
      const Content rewritten = GetValueOrThrow(rewrite(snapshot));
      // A failed upload discards a result.
      if (DrawBelow(8) > 0) database_.SetContent(RebaseContent(rewritten, database_.GetContent()));
    };
    for (uint32_t count = 1 + DrawBelow(3); count > 0; --count) {
      rewrite_concurrently([&](const auto& snapshot) { return pending.Flush(snapshot, context); });
      if (!IsSameSegment(database_.GetContent().boot(), source->GetContent().boot())) return;
      DeleteUnreferencedObjects();
    }
    const auto compacted = GetValueOrThrow(database_.CreateColdLoader()->LoadSnapshot(
        GetValueOrThrow(RewriteContent(source, RewriteKind::kCompaction, context)), {}));
    rewrite_concurrently(
        [&](const auto& snapshot) { return pending.Finish(snapshot, *compacted, context); });
    ASSERT_TRUE(ReadAllPages(database_.LoadColdSnapshot()) == file_);
  }

  void DeleteUnreferencedObjects() {
    std::set<std::string> referenced_keys;
    for (const ObjectRef& object : database_.GetContent().objects()) {
      referenced_keys.insert(GetObjectKey(database_.GetName(), object.name()));
    }
    for (const std::string& key : database_.GetStore().ListKeys()) {
      if (!referenced_keys.contains(key)) database_.GetStore().DeleteObject(key);
    }
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  PackedDatabase database_{{.frame_bytes = 2 * kKiB,
                            .group_bytes = 64 * kKiB,
                            .allows_boot_parts = GetParam() % 2 == 0,
                            .min_saved_boot_bytes = 0}};
  uint32_t page_size_ = 512;
  std::string file_;
};

TEST_P(PageArrayModelTest, EveryVersionMatchesTheModel) {
  for (int step = 0; step < 150; ++step) {
    SCOPED_TRACE(step);
    const uint32_t action = DrawBelow(20);
    if (action < 3) {
      RewriteConcurrently(action == 0 ? RewriteKind::kCompaction : RewriteKind::kFlush);
      DeleteUnreferencedObjects();
    } else if (action == 3) {
      ASSERT_NO_FATAL_FAILURE(CompactBesideFlushes());
      DeleteUnreferencedObjects();
    } else {
      CommitRandomChanges();
    }
    // Reading materializes the log's pages, so some versions stay unread.
    const uint32_t reader = DrawBelow(4);
    if (reader >= 2) continue;
    ASSERT_TRUE(ReadAllPages(reader == 0 ? database_.GetSnapshot()
                                         : database_.LoadColdSnapshot()) == file_);
  }
  ASSERT_TRUE(ReadAllPages(database_.LoadColdSnapshot()) == file_);
  ContentVerifier verifier(database_.GetScheduler(), database_.GetName());
  ASSERT_OK(verifier.VerifyContent(database_.GetContent()));
  EXPECT_EQ(verifier.GetProblems(), std::vector<std::string>());
}

INSTANTIATE_TEST_SUITE_P(Seeds, PageArrayModelTest, testing::Range(0, 16));

}  // namespace
}  // namespace coldpage
