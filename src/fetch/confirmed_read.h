#pragma once

// Reads that tell damage in a reply from the stored bytes, by repeating the request. A listing has
// no checksum, and a damaged object is replaced or ignored only if the store really holds it.

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Returns whether the bytes are known to be undamaged, as by a checksum. Can be null.
using IntegrityCheck = std::function<bool(std::string_view)>;

// Returns a reply whose body passes `is_intact`, or that several consecutive requests returned.
// Returns kUnavailable if the replies keep differing. Blocks.
Result<StoreResponse> ReadConfirmedObject(FetchScheduler& scheduler, const std::string& key,
                                          const FetchOptions& options,
                                          const IntegrityCheck& is_intact);
// Likewise, for the GET `request`.
Result<StoreResponse> ReadConfirmedResponse(FetchScheduler& scheduler, const StoreRequest& request,
                                            const FetchOptions& options,
                                            const IntegrityCheck& is_intact);

// Repeats the LIST `request` until every key and common prefix of a reply passes `is_intact` or is
// in another reply. Returns kUnavailable if none qualifies. Blocks.
Result<StoreResponse> ReadConfirmedPage(FetchScheduler& scheduler, const StoreRequest& request,
                                        const FetchOptions& options,
                                        const IntegrityCheck& is_intact);

// As FetchScheduler::ListAll, with ReadConfirmedPage for each page. Blocks.
Status ListConfirmedPages(FetchScheduler& scheduler, StoreRequest request,
                          const FetchOptions& options, const IntegrityCheck& is_intact,
                          const std::function<Status(const StoreResponse&)>& visit_page);

}  // namespace coldpage
