#pragma once

// Shortens text and blob values to the prefixes that summaries keep.

#include <span>

#include "btree/value.h"

namespace coldpage {

// Returns `value` cut to `prefix_bytes`. It stays whole if cutting would save almost nothing.
Value TruncateValue(const Value& value, size_t prefix_bytes);

// Returns the length of a prefix of `key` that differs from `neighbor` under every built-in
// collation, or at least the size of `key` if there is none.
size_t ComputeDistinguishingLength(const Value& key, const Value& neighbor);

// Cuts the values of one key column of one leaf, so that each has at least `min_prefix_bytes` and
// differs from its unequal neighbors. Short keys and repeated keys stay whole; with a nonzero
// `min_prefix_bytes`, only keys that are repeated often. The result depends only on the leaf, which
// lets a rebuild copy it.
void TruncateKeys(std::span<Value> keys, size_t min_prefix_bytes);

}  // namespace coldpage
