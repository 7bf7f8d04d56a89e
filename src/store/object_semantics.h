#pragma once

// The S3 rules for conditions, ranges and listings, shared by the stores that run in this process.

#include <string_view>

#include "store/object_store.h"

namespace coldpage {

// Returns the quoted ETag of an object whose content is `body`.
std::string ComputeEtag(std::string_view body);

// Checks the conditions of a PUT. `current_etag` is empty if the object does not exist.
Status CheckWriteConditions(const StoreRequest& request, std::string_view current_etag);

// Returns the bytes that the GET `request` selects from an object of `object_size` bytes.
Result<ByteRange> ResolveRange(const StoreRequest& request, uint64_t object_size);

// Builds one page of the listing `request` from keys that are offered in ascending order.
class ListPageBuilder {
 public:
  explicit ListPageBuilder(const StoreRequest& request);

  // Returns the bound below which no further key belongs to this page.
  const std::string& GetLowerBound() const { return lower_bound_; }
  // Adds `object`, or its common prefix. Requires a key that starts with the requested prefix and
  // is not below GetLowerBound(). Returns false, without adding it, if the page is full.
  bool AddObject(ListedObject object);
  StoreResponse TakePage() { return std::move(page_); }

 private:
  const StoreRequest& request_;
  std::string lower_bound_;
  StoreResponse page_;
};

}  // namespace coldpage
