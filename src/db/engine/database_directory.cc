#include "db/engine/database_directory.h"

#include "db/manifest/retention.h"
#include "fetch/conditional_object.h"
#include "util/checksummed_payload.h"
#include "util/compression.h"

namespace coldpage {
namespace {

// A shard is a checksummed payload: the end sequence of the change log before the listing, the time
// of the listing in Unix milliseconds, and the compressed, length-prefixed names.
constexpr uint64_t kDirectoryFormatVersion = 1;
constexpr std::string_view kShardDigits = "0123456789abcdef";
constexpr std::string_view kShardClaimPrefix = "claimed ";
constexpr Duration kShardClaimTimeout = std::chrono::minutes(1);
constexpr Duration kScanStepDuration = std::chrono::seconds(1);
constexpr uint64_t kMaxShardBytes = 256 * kMiB;
constexpr int kShardCompressionLevel = 3;

std::string GetShardKey(char digit) { return fmt::format("preload/names-{}", digit); }

// Other nodes wait for a claimed shard, so these requests are not cancelled under load.
FetchOptions MakeDirectoryFetchOptions() {
  return {.context = {.priority = Priority::kBackground, .reason = "database directory"}};
}

Status VisitListedNames(const NameListing& listing, const NameShard& shard,
                        const DirectoryScan::NameVisitor& visit) {
  return listing.VisitBatches(shard, [&](const NameBatch& batch) {
    for (const std::string& name : batch.names) visit(name);
    return Status();
  });
}

}  // namespace

DirectoryScan::DirectoryScan(FetchScheduler& scheduler, const NameList& changes)
    : scheduler_(scheduler),
      first_sequence_(changes.first_sequence),
      end_sequence_(changes.GetEndSequence()) {}

Result<bool> DirectoryScan::VisitNames(const NameVisitor& visit) {
  const TimePoint end_time = scheduler_.GetRuntime().GetTime() + kScanStepDuration;
  if (remaining_shards_.empty()) {
    ASSIGN_OR_RETURN(listing_, NameListing::Start(scheduler_, MakeDirectoryFetchOptions()));
    if (listing_->FitsInOnePage()) {
      RETURN_IF_ERROR(VisitListedNames(*listing_, {}, visit));
      return true;
    }
    for (const char digit : kShardDigits) remaining_shards_[digit];
  }
  // Nodes that start together claim different shards.
  const size_t first_index = scheduler_.GetRuntime().GenerateRandom() % kShardDigits.size();
  for (size_t index = 0; index < kShardDigits.size(); ++index) {
    const char digit = kShardDigits[(first_index + index) % kShardDigits.size()];
    if (!remaining_shards_.contains(digit)) continue;
    ASSIGN_OR_RETURN(const bool is_visited, VisitShard(digit, visit));
    if (is_visited) remaining_shards_.erase(digit);
    if (is_visited && scheduler_.GetRuntime().GetTime() >= end_time) break;
  }
  return remaining_shards_.empty();
}

Result<bool> DirectoryScan::VisitShard(char digit, const NameVisitor& visit) {
  const ConditionalObject object(scheduler_, GetShardKey(digit), MakeDirectoryFetchOptions());
  ASSIGN_OR_RETURN(const StoreResponse response, object.ReadObject());
  if (response.body.view().starts_with(kShardClaimPrefix)) {
    const TimePoint now = scheduler_.GetRuntime().GetTime();
    Shard& shard = remaining_shards_.at(digit);
    if (shard.claim_etag != response.etag) shard = {response.etag, now + kShardClaimTimeout};
    if (now < shard.claim_deadline) return false;
  }
  ByteReader reader = OpenChecksummedPayload(response.body.view(), kDirectoryFormatVersion);
  const uint64_t sequence = reader.ReadVarint();
  const WallTime listing_time = ToWallTime(reader.ReadVarint());
  const Result<std::string> names = Decompress(reader.GetRemaining(), kMaxShardBytes);
  if (!reader.ok() || !names.ok() || sequence < first_sequence_ ||
      std::chrono::abs(scheduler_.GetClock().GetTime() - listing_time) >= kDirectoryLifetime) {
    return ListShard(digit, response.etag, visit);
  }
  for (ByteReader name_reader(*names); !name_reader.IsAtEnd();) {
    visit(name_reader.ReadLengthPrefixed());
  }
  return true;
}

Result<bool> DirectoryScan::ListShard(char digit, const std::string& etag,
                                      const NameVisitor& visit) {
  const uint64_t claim_id = scheduler_.GetRuntime().GenerateRandom();
  const ConditionalObject object(scheduler_, GetShardKey(digit), MakeDirectoryFetchOptions());
  const Result<std::string> claim =
      object.WriteObject(etag, Bytes(fmt::format("{}{:016x}", kShardClaimPrefix, claim_id)));
  if (claim.status().code() == StatusCode::kPreconditionFailed) return false;
  RETURN_IF_ERROR(claim);

  std::string payload;
  AppendVarint(payload, end_sequence_);
  AppendVarint(payload, ToWholeMilliseconds(scheduler_.GetClock().GetTime().time_since_epoch()));
  std::string names;
  const NameShard shard{kShardDigits.find(digit), kShardDigits.size(), /*is_hash_range=*/true};
  RETURN_IF_ERROR(VisitListedNames(*listing_, shard, [&](std::string_view name) {
    AppendLengthPrefixed(names, name);
    visit(name);
  }));
  payload += Compress(names, kShardCompressionLevel);
  RETURN_IF_ERROR(
      scheduler_.Execute({.method = StoreMethod::kPut,
                          .key = GetShardKey(digit),
                          .body = Bytes(PrependChecksum(payload, kDirectoryFormatVersion))},
                         MakeDirectoryFetchOptions()));
  return true;
}

}  // namespace coldpage
