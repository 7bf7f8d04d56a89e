#include "server/stream_registry.h"

#include "server/limits.h"

namespace coldpage {

std::optional<std::string_view> FindBatonNode(std::string_view baton,
                                              std::string_view database_name) {
  const size_t first_colon = baton.find(':');
  const size_t last_colon = baton.rfind(':');
  if (first_colon == last_colon ||
      baton.substr(first_colon + 1, last_colon - first_colon - 1) != database_name) {
    return std::nullopt;
  }
  return baton.substr(0, first_colon);
}

StreamRegistry::LockWaiter::LockWaiter(StreamRegistry& registry, const std::string& database_name)
    : registry_(registry) {
  const MutexLock lock(registry_.mutex_);
  entry_ = registry_.awaited_database_names_.insert(database_name);
}

StreamRegistry::LockWaiter::~LockWaiter() {
  const MutexLock lock(registry_.mutex_);
  registry_.awaited_database_names_.erase(entry_);
}

Status StreamRegistry::CheckCapacity(const std::string& database_name) const {
  const MutexLock lock(mutex_);
  if (entries_.size() >= kMaxOpenStreamCount) {
    return MakeError(StatusCode::kOverloaded, "the node has {} open streams", entries_.size());
  }
  const auto count = stream_counts_.find(database_name);
  if (count != stream_counts_.end() && count->second >= kMaxOpenStreamCountPerDatabase) {
    return MakeError(StatusCode::kOverloaded, "the database has {} open streams", count->second);
  }
  return {};
}

std::string StreamRegistry::AddStream(Stream stream) {
  Runtime& runtime = GetSystemRuntime();
  const std::string& database_name = stream.session->GetDatabaseName();
  std::string baton = fmt::format("{}:{}:{:016x}{:016x}", node_id_, database_name,
                                  runtime.GenerateRandom(), runtime.GenerateRandom());
  const Duration timeout =
      stream.session->IsAutocommit() ? kStreamIdleTimeout : transaction_idle_timeout_;
  const Duration contended_timeout =
      stream.session->IsInWriteTransaction() ? std::min(timeout, kContendedIdleTimeout) : timeout;
  const TimePoint now = runtime.GetTime();
  const MutexLock lock(mutex_);
  ++stream_counts_[database_name];
  entries_.emplace(baton, Entry{std::move(stream), now + timeout, now + contended_timeout});
  return baton;
}

Stream StreamRegistry::RemoveEntry(EntryMap::iterator entry) {
  Stream stream = std::move(entry->second.stream);
  entries_.erase(entry);
  const auto count = stream_counts_.find(stream.session->GetDatabaseName());
  if (--count->second == 0) stream_counts_.erase(count);
  return stream;
}

std::optional<Stream> StreamRegistry::TakeStream(const std::string& baton) {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(baton);
  if (entry == entries_.end()) return std::nullopt;
  return RemoveEntry(entry);
}

void StreamRegistry::CloseStreams(TimePoint max_expiry_time) {
  std::vector<Stream> expired;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    const Entry& state = entry->second;
    const bool is_contended =
        awaited_database_names_.contains(state.stream.session->GetDatabaseName());
    if ((is_contended ? state.contended_expiry_time : state.expiry_time) <= max_expiry_time) {
      expired.push_back(RemoveEntry(entry));
    }
  }
}

size_t StreamRegistry::GetStreamCount() const {
  const MutexLock lock(mutex_);
  return entries_.size();
}

}  // namespace coldpage
