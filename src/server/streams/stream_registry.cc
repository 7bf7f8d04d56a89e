#include "server/streams/stream_registry.h"

#include <algorithm>

#include "server/admission/limits.h"
#include "server/api/baton_scanner.h"
#include "server/http/serverless_client.h"

namespace coldpage {

StreamRegistry::LockWaiter::LockWaiter(StreamRegistry& registry, const std::string& database_name)
    : registry_(registry) {
  const MutexLock lock(registry_.mutex_);
  entry_ = registry_.awaited_database_names_.insert(database_name);
}

StreamRegistry::LockWaiter::~LockWaiter() {
  const MutexLock lock(registry_.mutex_);
  registry_.awaited_database_names_.erase(entry_);
}

Result<Stream> StreamRegistry::EvictStream(const std::string& database_name, Admission admission) {
  const auto own_entry = usages_.find(database_name);
  const size_t own_count = own_entry == usages_.end() ? 0 : own_entry->second.stream_count;
  const bool is_database_full = own_count >= kMaxOpenStreamCountPerDatabase;
  if (!is_database_full && entries_.size() < kMaxOpenStreamCount) return Stream();

  // The lowest rank is a stream that may be closed, of the database with the most streams, without
  // a transaction, and idle for the longest time.
  const auto get_rank = [&](const EntryMap::value_type& item) REQUIRES(mutex_) {
    const Entry& entry = item.second;
    const std::string& name = entry.stream.session->GetDatabaseName();
    const size_t count = usages_.at(name).stream_count;
    const bool is_excluded = is_database_full && name != database_name;
    const bool is_protected = entry.has_transaction && count <= own_count + 1;
    return std::tuple(is_excluded, is_protected, SIZE_MAX - count, entry.has_transaction,
                      entry.expiry_time);
  };
  const auto evicted = std::ranges::min_element(entries_, {}, get_rank);
  const bool is_protected = std::get<1>(get_rank(*evicted));
  if (is_protected && admission == Admission::kOptional) {
    return MakeError(StatusCode::kOverloaded,
                     "the database has {} open transactions, and the node has {} open streams",
                     own_count, entries_.size());
  }
  return RemoveEntry(evicted);
}

Stream StreamRegistry::EvictStreamForMemory() {
  const auto get_rank = [this](const EntryMap::value_type& item) REQUIRES(mutex_) {
    const Entry& entry = item.second;
    return std::tuple(UINT64_MAX - usages_.at(entry.stream.session->GetDatabaseName()).byte_count,
                      entry.has_transaction, entry.expiry_time);
  };
  return RemoveEntry(std::ranges::min_element(entries_, {}, get_rank));
}

Result<std::string> StreamRegistry::AddStream(Stream stream, Admission admission) {
  if (stream.session->IsAnyReaderExpired()) {
    CloseStreamsIf([](const Stream& held) { return held.session->IsReaderExpired(); });
  }
  const std::string& database_name = stream.session->GetDatabaseName();
  std::string baton =
      stream.session->HasUndetectedRollback()
          ? GenerateRolledBackBaton(node_id_, database_name)
          : GenerateRandomBaton(node_id_, database_name, stream.transaction_fingerprint,
                                stream.session->HoldsWriterLock());
  if (stream.HasSettings()) baton = AddSettingsMarker(std::move(baton));
  const bool has_transaction = !stream.session->IsAutocommit();
  const Duration timeout = has_transaction ? transaction_idle_timeout_ : kStreamIdleTimeout;
  const Duration contended_timeout =
      stream.session->IsInWriteTransaction() ? std::min(timeout, kContendedIdleTimeout) : timeout;
  const TimePoint now = GetSystemRuntime().GetTime();
  const uint64_t byte_count = stream.session->GetMemoryBytes() + stream.stored_sql.GetMemoryBytes();
  stream.baton_issue_time = now;
  std::vector<Stream> evicted;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  if (admission != Admission::kContinued) {
    ASSIGN_OR_RETURN(evicted.emplace_back(), EvictStream(database_name, admission));
  }
  while (!entries_.empty() && byte_count_ + byte_count > max_bytes_) {
    evicted.push_back(EvictStreamForMemory());
  }
  Usage& usage = usages_[database_name];
  ++usage.stream_count;
  usage.byte_count += byte_count;
  byte_count_ += byte_count;
  entries_.emplace(baton, Entry{std::move(stream), has_transaction, now, now + timeout,
                                now + contended_timeout, byte_count});
  return baton;
}

Stream StreamRegistry::RemoveEntry(EntryMap::iterator entry) {
  Stream stream = std::move(entry->second.stream);
  const auto usage = usages_.find(stream.session->GetDatabaseName());
  usage->second.byte_count -= entry->second.byte_count;
  byte_count_ -= entry->second.byte_count;
  if (--usage->second.stream_count == 0) usages_.erase(usage);
  entries_.erase(entry);
  return stream;
}

std::optional<Stream> StreamRegistry::TakeStream(
    const std::string& baton, const std::function<bool(const Stream&)>& condition) {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(RemoveServerlessMarker(baton));
  const TimePoint now = GetSystemRuntime().GetTime();
  // After a pause, a request can run before CloseExpiredStreams.
  if (entry == entries_.end() || entry->second.expiry_time <= now) return std::nullopt;
  Stream& stream = entry->second.stream;
  if (condition && !condition(stream)) return std::nullopt;
  // As for leases, the rates of two clocks can differ by 10%.
  stream.may_have_missed_close |= now - stream.baton_issue_time >= kUnconfirmedCloseDelay * 9 / 10;
  return RemoveEntry(entry);
}

void StreamRegistry::RenewStream(const std::string& baton) {
  const MutexLock lock(mutex_);
  const TimePoint now = GetSystemRuntime().GetTime();
  const auto entry = entries_.find(RemoveServerlessMarker(baton));
  if (entry == entries_.end() || entry->second.expiry_time <= now) return;
  const Duration idle_time = now - std::exchange(entry->second.idle_start_time, now);
  entry->second.expiry_time += idle_time;
  entry->second.contended_expiry_time += idle_time;
}

void StreamRegistry::SetEntryProcess(const std::string& baton, std::string process_name) {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(baton);
  if (entry != entries_.end()) entry->second.entry_process_name = std::move(process_name);
}

std::string StreamRegistry::GetEntryProcess(const std::string& baton) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(baton);
  return entry == entries_.end() ? "" : entry->second.entry_process_name;
}

void StreamRegistry::CloseStreams(TimePoint max_expiry_time, const ReleaseCheck& is_releasing) {
  std::vector<Stream> expired;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    const Entry& state = entry->second;
    const std::string& name = state.stream.session->GetDatabaseName();
    if (state.expiry_time <= max_expiry_time || state.stream.session->IsReaderExpired() ||
        (state.contended_expiry_time <= max_expiry_time &&
         (awaited_database_names_.contains(name) || is_releasing(name)))) {
      expired.push_back(RemoveEntry(entry));
    }
  }
}

void StreamRegistry::CloseDatabaseStreams(const std::string& database_name) {
  CloseStreamsIf(
      [&](const Stream& stream) { return stream.session->GetDatabaseName() == database_name; });
}

void StreamRegistry::CloseStreamsIf(const std::function<bool(const Stream&)>& condition) {
  std::vector<Stream> closed;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (condition(entry->second.stream)) closed.push_back(RemoveEntry(entry));
  }
}

bool StreamRegistry::HasNonPortableStream(const std::string& database_name) const {
  const MutexLock lock(mutex_);
  return usages_.contains(database_name) && std::ranges::any_of(entries_, [&](const auto& entry) {
           const SqlSession& session = *entry.second.stream.session;
           return session.GetDatabaseName() == database_name && !session.IsStreamPortable();
         });
}

size_t StreamRegistry::GetStreamCount() const {
  const MutexLock lock(mutex_);
  return entries_.size();
}

}  // namespace coldpage
