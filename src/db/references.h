#pragma once

// The objects that a manifest references: its own, its retained manifest copies and theirs, and the
// nodes of its archive with the objects that their leaves keep.

#include "db/manifest_store.h"

namespace coldpage {

std::set<ObjectId> ListContentObjects(const Content& content);

// Calls `visit` at least once for each object, never concurrently. Any failed read fails the call.
// Blocks.
Status VisitReferencedObjects(FetchScheduler& scheduler, const Manifest& manifest,
                              Priority priority, const std::function<void(const ObjectId&)>& visit);

// Returns whether the database's current manifest references the object. Blocks.
Result<bool> IsObjectReferenced(FetchScheduler& scheduler, const std::string& database_name,
                                const ObjectName& name);

}  // namespace coldpage
