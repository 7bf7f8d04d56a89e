#include "snapshot/hydration_policy.h"

#include <algorithm>

#include "snapshot/hydrated_blocks.h"

namespace coldpage {
namespace {

// A statement avoids a round only if all its pages are resident, so a whole database is worth more
// than its parts: the five rounds of a median page after its first statement, one being the credit.
constexpr double kCompletionRoundCount = 4;
// Those rounds pay for a file that is stored in this fraction of its size. A file that compresses
// less has as many pages to miss, so it is completed up to the same file size.
constexpr double kNominalStoredFraction = 0.45;
// A store's high latency is at most this many hedged rounds, unless its latency has changed.
constexpr int kMaxHighLatencyFactor = 4;
constexpr double kMaxCreditRoundCount = 8;
constexpr size_t kMaxMissedObjectCount = 16;
// The transfer of an urgent request takes this share of a round, and that of another one all of it.
constexpr double kTransferRoundFraction = 0.3;

// The trees between the large indexes and the large tables are the small ones, so their objects
// have mixed roles. Delta objects hold the most recently written pages.
bool HasSmallTreesOrRecentWrites(const ObjectRef& object) {
  return object.role() == GROUP_ROLE_MIXED || object.role() == GROUP_ROLE_DELTA;
}

// An idle node replaces its latency samples over minutes, so only the highest show that the store
// has become slower.
Duration EstimateRoundTime(const CostModel& model) {
  const Duration round_time = model.EstimateRoundTime();
  const Duration high_latency = std::min(model.GetInputs().high_latency, CostInputs().high_latency);
  return high_latency > kMaxHighLatencyFactor * round_time ? high_latency : round_time;
}

}  // namespace

void AppendBlock(std::vector<ObjectRange>& requests, const ObjectRange& block,
                 uint64_t max_request_bytes) {
  if (!requests.empty() && requests.back().object_id == block.object_id) {
    ByteRange& last = requests.back().range;
    if (last.offset + last.length == block.range.offset && last.length < max_request_bytes) {
      last.length += block.range.length;
      return;
    }
  }
  requests.push_back(block);
}

void HydrationPolicy::RecordMissedObject(uint64_t object_identity) {
  std::vector<uint64_t>& identities = missed_object_identities_;
  std::erase(identities, object_identity);
  identities.insert(identities.begin(), object_identity);
  if (identities.size() > kMaxMissedObjectCount) identities.pop_back();
}

void HydrationPolicy::AddCredit(double round_count) {
  credit_round_count_ = std::min(credit_round_count_ + round_count, kMaxCreditRoundCount);
}

double HydrationPolicy::GetBytesPerRound(const CostModel& model) {
  return std::max<double>(model.GetSpeculationBudget(EstimateRoundTime(model)), 1);
}

double HydrationPolicy::GetCompletionBudget(const CostModel& model, const Content& content) const {
  const double file_bytes = std::max(1.0 * content.page_count() * content.page_size(), 1.0);
  const double stored_fraction =
      std::clamp(GetObjectBytes(content) / file_bytes, kNominalStoredFraction, 1.0);
  const double completion_round_count =
      (1 + kCompletionRoundCount) * stored_fraction / kNominalStoredFraction - 1;
  return (credit_round_count_ + completion_round_count) * GetBytesPerRound(model);
}

std::vector<const ObjectRef*> HydrationPolicy::RankObjects(const Content& content) const {
  std::vector<const ObjectRef*> objects;
  for (const ObjectRef& object : content.objects()) objects.push_back(&object);
  std::ranges::reverse(objects);  // Later objects have newer writes and higher keys.
  std::ranges::stable_sort(objects, {}, [this](const ObjectRef* object) {
    return std::tuple(!HasSmallTreesOrRecentWrites(*object),
                      std::ranges::find(missed_object_identities_, object->identity()),
                      object->role());  // Indexes, tables, and then other pages.
  });
  return objects;
}

HydrationPolicy::Plan HydrationPolicy::ChooseRequests(
    const Content& content, const CostModel& model, const Limits& limits,
    const std::function<bool(const ObjectRange&)>& is_missing) const {
  const Duration round_time = EstimateRoundTime(model);
  Plan plan{.bytes_per_round = GetBytesPerRound(model)};
  const auto max_request_bytes =
      std::min<uint64_t>(limits.request_bytes,
                         (limits.is_high_priority ? kTransferRoundFraction : 1) *
                             ToSeconds(round_time) * model.GetInputs().connection_bytes_per_second);
  const double max_bytes = GetCompletionBudget(model, content);
  uint64_t capacity_bytes = limits.database_bytes;
  double missing_bytes = 0;
  bool is_complete = true;
  for (const ObjectRef* object : RankObjects(content)) {
    const uint64_t frame_bytes = GetObjectFrameBytes(*object);
    for (uint64_t offset = 0; offset < frame_bytes && is_complete; offset += kHydrationBlockBytes) {
      const ObjectRange block{object->identity(),
                              {offset, std::min(kHydrationBlockBytes, frame_bytes - offset)}};
      is_complete = block.range.length <= capacity_bytes;
      if (!is_complete) break;
      capacity_bytes -= block.range.length;
      if (!is_missing(block)) continue;
      AppendBlock(plan.requests, block, max_request_bytes);
      missing_bytes += block.range.length;
      is_complete = missing_bytes <= max_bytes;
    }
  }
  while (!is_complete && !plan.requests.empty() &&
         missing_bytes > credit_round_count_ * plan.bytes_per_round) {
    missing_bytes -= plan.requests.back().range.length;
    plan.requests.pop_back();
  }
  return plan;
}

}  // namespace coldpage
