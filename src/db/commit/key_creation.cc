#include "db/commit/key_creation.h"

#include "db/base/key_store.h"

namespace coldpage {

Status CreateDatabaseKey(EngineContext& engine, const std::string& database_name,
                         bool has_plain_objects) {
  RETURN_IF_ERROR(engine.probe.WaitForResult());
  RETURN_IF_ERROR(engine.store_format.RefreshFormat());
  if (!engine.store_format.GetFeatures().has_encryption) {
    return {StatusCode::kInvalidArgument,
            "encryption needs store format 4; run `coldpage upgrade --finalize`, or unset "
            "COLDPAGE_MASTER_KEY"};
  }
  return engine.options.keys->CreateRing(database_name, has_plain_objects);
}

}  // namespace coldpage
