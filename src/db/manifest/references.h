#pragma once

// The objects that a manifest references: its own, its retained manifest copies and theirs, the
// nodes of its archive with the objects that their leaves keep, and all of these for the copy of
// each deleted database.

#include "db/manifest/manifest_store.h"

namespace coldpage {

std::set<ObjectId> ListContentObjects(const Content& content);

// Returns whether no later manifest can reference the object, unless `manifest` does.
bool IsSealed(const ObjectName& name, const Manifest& manifest);

// `object` is null for a manifest copy or a node of the archive.
using ObjectVisitor = std::function<void(const ObjectName& name, const ObjectRef* object)>;

// Calls `visit` at least once for each object, never concurrently. Any failed read fails the call.
// `read_copy` is optional: see ArchiveReader::SetCopyReader. Blocks.
Status VisitReferencedObjects(FetchScheduler& scheduler, const Manifest& manifest,
                              Priority priority, const ObjectVisitor& visit,
                              CopyReader read_copy = nullptr);

// Returns whether the database's current manifest references the object. Blocks.
Result<bool> IsObjectReferenced(FetchScheduler& scheduler, const std::string& database_name,
                                const ObjectName& name);

}  // namespace coldpage
