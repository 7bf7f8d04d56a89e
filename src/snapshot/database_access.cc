#include "snapshot/database_access.h"

namespace coldpage {

FetchOptions DatabaseAccess::MakeRoundOptions(const FetchContext& context, size_t request_count,
                                              uint64_t byte_count, bool is_last_round,
                                              QueryTraits query) const {
  // A planner sends a wide round in parts. Priced alone, each part would be worth its duplicates.
  if (context.trace && context.priority >= Priority::kLarge) {
    byte_count += context.trace->GetPendingBytes();
  }
  const RoundDescription round{
      .request_count = request_count,
      .byte_count = byte_count,
      .priority = context.priority,
      .elapsed_time =
          context.trace ? GetRuntime().GetTime() - context.trace->GetStartTime() : Duration(0),
      .is_last_round = is_last_round,
      .is_first_traffic = !query.continues_wake && context.trace && context.trace->IsEmpty(),
      .processing_time = query.processing_time,
      .has_long_statement = query.has_long_statement};
  return {.context = context,
          .tenant = database_name,
          .copy_count = context.is_read_ahead ? 1 : scheduler.ChooseCopyCount(round)};
}

FetchOptions DatabaseAccess::MakeBackgroundOptions(std::string reason) const {
  return {.context = {.priority = Priority::kBackground, .reason = std::move(reason)},
          .tenant = database_name};
}

Status DatabaseAccess::ExplainFailedRead(const ObjectName& object_name,
                                         const Status& status) const {
  const std::string key = GetObjectKey(database_name, object_name);
  if (status.code() == StatusCode::kOutOfRange) {
    return MakeError(StatusCode::kCorrupt, "object {} is truncated", key);
  }
  if (status.code() != StatusCode::kNotFound) return status.AddContext("object " + key);
  if (options.is_object_referenced) {
    ASSIGN_OR_RETURN(const bool is_referenced, options.is_object_referenced(object_name));
    if (!is_referenced) {
      return MakeError(StatusCode::kSnapshotExpired,
                       "snapshot expired: cleanup has deleted object {} of the version being read",
                       key);
    }
  }
  return MakeError(StatusCode::kCorrupt, "object {} is missing from the store", key);
}

Result<ObjectName> FindObjectName(const Content& content, uint64_t object_identity) {
  for (const ObjectRef& object : content.objects()) {
    if (object.identity() == object_identity) return object.name();
  }
  return MakeError(StatusCode::kCorrupt, "the object table has no object with identity {:016x}",
                   object_identity);
}

}  // namespace coldpage
