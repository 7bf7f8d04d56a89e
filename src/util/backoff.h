#pragma once

#include <algorithm>

#include "util/runtime.h"

namespace coldpage {

// Exponential backoff with jitter. The limit of a delay doubles with each failure.
struct Backoff {
  // `failure_count` starts at 1. `random_value` is uniform.
  Duration ComputeDelay(int failure_count, uint64_t random_value) const {
    Duration limit = initial_limit;
    for (int count = 1; count < failure_count && limit < max_limit; ++count) {
      limit = std::min(2 * limit, max_limit);
    }
    return limit - Duration(random_value % (limit.count() / (has_full_jitter ? 1 : 2)));
  }

  Duration initial_limit;
  Duration max_limit = initial_limit;
  // Delays start at zero instead of half of the limit, which separates conflicting writers best.
  bool has_full_jitter = false;
};

}  // namespace coldpage
