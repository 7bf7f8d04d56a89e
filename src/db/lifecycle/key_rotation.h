#pragma once

// Changes the keys of a database while it is in use. Every function blocks, and can be repeated
// after a failure.

#include "db/base/key_store.h"
#include "db/engine/engine.h"
#include "db/lifecycle/deletion.h"

namespace coldpage {

// Encrypts every object of the database with a new key, and wraps its keys with the primary master
// key. Unless `accepts_plaintext`, a plain object of an encrypted database is an error.
Status RotateDatabaseKey(Engine& engine, const std::string& database_name,
                         bool accepts_plaintext = false);
// Likewise, for the fleet-wide state.
Status RotateFleetKey(Engine& engine);

// Purges the database, and then removes every key that has encrypted its data.
Result<PurgeReport> DestroyDatabaseKeys(Engine& engine, const std::string& database_name);

// Calls `copy_objects` while the backup `destination` has the source's keys. Then applies their
// rotation and destruction to it.
Status CopyWithKeys(EngineContext& source, KeyStore& destination, const std::string& ring_name,
                    const std::function<Status()>& copy_objects);
// Within `copy_objects`, follows each read of the source's manifest. The name can have got other
// keys since the run began, and the backup must not encrypt their data with a destroyed one.
Status CopyKeysOfManifest(KeyStore& source, KeyStore& destination,
                          const std::string& database_name);

}  // namespace coldpage
