#pragma once

#include "tools/store/http_message.h"

namespace coldpage::rig {

// Answers ListObjectsV2 with at most `max_key_count` keys and common prefixes.
Response ListObjects(const ObjectStorage& storage, const Request& request, uint64_t max_key_count);

}  // namespace coldpage::rig
