#include "format/commit_log.h"

#include <algorithm>

#include "format/page_codec.h"
#include "util/coding.h"

namespace coldpage {

void PageDiffsBuilder::AddPage(PageNumber page_number, std::string_view encoded_page) {
  COLDPAGE_CHECK(page_number > last_page_number_);
  AppendVarint(encoded_, page_number - last_page_number_);
  AppendLengthPrefixed(encoded_, encoded_page);
  last_page_number_ = page_number;
}

LoggedPage::LoggedPage(const LoggedPage* older, std::vector<Bytes> encoded_pages) {
  if (older != nullptr) {
    is_based_on_segments_ = older->is_based_on_segments_;
    state_ = older->GetState();
  }
  for (Bytes& encoded_page : encoded_pages) {
    if (!IsPageDiff(encoded_page.view())) {
      is_based_on_segments_ = false;
      state_ = {};
    }
    state_.encoded_pages.push_back(std::move(encoded_page));
  }
}

LoggedPage::State LoggedPage::GetState() const {
  const MutexLock lock(mutex_);
  return state_;
}

bool LoggedPage::NeedsStoredPage() const {
  if (!is_based_on_segments_) return false;
  const MutexLock lock(mutex_);
  return state_.image.empty();
}

Result<Bytes> LoggedPage::Materialize(
    uint32_t page_size, const std::function<Result<Bytes>()>& read_stored_page) const {
  State state = GetState();
  if (state.encoded_pages.empty()) return std::move(state.image);
  if (state.image.empty() && is_based_on_segments_) {
    ASSIGN_OR_RETURN(state.image, read_stored_page());
  }
  for (const Bytes& encoded_page : state.encoded_pages) {
    ASSIGN_OR_RETURN(std::string page,
                     DecodePage(encoded_page.view(), page_size, state.image.view()));
    state.image = Bytes(std::move(page));
  }
  SetImage(state.image);
  return std::move(state.image);
}

void LoggedPage::SetImage(Bytes image) const {
  const MutexLock lock(mutex_);
  state_ = {.image = std::move(image)};
}

size_t LoggedPage::GetMemoryBytes() const {
  const MutexLock lock(mutex_);
  return sizeof(*this) + state_.image.size() + state_.encoded_pages.capacity() * sizeof(Bytes);
}

Status LogIndex::AddPageDiffs(std::string_view page_diffs, uint32_t page_count) {
  // A copy, so that a long-lived page does not keep the Content of an old version alive.
  const Bytes bytes{std::string(page_diffs)};
  ByteReader reader(bytes.view());
  PageNumber page_number = 0;
  while (!reader.IsAtEnd()) {
    const uint64_t increment = reader.ReadVarint();
    const std::string_view encoded_page = reader.ReadLengthPrefixed();
    if (increment == 0 || increment > page_count - page_number || encoded_page.empty()) {
      return Status(StatusCode::kCorrupt, "malformed page_diffs in a commit record");
    }
    page_number += increment;
    queued_pages_.emplace_back(page_number, bytes.Slice(encoded_page));
  }
  return {};
}

void LogIndex::MergeQueuedPages(PageSource* images) {
  std::ranges::stable_sort(queued_pages_, {}, [](const auto& queued) { return queued.first; });
  std::vector<Entry> merged;
  merged.reserve(entries_.size() + queued_pages_.size());
  auto entry = entries_.begin();
  for (auto queued = queued_pages_.begin(); queued != queued_pages_.end();) {
    const PageNumber page_number = queued->first;
    std::vector<Bytes> encoded_pages;
    for (; queued != queued_pages_.end() && queued->first == page_number; ++queued) {
      encoded_pages.push_back(std::move(queued->second));
    }
    for (; entry != entries_.end() && entry->page_number < page_number; ++entry) {
      merged.push_back(std::move(*entry));
    }
    const bool has_older = entry != entries_.end() && entry->page_number == page_number;
    const LoggedPage* older = has_older ? (entry++)->page.get() : nullptr;
    merged.push_back({page_number, std::make_shared<LoggedPage>(older, std::move(encoded_pages))});
    if (images == nullptr) continue;
    // After a failed read, Materialize computes the image.
    if (Result<Bytes> image = images->ReadPage(page_number); image.ok()) {
      merged.back().page->SetImage(*std::move(image));
    }
  }
  std::move(entry, entries_.end(), std::back_inserter(merged));
  entries_ = std::move(merged);
  queued_pages_ = decltype(queued_pages_)();
}

void LogIndex::RemovePages(const std::function<bool(PageNumber)>& should_remove) {
  std::erase_if(entries_, [&](const Entry& entry) { return should_remove(entry.page_number); });
  std::erase_if(queued_pages_, [&](const auto& queued) { return should_remove(queued.first); });
}

const LoggedPage* LogIndex::FindPage(PageNumber page_number) const {
  const auto found = std::ranges::lower_bound(entries_, page_number, {}, &Entry::page_number);
  return found != entries_.end() && found->page_number == page_number ? found->page.get() : nullptr;
}

}  // namespace coldpage
