#include "db/lifecycle/stale_hints.h"

#include "format/keys.h"
#include "snapshot/boot_hint.h"
#include "snapshot/hydration_copy.h"
#include "util/coding.h"

namespace coldpage {

Result<bool> ReplaceOrRejectStaleHint(DatabaseHandle& database, const Manifest& manifest,
                                      const ListedObject& hint) {
  const bool is_copy = hint.key == GetHydrationCopyKey(database.GetName());
  if (!is_copy && hint.key != GetBootHintKey(database.GetName())) return false;
  StoreRequest request{.key = hint.key};
  if (is_copy) request.range = ByteRange{0, sizeof(uint64_t)};
  const Result<StoreResponse> response = database.GetEngine().scheduler.Execute(
      request, {.context = {.priority = Priority::kBackground, .reason = "cleanup"},
                .tenant = database.GetName()});
  if (response.status().code() == StatusCode::kNotFound) return false;
  if (response.status().code() == StatusCode::kOutOfRange) return true;
  RETURN_IF_ERROR(response);
  if (!is_copy) {
    const Result<BootHint> decoded = DecodeBootHint(response->body);
    return !decoded.ok() || !IsSameSegment(decoded->content.boot(), manifest.content().boot());
  }
  // Without the copy, the next wake would be slower.
  return ByteReader(response->body.view()).ReadFixed<uint64_t>() !=
             ComputeCopiedObjectsChecksum(manifest.content()) &&
         !database.GetMaintenance().ReplaceHydrationCopy(manifest).ok();
}

}  // namespace coldpage
