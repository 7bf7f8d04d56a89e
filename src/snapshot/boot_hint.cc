#include "snapshot/boot_hint.h"

#include "snapshot/boot_hint.pb.h"
#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr uint64_t kBootHintVersion = 1;

}  // namespace

Bytes EncodeBootHint(const BootHint& hint) {
  BootHintDirectory directory;
  *directory.mutable_content() = hint.content;
  for (const StoredSegment& segment : hint.segments) *directory.add_segments() = segment.reference;
  for (const auto& [location, bytes] : hint.frames) {
    BootHintDirectory::HotFrame& frame = *directory.add_frames();
    frame.set_object_identity(location.object_identity);
    frame.set_offset(location.offset);
    frame.set_length(location.length);
  }
  const std::string directory_bytes = directory.SerializeAsString();
  std::string output;
  AppendVarint(output, kBootHintVersion);
  AppendFixed(output, ComputeChecksum(directory_bytes));
  AppendLengthPrefixed(output, directory_bytes);
  size_t byte_count = output.size();
  for (const StoredSegment& segment : hint.segments) byte_count += segment.bytes.size();
  for (const auto& [location, bytes] : hint.frames) byte_count += bytes.size();
  output.reserve(byte_count);
  for (const StoredSegment& segment : hint.segments) output.append(segment.bytes.view());
  for (const auto& [location, bytes] : hint.frames) output.append(bytes.view());
  return Bytes(std::move(output));
}

Result<BootHint> DecodeBootHint(const Bytes& bytes) {
  ByteReader reader(bytes.view());
  const uint64_t version = reader.ReadVarint();
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view directory_bytes = reader.ReadLengthPrefixed();
  BootHintDirectory directory;
  if (!reader.ok() || version != kBootHintVersion || checksum != ComputeChecksum(directory_bytes) ||
      !directory.ParseFromArray(directory_bytes.data(), static_cast<int>(directory_bytes.size()))) {
    return MakeError(StatusCode::kCorrupt, "the directory of the boot hint is damaged");
  }
  BootHint hint{.content = std::move(*directory.mutable_content())};
  for (const SegmentRef& reference : directory.segments()) {
    hint.segments.push_back({reference, bytes.Slice(reader.ReadBytes(reference.length()))});
  }
  for (const BootHintDirectory::HotFrame& frame : directory.frames()) {
    hint.frames.emplace(FrameLocation{frame.object_identity(), frame.offset(), frame.length()},
                        bytes.Slice(reader.ReadBytes(frame.length())));
  }
  if (!reader.ok()) return MakeError(StatusCode::kCorrupt, "the boot hint is truncated");
  return hint;
}

}  // namespace coldpage
