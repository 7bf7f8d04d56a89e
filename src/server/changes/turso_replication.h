#pragma once

#include "server/changes/history_request.h"

namespace coldpage {

// Answers POST /pull-updates of @tursodatabase/sync with the pages that differ from the client's
// revision, or with all if the history does not reach it. Calls `record_export` before any page.
Status StreamTursoUpdates(HistoryRequest& request, const Task& record_export);

}  // namespace coldpage
