#include "server/changes/row_feed.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <deque>

#include "db/commit/replay_memory.h"
#include "util/log.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Of both images of their changed pages.
constexpr uint64_t kMaxQueuedChangeBytes = 2 * kPageBatchBytes;
constexpr size_t kMaxQueuedChangeCount = 32;

bool IsLargeCommit(const VersionChange& change) {
  return change.base && change.pages->GetContent().log().rbegin()->has_segment();
}

// Delays consecutive versions while their pages are fetched. A large commit has its pages in its
// own objects, so each would otherwise wait for two rounds.
class ChangeQueue {
 public:
  explicit ChangeQueue(std::function<Status(const VersionChange&)> write_change)
      : write_change_(std::move(write_change)) {}

  Status AddChange(const VersionChange& change) {
    // Only the snapshots of one replay chain share their memory.
    if (!changes_.empty() && changes_.back().pages != change.base) RETURN_IF_ERROR(WriteAll());
    const uint64_t max_bytes = std::min(kMaxQueuedChangeBytes, change.pages->GetMaxPrefetchBytes());
    const uint64_t change_bytes = GetChangeBytes(change);
    while (!changes_.empty() &&
           (byte_count_ + change_bytes > max_bytes || changes_.size() == kMaxQueuedChangeCount)) {
      RETURN_IF_ERROR(WriteOldest());
    }
    const bool is_prefetched = IsLargeCommit(change) && change_bytes <= max_bytes;
    if (!is_prefetched && changes_.empty()) return write_change_(change);
    if (is_prefetched) {
      const std::span<const PageNumber> pages = change.changed_pages;
      change.pages->FetchPages(pages, GetHistoryContext());
      change.base->FetchPages(
          {pages.begin(), std::ranges::upper_bound(pages, change.base->GetPageCount())},
          GetHistoryContext());
    }
    changes_.push_back(change);
    byte_count_ += change_bytes;
    return {};
  }

  Status WriteAll() {
    while (!changes_.empty()) RETURN_IF_ERROR(WriteOldest());
    return {};
  }

 private:
  static uint64_t GetChangeBytes(const VersionChange& change) {
    return uint64_t{2} * change.changed_pages.size() * change.pages->GetPageSize();
  }

  // An error discards the later versions.
  Status WriteOldest() {
    Status status = write_change_(changes_.front());
    byte_count_ -= GetChangeBytes(changes_.front());
    changes_.pop_front();
    if (!status.ok()) changes_.clear();
    return status;
  }

  const std::function<Status(const VersionChange&)> write_change_;
  std::deque<VersionChange> changes_;
  uint64_t byte_count_ = 0;
};

// A commit that replaces the whole file can change the encoding, and then no row is comparable.
Result<bool> HaveSameEncoding(PageSource& base, PageSource& next) {
  if (base.GetPageCount() == 0) return true;
  ASSIGN_OR_RETURN(const DatabaseHeader base_header, ReadDatabaseHeader(base));
  if (next.GetPageCount() == 0) return base_header.encoding == TextEncoding::kUtf8;
  ASSIGN_OR_RETURN(const DatabaseHeader next_header, ReadDatabaseHeader(next));
  return base_header.encoding == next_header.encoding;
}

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

TableNames ParseTableList(std::string_view list) {
  TableNames names;
  std::vector<std::string> parts;
  for (std::string& name : boost::split(parts, list, boost::is_any_of(","))) {
    boost::trim(name);
    const bool is_quoted = name.size() >= 2 && name.starts_with('"') && name.ends_with('"');
    names.insert(ConvertToLowerCase(is_quoted ? name.substr(1, name.size() - 2) : name));
  }
  return names;
}

RowFeed::RowFeed(std::shared_ptr<DatabaseHandle> database, RowFeedOptions options)
    : database_(std::move(database)), options_(std::move(options)) {
  ResetDiffer();
}

void RowFeed::ResetDiffer() { differ_.emplace(options_.table_names, options_.reserve_memory); }

Status RowFeed::WriteChanges(const Manifest& manifest, const BodyConsumer& write) {
  // The store has lost the manifest since the last call, so its versions are those of another one.
  if (origin_id_.value_or(manifest.origin_id()) != manifest.origin_id()) options_.since_version = 0;
  origin_id_ = manifest.origin_id();
  PageHints hints;
  bool has_read_current_pages = false;
  ChangeQueue queue([&](const VersionChange& change) {
    has_read_current_pages = !change.base && change.version == manifest.state_version();
    return WriteVersion(change, hints, write);
  });
  const Status read_status =
      VisitCommits(*database_, manifest, options_.since_version,
                   std::bind_front(&ChangeQueue::AddChange, &queue), options_.reserve_memory);
  Status status = queue.WriteAll();
  if (status.ok()) status = read_status;
  if (status.code() != StatusCode::kCorrupt || has_read_current_pages) return status;
  GetLogger().warn("the row feed of database {} skips from version {} to {}: {}",
                   manifest.database_name(), options_.since_version, manifest.state_version(),
                   status.ToString());
  ResetDiffer();
  ASSIGN_OR_RETURN(const auto snapshot,
                   LoadRetainedVersion(*database_, manifest, manifest.state_version()));
  return WriteVersion(
      {.version = manifest.state_version(), .time = manifest.state_time(), .pages = snapshot},
      hints, write);
}

Status RowFeed::WriteVersion(const VersionChange& change, PageHints& hints,
                             const BodyConsumer& write) {
  auto& [layout_source, read_ahead] = hints;
  RETURN_IF_ERROR(
      options_.reserve_memory(kReplayCopyCount * change.pages->GetView().GetLogSize().byte_count));
  RETURN_IF_ERROR(change.pages->LoadBootParts(GetHistoryContext()));
  const std::shared_ptr<PageSource> pages = CreatePageSource(change.pages, GetHistoryContext());
  std::shared_ptr<PageSource> base_pages =
      change.base ? CreatePageSource(change.base, GetHistoryContext()) : pages;
  ASSIGN_OR_RETURN(const bool has_same_encoding, HaveSameEncoding(*base_pages, *pages));
  const bool has_base = change.base && has_same_encoding;
  if (!has_base) base_pages = pages;
  if (!layout_source || !has_base) layout_source = base_pages;
  FeedPageSource base(has_base ? *change.base : *change.pages, base_pages, layout_source,
                      read_ahead, options_.check_progress);
  // A large commit has stored its pages in new objects.
  if (pages->GetPageCount() < layout_source->GetPageCount() ||
      (has_base && IsLargeCommit(change))) {
    layout_source = pages;
  }
  FeedPageSource next(*change.pages, pages, layout_source, read_ahead, options_.check_progress);
  // Both images of each page.
  options_.report_page_bytes(
      has_base ? uint64_t{2} * change.changed_pages.size() * pages->GetPageSize() : UINT64_MAX);
  const bool is_reset = std::exchange(has_reader_copy_, true) && !has_base;
  RETURN_IF_ERROR(differ_->WriteChange(
      {.version = change.version,
       .time = ToWallTime(change.time),
       .base = has_base ? &base : nullptr,
       .pages = next,
       .changed_pages = has_base ? change.changed_pages : std::span<const PageNumber>(),
       .list_recently_changed_pages =
           [&] { return change.pages->GetView().ListPagesChangedSinceBoot(); },
       .is_reset = is_reset},
      write));
  options_.since_version = change.version;
  return options_.check_progress();
}

}  // namespace coldpage
