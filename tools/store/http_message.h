#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "tools/store/object_storage.h"
#include "tools/store/streamed_body.h"
#include "util/text.h"

namespace coldpage::rig {

inline constexpr size_t kMaxKeyBytes = 1024;

using StringMap = std::map<std::string, std::string, std::less<>>;

struct Request {
  // Sets `path`, `query`, `bucket` and `key`. Requires `headers`.
  void ParseTarget(std::string_view target);
  // These return an empty string for a missing name.
  std::string_view GetHeader(std::string_view lower_case_name) const;
  std::string_view GetParameter(std::string_view name) const;

  bool IsWrite() const { return method != "GET" && method != "HEAD"; }
  bool IsListing() const { return method == "GET" && key.empty(); }
  bool IsCopy() const { return method == "PUT" && headers.contains("x-amz-copy-source"); }
  // Returns "BUCKET/KEY", or "BUCKET/PREFIX" for a listing.
  std::string GetResource() const;
  // Returns the "BUCKET/KEY" that a copy reads.
  std::string GetCopySource() const;

  std::string local_address;  // The IP address that the client connected to.
  std::string method;
  StringMap headers;  // Names are in lower case.
  std::string body;
  std::string path;  // Percent-decoded, as are the following fields.
  StringMap query;
  std::string bucket;
  std::string key;
};

struct Response {
  void AddHeader(std::string_view name, std::string_view value);
  uint64_t GetContentLength() const { return content_length.value_or(body.size()); }
  // Returns the status line and the headers, with the empty line that ends them.
  std::string FormatHead(bool keeps_alive) const;

  int status = 200;
  std::string header_lines;
  std::string body;
  // If one of these is set, the content is its range from `blob_offset`, and not `body`.
  std::shared_ptr<Blob> blob;
  std::shared_ptr<StreamedBody> stream;
  uint64_t blob_offset = 0;
  std::optional<uint64_t> content_length;  // Default: the size of `body`.
};

std::string DecodePercent(std::string_view text);
// Encodes every byte other than the unreserved characters of RFC 3986 and, optionally, '/'.
std::string EncodePercent(std::string_view text, bool keeps_slashes);

}  // namespace coldpage::rig
