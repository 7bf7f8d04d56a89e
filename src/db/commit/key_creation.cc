#include "db/commit/key_creation.h"

#include "db/base/key_store.h"

namespace coldpage {
namespace {

Status CheckFormatHasEncryption(EngineContext& engine) {
  RETURN_IF_ERROR(engine.probe.WaitForResult());
  RETURN_IF_ERROR(engine.store_format.RefreshFormat());
  if (!engine.store_format.GetFeatures().has_encryption) {
    return {StatusCode::kInvalidArgument,
            "encryption needs store format 4; run `coldpage upgrade --finalize`, or unset "
            "COLDPAGE_MASTER_KEY"};
  }
  return {};
}

Status CheckStoreHasNoKeys(EngineContext& engine, std::string_view subject) {
  if (engine.precedes_key_rings) return {};
  ASSIGN_OR_RETURN(const bool has_key_rings, HasKeyRings(engine.scheduler));
  if (!has_key_rings) {
    engine.precedes_key_rings = true;
    return {};
  }
  return MakeError(StatusCode::kUnsupported,
                   "the store is encrypted, but {} would not be; set COLDPAGE_MASTER_KEY to the "
                   "store's master key. If no process uses a master key any more, delete the "
                   "object key-store-id",
                   subject);
}

}  // namespace

Status CreateDatabaseKey(EngineContext& engine, const std::string& database_name,
                         bool has_plain_objects) {
  RETURN_IF_ERROR(CheckFormatHasEncryption(engine));
  return engine.options.keys->CreateRing(database_name, has_plain_objects);
}

Status CheckKeysAllowCreation(EngineContext& engine, const Manifest& manifest) {
  if (manifest.state() == Manifest::LIVE) return {};
  const std::string& name = manifest.database_name();
  if (!engine.options.keys) return CheckStoreHasNoKeys(engine, fmt::format("database {:?}", name));
  // The takeover has just read the ring, and a later destruction fences this process.
  const KeyRingCache::EntryPointer cached = engine.options.keys->GetRingCache()->FindRing(name);
  ASSIGN_OR_RETURN(const KeyRing ring,
                   cached ? Result<KeyRing>(cached->ring) : engine.options.keys->ReadRing(name));
  if (!ring.HasMarkedKey()) return {};
  return MakeError(StatusCode::kUnsupported,
                   "the destruction of the keys of database {0:?} is unfinished; run `coldpage key "
                   "destroy {0} --force` until it succeeds",
                   name);
}

Status PrepareJobKey(EngineContext& engine) {
  if (!engine.options.keys) return CheckStoreHasNoKeys(engine, "the job");
  RETURN_IF_ERROR(CheckFormatHasEncryption(engine));
  return engine.options.keys->CreateFleetRing();
}

}  // namespace coldpage
