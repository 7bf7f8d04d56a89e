#include "server/usage/usage_object.h"

#include <array>

#include "db/manifest/version_selector.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"
#include "util/compression.h"

namespace coldpage {
namespace {

constexpr std::string_view kUsagePrefix = "usage/";
constexpr std::chrono::days kUsageRetention(400);
constexpr uint32_t kMaxExpiredUsageCount = 8;
constexpr size_t kUsageBucketCount = 64;
// The offset of each bucket, and of the end of the object.
using BucketOffsets = std::array<uint32_t, kUsageBucketCount + 1>;
constexpr uint64_t kMaxWholeUsageReadBytes = 32 * kKiB;
constexpr uint64_t kMaxUsageBucketBytes = 64 * kMiB;
constexpr size_t kUsageReadConcurrency = 64;
constexpr int kUsageCompressionLevel = 3;

using UsageTotals = std::map<std::string, RowCounts>;

std::string GetUsageDayPrefix(WallTime time) {
  const std::string text = FormatWallTime(time);
  return fmt::format("{}{}", kUsagePrefix, text.substr(0, text.find('T')));
}

size_t GetUsageBucket(std::string_view database_name) {
  return ComputeChecksum(database_name) % kUsageBucketCount;
}

Result<WallTime> ParseUsageTime(std::string_view parameter_name, const std::string& text) {
  // A WallTime ends in the year 2262.
  constexpr std::chrono::milliseconds kMaxTime = std::chrono::years(290);
  const auto time = ParseTime(text.find(':') == std::string::npos ? text + "T00:00:00Z" : text);
  if (time) return WallTime(std::clamp(std::chrono::milliseconds(*time), {}, kMaxTime));
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is {:?}, not a date such as 2030-01-31 or an RFC 3339 time", parameter_name,
                   text);
}

// Reads the selected counts of one object.
class UsageObjectReader {
 public:
  UsageObjectReader(FetchScheduler& scheduler, const ListedObject& object,
                    const std::string& database_name, const UsageRange& range)
      : scheduler_(scheduler), object_(object), database_name_(database_name), range_(range) {}

  Result<UsageTotals> ReadTotals() const {
    if (!database_name_.empty() && object_.size > kMaxWholeUsageReadBytes) {
      // This fails if the node replaces the object between the two requests.
      if (Result<UsageTotals> totals = ReadOneBucket(); totals.ok()) return totals;
    }
    ASSIGN_OR_RETURN(const Bytes bytes, FetchRange(std::nullopt));
    const auto offsets = ByteReader(bytes.view()).ReadFixed<BucketOffsets>();
    if (!std::ranges::is_sorted(offsets) || offsets.back() != bytes.view().size()) {
      return MakeDamageError();
    }
    UsageTotals totals;
    for (size_t bucket = 0; bucket < kUsageBucketCount; ++bucket) {
      RETURN_IF_ERROR(
          DecodeBucket(bytes.view().substr(offsets[bucket], offsets[bucket + 1] - offsets[bucket]),
                       bucket, totals));
    }
    return totals;
  }

 private:
  Result<UsageTotals> ReadOneBucket() const {
    ASSIGN_OR_RETURN(const Bytes header, FetchRange(ByteRange{0, sizeof(BucketOffsets)}));
    const auto offsets = ByteReader(header.view()).ReadFixed<BucketOffsets>();
    const size_t bucket = GetUsageBucket(database_name_);
    ASSIGN_OR_RETURN(const Bytes bytes,
                     FetchRange(ByteRange{offsets[bucket], offsets[bucket + 1] - offsets[bucket]}));
    UsageTotals totals;
    RETURN_IF_ERROR(DecodeBucket(bytes.view(), bucket, totals));
    return totals;
  }

  Result<Bytes> FetchRange(std::optional<ByteRange> range) const {
    ASSIGN_OR_RETURN(const StoreResponse response,
                     scheduler_.Execute({.key = object_.key, .range = range},
                                        {.context = {.priority = Priority::kLarge},
                                         .expected_bytes = object_.size}));
    return response.body;
  }

  Status DecodeBucket(std::string_view bytes, size_t bucket, UsageTotals& totals) const {
    const ByteReader frame = OpenChecksummedPayload(bytes, bucket);
    if (!frame.ok()) return MakeDamageError();
    ASSIGN_OR_RETURN(const std::string records,
                     Decompress(frame.GetRemaining(), kMaxUsageBucketBytes));
    ByteReader reader(records);
    while (!reader.IsAtEnd()) {
      const std::string_view name = reader.ReadLengthPrefixed();
      const UsageHour hour{std::chrono::hours(reader.ReadVarint())};
      const RowCounts counts{reader.ReadVarint(), reader.ReadVarint()};
      if (hour < range_.start_hour || hour >= range_.end_hour) continue;
      if (database_name_.empty() || name == database_name_) totals[std::string(name)] += counts;
    }
    return reader.ok() ? Status() : MakeDamageError();
  }

  Status MakeDamageError() const {
    return MakeError(StatusCode::kCorrupt, "the usage object {} is damaged", object_.key);
  }

  FetchScheduler& scheduler_;
  const ListedObject& object_;
  const std::string& database_name_;
  const UsageRange range_;
};

}  // namespace

Result<UsageRange> ParseUsageRange(const std::string& from_text, const std::string& to_text,
                                   WallTime now) {
  namespace chrono = std::chrono;
  WallTime end_time = now;
  if (!to_text.empty()) {
    ASSIGN_OR_RETURN(end_time, ParseUsageTime("to", to_text));
  }
  const chrono::year_month_day last_day(chrono::floor<chrono::days>(end_time - Duration(1)));
  WallTime start_time = chrono::sys_days(last_day.year() / last_day.month() / 1);
  if (!from_text.empty()) {
    ASSIGN_OR_RETURN(start_time, ParseUsageTime("from", from_text));
  }
  start_time = std::max(start_time, WallTime());
  if (start_time >= end_time) {
    return MakeError(StatusCode::kInvalidArgument, "from is {}, which is not before to, {}",
                     FormatWallTime(start_time), FormatWallTime(end_time));
  }
  return UsageRange{chrono::floor<chrono::hours>(start_time),
                    chrono::ceil<chrono::hours>(end_time)};
}

std::string MakeUsageKey(std::chrono::sys_days day, std::string_view node_id, uint64_t nonce) {
  return fmt::format("{}/{}-{:016x}", GetUsageDayPrefix(day), node_id, nonce);
}

Bytes EncodeUsageObject(const HourlyUsage& usage) {
  std::array<std::string, kUsageBucketCount> buckets;
  for (const auto& [database_name, hours] : usage) {
    std::string& records = buckets[GetUsageBucket(database_name)];
    for (const auto& [hour, counts] : hours) {
      AppendLengthPrefixed(records, database_name);
      AppendVarint(records, hour.time_since_epoch().count());
      AppendVarint(records, counts.read_count);
      AppendVarint(records, counts.written_count);
    }
  }
  std::string header;
  std::string body;
  for (size_t bucket = 0; bucket < kUsageBucketCount; ++bucket) {
    AppendFixed<uint32_t>(header, sizeof(BucketOffsets) + body.size());
    body += PrependChecksum(Compress(buckets[bucket], kUsageCompressionLevel), bucket);
  }
  AppendFixed<uint32_t>(header, sizeof(BucketOffsets) + body.size());
  return Bytes(header + body);
}

Result<UsageTotals> ReadUsageTotals(FetchScheduler& scheduler, const std::string& database_name,
                                    const UsageRange& range) {
  const std::string end_key =
      GetUsageDayPrefix(std::chrono::ceil<std::chrono::days>(range.end_hour));
  Mutex mutex;
  UsageTotals totals;
  StoreRequest listing{.method = StoreMethod::kList,
                       .key = std::string(kUsagePrefix),
                       .start_after = GetUsageDayPrefix(range.start_hour)};
  for (;;) {
    ASSIGN_OR_RETURN(StoreResponse page,
                     scheduler.Execute(listing, {.context = {.priority = Priority::kLarge}}));
    const size_t later_object_count = std::erase_if(
        page.objects, [&](const ListedObject& object) { return object.key >= end_key; });
    const auto add_object = [&](size_t index) -> Status {
      ASSIGN_OR_RETURN(
          const UsageTotals object_totals,
          UsageObjectReader(scheduler, page.objects[index], database_name, range).ReadTotals());
      const MutexLock lock(mutex);
      for (const auto& [name, counts] : object_totals) totals[name] += counts;
      return {};
    };
    RETURN_IF_ERROR(RunInParallel(scheduler.GetRuntime(), page.objects.size(),
                                  kUsageReadConcurrency, add_object));
    if (later_object_count != 0 || page.continuation_token.empty()) return totals;
    listing.continuation_token = page.continuation_token;
  }
}

Status DeleteExpiredUsage(FetchScheduler& scheduler) {
  ASSIGN_OR_RETURN(const StoreResponse page,
                   scheduler.ListFirstEntries({.key = std::string(kUsagePrefix)},
                                              MakeUsageWriteOptions(), kMaxExpiredUsageCount));
  // One clock that is ahead must not expire anything.
  const std::string end_key = GetUsageDayPrefix(
      std::min(scheduler.GetRuntime().GetWallTime(), scheduler.GetClock().GetTime()) -
      kUsageRetention);
  const size_t expired_count = std::ranges::count_if(
      page.objects, [&](const ListedObject& object) { return object.key < end_key; });
  // All nodes do this at about the same time, so each starts at a random object.
  const uint32_t first_index = scheduler.GetRuntime().GenerateRandom();
  for (size_t index = 0; index < std::min<size_t>(expired_count, kMaxExpiredUsageCount); ++index) {
    const std::string& key = page.objects[(first_index + index) % expired_count].key;
    RETURN_IF_ERROR(
        scheduler.Execute({.method = StoreMethod::kDelete, .key = key}, MakeUsageWriteOptions()));
  }
  return {};
}

FetchOptions MakeUsageWriteOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "usage"},
          .timeout = std::chrono::seconds(4)};
}

}  // namespace coldpage
