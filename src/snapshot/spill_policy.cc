#include "snapshot/spill_policy.h"

#include <algorithm>

namespace coldpage {
namespace {

// A request takes as much CPU time as receiving this many bytes.
constexpr uint64_t kRequestCostBytes = 64 * kKiB;
// The waste on other objects can pay for one that has wasted this fraction of its own size.
constexpr uint64_t kMinWasteDivisor = 4;
// While replies wait for memory, every wasted byte delays other requests.
constexpr uint64_t kContendedWasteFactor = 2;

std::span<const ObjectRange> SelectRangesOfObject(std::span<const ObjectRange> ranges,
                                                  uint64_t object_identity) {
  return {std::ranges::lower_bound(ranges, object_identity, {}, &ObjectRange::object_id),
          std::ranges::upper_bound(ranges, object_identity, {}, &ObjectRange::object_id)};
}

uint64_t ComputeWastedBytes(std::span<const ObjectRange> frames,
                            std::span<const ObjectRange> requests) {
  const FetchSize size = GetFetchSize(requests);
  const ByteRange& last = requests.back().range;
  // The first operand makes the result zero for a sequential scan.
  const uint64_t cost_bytes = std::min(last.offset + last.length - requests.front().range.offset,
                                       size.byte_count + size.request_count * kRequestCostBytes);
  return cost_bytes - std::min(cost_bytes, GetFetchSize(frames).byte_count);
}

}  // namespace

bool SpillPolicy::TryReserveDiskBytes(uint64_t byte_count) {
  if (byte_count > remaining_bytes_) return false;
  remaining_bytes_ -= byte_count;
  return true;
}

std::vector<const ObjectRef*> SpillPolicy::SelectObjects(const Content& content,
                                                         std::span<const ObjectRange> frames,
                                                         std::span<const ObjectRange> requests,
                                                         bool is_memory_contended) {
  // The objects of a table are paid for at about the same time. Spilling some of them earlier
  // overlaps their transfer with the requests for the others.
  const uint64_t early_spill_bytes =
      is_memory_contended || total_wasted_bytes_ < min_wasted_bytes_ ? 0 : total_wasted_bytes_;
  std::vector<const ObjectRef*> candidates;
  for (const ObjectRef& object : content.objects()) {
    const auto object_requests = SelectRangesOfObject(requests, object.identity());
    if (object_requests.empty()) continue;
    uint64_t wasted_bytes =
        ComputeWastedBytes(SelectRangesOfObject(frames, object.identity()), object_requests);
    if (is_memory_contended) wasted_bytes *= kContendedWasteFactor;
    objects_[object.identity()].wasted_bytes += wasted_bytes;
    total_wasted_bytes_ += wasted_bytes;
    candidates.push_back(&object);
  }
  if (total_wasted_bytes_ < min_wasted_bytes_) return {};
  std::vector<const ObjectRef*> selected_objects;
  for (const ObjectRef* object : candidates) {
    ObjectState& state = objects_[object->identity()];
    const bool is_paid = state.wasted_bytes >= object->size() ||
                         (state.wasted_bytes >= object->size() / kMinWasteDivisor &&
                          spilled_bytes_ + object->size() <= early_spill_bytes);
    if (!state.is_spilled && is_paid && TryReserveDiskBytes(object->size())) {
      spilled_bytes_ += object->size();
      state.is_spilled = true;
      selected_objects.push_back(object);
    }
  }
  return selected_objects;
}

}  // namespace coldpage
