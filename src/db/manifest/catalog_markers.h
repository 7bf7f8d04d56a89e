#pragma once

// Empty objects that tell a listing which manifests it has to read.
//
// Invariants, in a store whose object `format` has kHasCatalogMarkers:
//  1. A manifest that is not live has a marker, which was stored before it.
//  2. `catalog/<hash>-<name>.deleted` is never deleted. The marker `.creating` is deleted only
//     after the manifest was live, and the next write that ends that state needs `.deleted`.
//  3. Only a manifest removes a name from a listing, so a superfluous marker costs one GET, and no
//     missing marker omits a database.

#include "fetch/fetch_scheduler.h"
#include "format/manifest.h"

namespace coldpage {

inline constexpr std::string_view kCatalogPrefix = "catalog/";

// Returns the database of a marker, or nullopt for any other key.
std::optional<std::string> ParseCatalogMarkerKey(std::string_view key);

// As ParseCatalogMarkerKey, for the markers `.creating` only.
std::optional<std::string> ParseCreatingMarkerKey(std::string_view key);

// Stores the marker that `next` needs before it replaces a manifest in `previous_state`. Blocks.
Status WriteCatalogMarker(FetchScheduler& scheduler, Manifest::State previous_state,
                          const Manifest& next, const FetchOptions& options);

// Returns the key of the marker that is unneeded once `saved` has replaced a manifest in
// `previous_state`.
std::optional<std::string> FindUnneededCatalogMarker(Manifest::State previous_state,
                                                     const Manifest& saved);

}  // namespace coldpage
