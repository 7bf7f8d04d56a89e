// Turns the pages of a write transaction into a commit record: inline diffs if they are small, and
// otherwise uploaded groups with a segment. journal/commit-encoding.md compares the encodings.

#include <algorithm>
#include <map>

#include "btree/tree.h"
#include "format/commit_log.h"
#include "format/page_codec.h"
#include "format/shared_content.h"
#include "join_index/patches/patch.h"
#include "pack/layer_writer.h"

namespace coldpage {
namespace {

// A diff up to this fraction of its page is not compared with the whole page.
constexpr size_t kSmallDiffDivisor = 16;

// The version after a commit.
class CommittedPageSource final : public PageSource {
 public:
  CommittedPageSource(Snapshot& base, PageChanges& changes,
                      const std::vector<PageNumber>& changed_pages)
      : base_(base), changes_(changes), changed_pages_(changed_pages) {}

  uint32_t GetPageSize() const override { return changes_.GetPageSize(); }
  uint32_t GetPageCount() const override { return changes_.GetPageCount(); }

  Result<Bytes> ReadPage(PageNumber page_number) override {
    if (std::ranges::binary_search(changed_pages_, page_number)) {
      return changes_.ReadPage(page_number);
    }
    if (!IsInBase(page_number)) {
      return Bytes(std::string(GetPageSize(), '\0'));
    }
    return base_.ReadPage(page_number, context_);
  }

  void PrefetchPages(std::span<const PageNumber> page_numbers) override {
    std::vector<PageNumber> base_pages;
    std::ranges::copy_if(page_numbers, std::back_inserter(base_pages), [&](PageNumber page_number) {
      return !std::ranges::binary_search(changed_pages_, page_number) && IsInBase(page_number);
    });
    if (!base_pages.empty()) base_.FetchPages(base_pages, context_);
  }

 private:
  bool IsInBase(PageNumber page_number) const {
    return page_number <= base_.GetPageCount() && base_.GetPageSize() == GetPageSize();
  }

  const FetchContext context_{.priority = Priority::kLarge, .reason = "commit"};
  Snapshot& base_;
  PageChanges& changes_;
  const std::vector<PageNumber>& changed_pages_;
};

Status ValidateChanges(const PageChanges& changes, const std::vector<PageNumber>& changed_pages) {
  if (changes.GetPageCount() > 0 && !IsValidPageSize(changes.GetPageSize())) {
    return MakeError(StatusCode::kInvalidArgument, "invalid page_size={}", changes.GetPageSize());
  }
  PageNumber previous_page_number = 0;
  for (const PageNumber page_number : changed_pages) {
    if (page_number <= previous_page_number || page_number > changes.GetPageCount()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "changed page {} is out of order or above page_count={}", page_number,
                       changes.GetPageCount());
    }
    previous_page_number = page_number;
  }
  return {};
}

Result<std::vector<ChangedPage>> ReadChangedPages(Snapshot& base, PageChanges& changes,
                                                  const std::vector<PageNumber>& changed_pages) {
  std::vector<ChangedPage> pages;
  for (const PageNumber page_number : changed_pages) {
    ChangedPage page{.page_number = page_number};
    ASSIGN_OR_RETURN(page.new_image, changes.ReadPage(page_number));
    if (page.new_image.size() != changes.GetPageSize()) {
      return MakeError(StatusCode::kInvalidArgument, "page {} has {} bytes, expected page_size={}",
                       page_number, page.new_image.size(), changes.GetPageSize());
    }
    if (page_number <= base.GetPageCount() && base.GetPageSize() == changes.GetPageSize()) {
      page.old_image = base.FindResidentPage(page_number);
    }
    pages.push_back(std::move(page));
  }
  return pages;
}

// Returns whether the commit can have moved the schema or the statistics to other pages.
bool ChangesSchema(const std::vector<ChangedPage>& pages, const DatabaseHeader& header) {
  if (pages.empty() || pages.front().page_number != 1) return false;
  const Result<DatabaseHeader> old_header = ParseDatabaseHeader(pages.front().old_image.view());
  return !old_header.ok() || old_header->schema_cookie != header.schema_cookie;
}

bool HasBootParts(const ContentView& view) {
  return view.GetBootParts() != nullptr && !view.GetBootParts()->GetReferences().empty();
}

// Returns whether the commit gives a root page to a table of another name, as ALTER TABLE RENAME
// does. That table is then in another part of the boot segment than round 1 requests.
// Root pages written since the last compaction do not count: the boot segment has no page of a new
// table, and a job that replaces a table would cause a compaction in each run.
bool ReassignsRootPage(Snapshot& base, PageChanges& changes, CommittedPageSource& source,
                       const DatabaseHeader& header) {
  if (!HasBootParts(base.GetView())) return false;
  const std::vector<PageNumber> no_pages;
  CommittedPageSource base_source(base, changes, no_pages);
  const auto base_schema = ReadSchema(base_source, header);
  const auto schema = ReadSchema(source, header);
  const auto written_pages = base.GetView().ListPagesChangedSinceBoot();
  if (!base_schema.ok() || !schema.ok() || !written_pages.ok()) return false;
  std::map<PageNumber, uint16_t> name_ids;
  for (const SchemaEntry& entry : *base_schema) {
    if (entry.root_page != 0) name_ids[entry.root_page] = ComputeNameId(entry.table_name);
  }
  for (const PageNumber page_number : *written_pages) name_ids.erase(page_number);
  for (const PageNumber page_number : changes.ListChangedPages()) name_ids.erase(page_number);
  return std::ranges::any_of(*schema, [&](const SchemaEntry& entry) {
    const auto found = name_ids.find(entry.root_page);
    return found != name_ids.end() && found->second != ComputeNameId(entry.table_name);
  });
}

Result<std::string> EncodeChangedPage(const ContentView& base, const ChangedPage& page,
                                      bool changes_schema, PageKind kind) {
  // A cold query reads such a page before it has any frame.
  const bool is_metadata = changes_schema || kind == PageKind::kInterior;
  if (page.old_image.empty()) return EncodePage(page.new_image.view());
  std::string diff = EncodePageDiff(page.new_image.view(), page.old_image.view());
  const bool may_be_reused = diff.size() > page.new_image.size() / kSmallDiffDivisor ||
                             page.old_image.view().front() != page.new_image.view().front();
  if (!is_metadata && !may_be_reused) return diff;
  // The page can pass to another table, whose queries do not read the old image's part.
  if (changes_schema && may_be_reused && HasBootParts(base))
    return EncodePage(page.new_image.view());
  ASSIGN_OR_RETURN(const bool depends_on_frame, base.DependsOnFrame(page.page_number));
  if (!depends_on_frame) return diff;
  // A page from the freelist gains little from its old image, and can now hold statistics.
  std::string whole = EncodePage(page.new_image.view());
  return is_metadata || whole.size() <= diff.size() + diff.size() / 4 ? whole : diff;
}

// Returns nullopt if the result would be larger than `max_bytes`.
Result<std::optional<std::string>> EncodePageDiffs(const ContentView& base,
                                                   const std::vector<ChangedPage>& pages,
                                                   const DatabaseHeader& header,
                                                   uint64_t max_bytes) {
  const bool changes_schema = ChangesSchema(pages, header);
  PageDiffsBuilder builder;
  for (const ChangedPage& page : pages) {
    const PageKind kind = ClassifyPage(page.new_image.view(), page.page_number, header.usable_size);
    ASSIGN_OR_RETURN(const std::string encoded,
                     EncodeChangedPage(base, page, changes_schema, kind));
    builder.AddPage(page.page_number, encoded);
    if (builder.GetEncoded().size() > max_bytes) return std::nullopt;
  }
  return builder.GetEncoded();
}

// Uploads `page_numbers`, and adds the objects to `content` and to its last record.
Status UploadPages(Snapshot& base, PageSource& source, std::vector<PageNumber> page_numbers,
                   std::string join_index_patch, const PackContext& context, Content& content) {
  ASSIGN_OR_RETURN(
      PageInventory inventory,
      PageInventory::Scan(context.runtime, source, std::move(page_numbers), context.concurrency));
  ASSIGN_OR_RETURN(const LayoutPlan plan,
                   PlanDeltaLayout(source, std::move(inventory), base.GetView()));
  SegmentBuilder segment(source.GetPageSize(), source.GetPageCount());
  segment.SetJoinIndexData(Bytes(std::move(join_index_patch)));
  ASSIGN_OR_RETURN(const WrittenLayer layer,
                   WriteLayer(source, plan, std::move(segment), {.is_delta = true}, context));
  CommitRecord& record = *content.mutable_log()->rbegin();
  *record.mutable_segment() = layer.segment;
  for (const ObjectRef& object : layer.objects) {
    record.add_object_identities(object.identity());
    *content.add_objects() = object;
  }
  return {};
}

}  // namespace

Result<Content> EncodeCommit(Snapshot& base, PageChanges& changes, const PackLimits& limits,
                             const PackContext& context) {
  const std::vector<PageNumber> changed_pages = changes.ListChangedPages();
  RETURN_IF_ERROR(ValidateChanges(changes, changed_pages));
  Content content;
  content.set_commit_number(base.GetContent().commit_number() + 1);
  content.set_page_size(changes.GetPageSize());
  content.set_page_count(changes.GetPageCount());
  CommitRecord& record = *content.add_log();
  record.set_commit_number(content.commit_number());
  record.set_page_size(content.page_size());
  record.set_page_count(content.page_count());
  if (changed_pages.empty()) return content;
  record.set_needs_compaction(base.GetContent().has_boot() &&
                              base.GetPageSize() != content.page_size());

  CommittedPageSource source(base, changes, changed_pages);
  if (changed_pages.size() * content.page_size() > kMaxDescribedCommitBytes) {
    record.set_needs_compaction(true);
    RETURN_IF_ERROR(UploadPages(base, source, changed_pages, CreateInvalidatingPatch(changed_pages),
                                context, content));
    return content;
  }
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadHeaderOrDefaults(source));
  ASSIGN_OR_RETURN(std::vector<ChangedPage> pages, ReadChangedPages(base, changes, changed_pages));
  if (ChangesSchema(pages, header) && ReassignsRootPage(base, changes, source, header)) {
    record.set_needs_compaction(true);
  }
  std::string patch = ComputeJoinIndexPatch(pages, header.usable_size);
  std::erase_if(pages, [](const ChangedPage& page) {
    return page.old_image.view() == page.new_image.view();
  });
  const uint64_t max_diff_bytes =
      limits.max_inline_commit_bytes - std::min(limits.max_inline_commit_bytes, patch.size());
  ASSIGN_OR_RETURN(std::optional<std::string> page_diffs,
                   EncodePageDiffs(base.GetView(), pages, header, max_diff_bytes));
  if (page_diffs) {
    record.set_page_diffs(std::move(*page_diffs));
    record.set_inline_page_count(pages.size());
    record.set_join_index_patch(std::move(patch));
    return content;
  }
  // VACUUM and CREATE INDEX leave trees that the boot segment does not know.
  if (ChangesSchema(pages, header)) record.set_needs_compaction(true);
  std::vector<PageNumber> page_numbers(pages.size());
  std::ranges::transform(pages, page_numbers.begin(), &ChangedPage::page_number);
  pages.clear();  // The upload waits for the store, and does not need these images.
  RETURN_IF_ERROR(
      UploadPages(base, source, std::move(page_numbers), std::move(patch), context, content));
  return content;
}

Result<Content> AppendCommit(Snapshot& base, PageChanges& changes, const PackLimits& limits,
                             const PackContext& context) {
  ASSIGN_OR_RETURN(const Content commit, EncodeCommit(base, changes, limits, context));
  Content content = base.GetContent();
  content.MergeFrom(commit);
  // MergeFrom skips a field whose value is zero.
  CopyDimensions(commit, content);
  return content;
}

}  // namespace coldpage
