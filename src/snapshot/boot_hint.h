#pragma once

// The boot hint: what round 1 can know about a database before its manifest arrives.
//
//   format version (varint), directory checksum (8 bytes), length-prefixed BootHintDirectory,
//   the bytes of each segment, the bytes of each frame

#include <map>
#include <vector>

#include "format/content.pb.h"
#include "format/frame.h"

namespace coldpage {

struct StoredSegment {
  SegmentRef reference;
  Bytes bytes;
};

// Segments and frames carry their own checksums, which their users verify.
struct BootHint {
  Content content;
  std::vector<StoredSegment> segments;
  std::map<FrameLocation, Bytes> frames;
};

Bytes EncodeBootHint(const BootHint& hint);
// The byte ranges of the result are slices of `bytes`.
Result<BootHint> DecodeBootHint(const Bytes& bytes);

}  // namespace coldpage
