#include "server/changes/row_feed.h"

#include "db/commit/replay_memory.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Both versions of a record, and their JSON in a string that grows.
constexpr uint64_t kMemoryBytesPerRecordByte = 6;

// The pages of one version, with a progress check for each read.
class CheckedPageSource final : public PageSource {
 public:
  // Listing adjacent pages takes time in the size of the database for each source, and is only a
  // hint. So `layout_source`, which has an earlier version with no more pages, answers for all.
  CheckedPageSource(std::shared_ptr<PageSource> pages, std::shared_ptr<PageSource> layout_source,
                    const std::function<Status()>& check_progress)
      : pages_(std::move(pages)),
        layout_source_(std::move(layout_source)),
        check_progress_(check_progress) {}

  uint32_t GetPageSize() const override { return pages_->GetPageSize(); }
  uint32_t GetPageCount() const override { return pages_->GetPageCount(); }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    RETURN_IF_ERROR(check_progress_());
    return pages_->ReadPage(page_number);
  }
  void PrefetchPages(std::span<const PageNumber> page_numbers) override {
    pages_->PrefetchPages(page_numbers);
  }
  Status ReadPages(std::span<const PageNumber> page_numbers,
                   const PageConsumer& consume_page) override {
    return pages_->ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& image) {
      const Status status = check_progress_();
      return status.ok() ? consume_page(page_number, image) : status;
    });
  }
  std::span<const PageNumber> ListAdjacentPages(PageNumber page_number, size_t preceding_count,
                                                size_t following_count) override {
    return layout_source_->ListAdjacentPages(page_number, preceding_count, following_count);
  }

 private:
  const std::shared_ptr<PageSource> pages_;
  const std::shared_ptr<PageSource> layout_source_;
  const std::function<Status()>& check_progress_;
};

}  // namespace

Result<std::optional<uint64_t>> ParseSinceVersion(std::string_view text,
                                                  std::string_view parameter_name) {
  const std::optional<uint64_t> version = ParseUnsigned(text);
  if (version || text == "now") return version;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is {:?}; give the last version that the reader has, 0 for all rows and the "
                   "retained history, or now for later changes only",
                   parameter_name, text);
}

RowFeed::RowFeed(std::shared_ptr<DatabaseHandle> database, RowFeedOptions options)
    : database_(std::move(database)),
      options_(std::move(options)),
      differ_(options_.table_names, [this](uint64_t record_bytes) {
        return options_.reserve_memory(kMemoryBytesPerRecordByte * record_bytes);
      }) {}

Status RowFeed::WriteChanges(const Manifest& manifest, const BodyConsumer& write) {
  std::shared_ptr<PageSource> layout_source;
  const auto write_change = [&](const VersionChange& change) -> Status {
    RETURN_IF_ERROR(options_.reserve_memory(kReplayCopyCount *
                                            change.pages->GetView().GetLogSize().byte_count));
    RETURN_IF_ERROR(change.pages->LoadBootParts(GetHistoryContext()));
    const std::shared_ptr<PageSource> pages = CreatePageSource(change.pages, GetHistoryContext());
    const std::shared_ptr<PageSource> base_pages =
        change.base ? CreatePageSource(change.base, GetHistoryContext()) : pages;
    if (!layout_source || !change.base) layout_source = base_pages;
    CheckedPageSource base(base_pages, layout_source, options_.check_progress);
    // A large commit has stored its pages in new objects.
    if (pages->GetPageCount() < layout_source->GetPageCount() ||
        (change.base && change.pages->GetContent().log().rbegin()->has_segment())) {
      layout_source = pages;
    }
    CheckedPageSource next(pages, layout_source, options_.check_progress);
    RETURN_IF_ERROR(differ_.WriteChange(
        {.version = change.version,
         .time = ToWallTime(change.time),
         .base = change.base ? &base : nullptr,
         .pages = next,
         .changed_pages = change.changed_pages,
         .list_recently_changed_pages =
             [&] { return change.pages->GetView().ListPagesChangedSinceBoot(); },
         .is_reset = !change.base && options_.since_version != 0},
        write));
    options_.since_version = change.version;
    return options_.check_progress();
  };
  return VisitCommits(*database_, manifest, options_.since_version, write_change);
}

}  // namespace coldpage
