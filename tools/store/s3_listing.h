#pragma once

#include <span>

#include "tools/store/s3_xml.h"

namespace coldpage::rig {

// Answers ListObjectsV2 with at most `max_key_count` keys and common prefixes.
Response ListObjects(const ObjectStorage& storage, const Request& request, uint64_t max_key_count);
// As ListObjects, from the `pages` with which disjoint sets of objects answered `request`.
Response MergeListings(const Request& request, std::span<const pugi::xml_document> pages,
                       uint64_t max_key_count);

}  // namespace coldpage::rig
