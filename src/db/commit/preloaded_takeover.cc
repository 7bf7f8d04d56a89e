#include "db/commit/preloaded_takeover.h"

namespace coldpage {

bool CanTakeOverPreloaded(EngineContext& engine, const Manifest& manifest) {
  const Owner& owner = manifest.owner();
  const uint64_t incarnation = engine.lease->GetIncarnation();
  return engine.lease->IsValid(incarnation) && owner.id() != incarnation &&
         (owner.node_id().empty() || engine.revoker.HasEnded(owner.id())) &&
         engine.GetUnixMilliseconds() >= manifest.read_takeover_time() &&
         engine.IsPlacementNode(manifest.database_name()) && !engine.shutdown.IsSet();
}

bool TakeOverPreloaded(EngineContext& engine, const std::shared_ptr<VersionReader>& reader,
                       Ownership& ownership, const ManifestPointer& preloaded) {
  // A writer waits for the outcome, and then prepares its queue from the manifest in the reply.
  const Result<WriterLock> lock = ownership.LockWriter(Duration::zero(), /*is_background=*/true);
  Owner identity;
  identity.set_id(engine.lease->GetIncarnation());
  identity.set_node_id(engine.options.lease->node_id);
  if (!lock.ok() || !engine.lease->IsValid(identity.id()) || reader->GetTracker().GetLatest()) {
    return false;
  }
  const auto queue = std::make_shared<CommitQueue>(engine, reader, preloaded, identity,
                                                   preloaded->manifest.epoch() + 1);
  return queue->Publish({}).ok();
}

}  // namespace coldpage
