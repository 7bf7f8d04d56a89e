#include "cluster/crash_table.h"

#include "util/coding.h"

namespace coldpage {
namespace {

// Twice the requests that one node can run at once. Records of refused requests can exceed it.
constexpr size_t kMaxCrashEntryCount = 16'384;

bool IsExpired(const CrashTable::Entry& entry, TimePoint now) {
  return now >= entry.crash_time + CrashTable::kRecordLifetime;
}

}  // namespace

std::string EncodeCrashRecords(const std::vector<CrashRecord>& records) {
  std::string bytes;
  for (const CrashRecord& record : records) {
    AppendFixed(bytes, record.fingerprint);
    AppendFixed(bytes, record.crash_count);
    AppendLengthPrefixed(bytes, "");  // Builds of store format 2 expect a node id.
  }
  return bytes;
}

Result<std::vector<CrashRecord>> DecodeCrashRecords(std::string_view bytes) {
  std::vector<CrashRecord> records;
  ByteReader reader(bytes);
  while (!reader.IsAtEnd()) {
    records.push_back({reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint8_t>()});
    reader.ReadLengthPrefixed();
  }
  if (!reader.ok()) return Status(StatusCode::kInvalidArgument, "a crash record is truncated");
  return records;
}

TimePoint CrashTable::Entry::GetRefusalEndTime() const {
  return crash_count < CrashRecord::kRefusedCount ? TimePoint::min() : crash_time + kRecordLifetime;
}

void CrashTable::MergeRecord(const CrashRecord& record, TimePoint crash_time) {
  const MutexLock lock(mutex_);
  if (entries_.size() >= kMaxCrashEntryCount) {
    std::erase_if(entries_,
                  [&](const auto& item) { return item.second.GetRefusalEndTime() <= crash_time; });
  }
  Entry& entry = entries_[record.fingerprint];
  if (record.crash_count == 0) {
    if (entry.GetRefusalEndTime() <= crash_time) entries_.erase(record.fingerprint);
  } else if (record.crash_count >= entry.crash_count || IsExpired(entry, crash_time)) {
    entry = {record.crash_count, crash_time};
  }
}

CrashTable::Entry CrashTable::FindEntry(uint64_t fingerprint, TimePoint now) const {
  const MutexLock lock(mutex_);
  const auto found = entries_.find(fingerprint);
  return found == entries_.end() || IsExpired(found->second, now) ? Entry() : found->second;
}

}  // namespace coldpage
