#pragma once

namespace coldpage {

// Returns "RELEASE+gCOMMIT". A digest of the sources follows as ".sDIGEST" if they differ from the
// commit, and replaces it outside a Git repository.
const char* GetBuildVersion();

}  // namespace coldpage
