#include "server/sessions/reader_snapshots.h"

#include <algorithm>
#include <map>

namespace coldpage {

ReaderSnapshots::Reader::Reader(ReaderSnapshots& owner, std::shared_ptr<Snapshot> snapshot)
    : owner_(owner), snapshot_(std::move(snapshot)) {
  const size_t byte_count = snapshot_->GetView().GetMemoryBytes();
  const MutexLock lock(owner_.mutex_);
  entry_ = owner_.readers_.insert(owner_.readers_.begin(), this);
  owner_.upper_bound_bytes_ += byte_count;
  if (owner_.upper_bound_bytes_ > owner_.max_bytes_) owner_.ExpireReaders();
}

ReaderSnapshots::Reader::~Reader() {
  const MutexLock lock(owner_.mutex_);
  owner_.readers_.erase(entry_);
  if (is_expired_) --owner_.expired_count_;
}

void ReaderSnapshots::ExpireReaders() {
  struct DatabaseUsage {
    uint64_t byte_count = 0;
    // Newest first, each with the bytes that no newer one needs.
    std::vector<std::pair<Reader*, uint64_t>> readers;
  };
  std::map<std::string_view, DatabaseUsage> usages;
  std::unordered_set<const void*> counted_parts;
  upper_bound_bytes_ = 0;
  for (Reader* const reader : readers_) {
    if (reader->is_expired_) continue;
    const size_t byte_count = reader->snapshot_->GetView().GetMemoryBytes(&counted_parts);
    const auto [usage, is_newest] = usages.try_emplace(reader->snapshot_->GetDatabaseName());
    if (is_newest) continue;
    usage->second.readers.emplace_back(reader, byte_count);
    usage->second.byte_count += byte_count;
    upper_bound_bytes_ += byte_count;
  }
  while (upper_bound_bytes_ > max_bytes_) {
    const auto get_bytes = [](const auto& entry) { return entry.second.byte_count; };
    DatabaseUsage& usage = std::ranges::max_element(usages, {}, get_bytes)->second;
    const auto [reader, byte_count] = usage.readers.back();
    usage.readers.pop_back();
    usage.byte_count -= byte_count;
    upper_bound_bytes_ -= byte_count;
    reader->is_expired_ = true;
    ++expired_count_;
  }
}

}  // namespace coldpage
