#include "snapshot/hydration_copy.h"

#include "fetch/object_copy.h"
#include "snapshot/hydration_policy.h"
#include "util/coding.h"

namespace coldpage {
namespace {

// An extent starts with its object's identity, its first block's index and its length.
constexpr uint64_t kExtentHeaderBytes = 16;
constexpr size_t kCopiedObjectReadConcurrency = 16;
// A copy that exceeds the current frames by more than this was made before the database shrank.
constexpr double kMaxCopySizeRatio = 1.1;

uint64_t GetCopiedFrameBytes(const Content& content) {
  uint64_t byte_count = 0;
  for (const ObjectRef& object : content.objects()) byte_count += GetObjectFrameBytes(object);
  return std::min(byte_count, CountCopyStripes(content) * kCopyStripeBytes);
}

FetchOptions MakeCopyOptions(const std::string& database_name) {
  return {.context = {.priority = Priority::kBackground, .reason = "hydration copy"},
          .tenant = database_name};
}

// Only a whole object has a checksum. Readers of the copy verify each frame in any case.
Result<Bytes> ReadCopiedRange(FetchScheduler& scheduler, const std::string& database_name,
                              const ObjectRef& object, ByteRange range) {
  const std::string key = GetObjectKey(database_name, object.name());
  FetchOptions options = MakeCopyOptions(database_name);
  if (range.length == GetObjectFrameBytes(object)) {
    options.expected_bytes = object.size();
    ASSIGN_OR_RETURN(const Bytes body,
                     ReadObjectWithChecksum(scheduler, key, options, object.checksum()));
    return body.Slice(0, range.length);
  }
  ASSIGN_OR_RETURN(const StoreResponse response,
                   scheduler.Execute({.key = key, .range = range}, options));
  if (response.body.size() < range.length) {
    return MakeError(StatusCode::kCorrupt, "object {} does not match its size", key);
  }
  return response.body.Slice(0, range.length);
}

// Moves the blocks that fit below `end_offset` from `object` to `copy`.
void AppendExtent(std::string& copy, size_t end_offset, ObjectExtent& object) {
  const uint64_t free_bytes = end_offset - std::min(end_offset, copy.size() + kExtentHeaderBytes);
  const uint64_t length = object.bytes.size() <= free_bytes
                              ? object.bytes.size()
                              : free_bytes - free_bytes % kHydrationBlockBytes;
  if (length == 0) return;
  AppendFixed(copy, object.object_identity);
  AppendFixed(copy, static_cast<uint32_t>(object.offset / kHydrationBlockBytes));
  AppendFixed(copy, static_cast<uint32_t>(length));
  copy += object.bytes.substr(0, length);
  object.bytes.remove_prefix(length);
  object.offset += length;
}

}  // namespace

std::string GetHydrationCopyKey(std::string_view database_name) {
  return GetSectionKey(database_name, "frames");
}

uint64_t ComputeCopiedObjectsChecksum(const Content& content) {
  if (GetCopiedFrameBytes(content) == 0) return 0;
  std::string identities;
  for (const ObjectRef& object : content.objects()) {
    if (GetObjectFrameBytes(object) > 0) AppendFixed(identities, object.identity());
  }
  return ComputeChecksum(identities);
}

bool IsHydrationCopySizeUseful(const Content& content, uint64_t copy_bytes) {
  const uint64_t frame_bytes = GetCopiedFrameBytes(content);
  return frame_bytes > 0 && copy_bytes <= kMaxCopySizeRatio * frame_bytes + kKiB;
}

std::string EncodeHydrationCopy(uint64_t objects_checksum, std::vector<ObjectExtent> objects) {
  std::string copy;
  uint64_t byte_count = 0;
  for (const ObjectExtent& object : objects) byte_count += object.bytes.size();
  copy.reserve(byte_count + byte_count / (kBlocksPerCopyStripe - 2) + kKiB);  // With the padding.
  for (auto object = objects.begin(); object != objects.end();) {
    const size_t start_offset = copy.size();
    const size_t end_offset = start_offset + kCopyStripeBytes - sizeof(uint64_t);
    AppendFixed(copy, objects_checksum);
    for (; object != objects.end(); ++object) {
      AppendExtent(copy, end_offset, *object);
      if (!object->bytes.empty()) break;
    }
    if (object != objects.end()) copy.resize(end_offset);
    AppendFixed(copy, ComputeChecksum(std::string_view(copy).substr(start_offset)));
  }
  return copy;
}

CopyStripe DecodeCopyStripe(std::string_view bytes, const BodyDecryptor* decryptor) {
  ByteReader stripe_reader(bytes);
  const std::string_view payload = stripe_reader.ReadBytes(bytes.size() - sizeof(uint64_t));
  if (decryptor == nullptr && stripe_reader.ReadFixed<uint64_t>() != ComputeChecksum(payload))
    return {};
  ByteReader reader(payload);
  const auto read_header = [&](size_t length) {
    const std::string_view part = reader.ReadBytes(length);
    return decryptor != nullptr && reader.ok() ? (*decryptor)(part) : Bytes(nullptr, part);
  };
  CopyStripe stripe{.objects_checksum =
                        ByteReader(read_header(sizeof(uint64_t)).view()).ReadFixed<uint64_t>()};
  for (;;) {
    const Bytes header_bytes = read_header(kExtentHeaderBytes);
    ByteReader header(header_bytes.view());
    const ObjectExtent extent{header.ReadFixed<uint64_t>(),
                              header.ReadFixed<uint32_t>() * kHydrationBlockBytes,
                              reader.ReadBytes(header.ReadFixed<uint32_t>())};
    if (extent.bytes.empty()) return stripe;
    stripe.extents.push_back(extent);
  }
}

Status StoreHydrationCopy(FetchScheduler& scheduler, const std::string& database_name,
                          const ContentView& view) {
  const Content& content = view.GetContent();
  const uint64_t objects_checksum = ComputeCopiedObjectsChecksum(content);
  if (objects_checksum == 0) return DeleteHydrationCopy(scheduler, database_name);
  const std::vector<ObjectRange> ranges = ListCopiedRanges(view);
  std::vector<Bytes> bodies(ranges.size());
  std::vector<ObjectExtent> extents(ranges.size());
  const auto read_range = [&](size_t index) -> Status {
    const auto& [identity, range] = ranges[index];
    const ObjectRef& object = *std::ranges::find(content.objects(), identity, &ObjectRef::identity);
    ASSIGN_OR_RETURN(bodies[index], ReadCopiedRange(scheduler, database_name, object, range));
    extents[index] = {identity, range.offset, bodies[index].view()};
    return {};
  };
  RETURN_IF_ERROR(RunInParallel(scheduler.GetRuntime(), ranges.size(), kCopiedObjectReadConcurrency,
                                read_range));
  return scheduler
      .Execute({.method = StoreMethod::kPut,
                .key = GetHydrationCopyKey(database_name),
                .body = Bytes(EncodeHydrationCopy(objects_checksum, std::move(extents)))},
               MakeCopyOptions(database_name))
      .status();
}

Status DeleteHydrationCopy(FetchScheduler& scheduler, const std::string& database_name) {
  return scheduler
      .Execute({.method = StoreMethod::kDelete, .key = GetHydrationCopyKey(database_name)},
               MakeCopyOptions(database_name))
      .status();
}

Status ForkHydrationCopy(FetchScheduler& scheduler, const std::string& source_name,
                         const std::string& database_name, const Content& content) {
  FetchOptions options = MakeCopyOptions(database_name);
  options.expected_bytes = GetObjectBytes(content);
  const Status status = CopyHintObject(scheduler, GetHydrationCopyKey(source_name),
                                       GetHydrationCopyKey(database_name), options);
  return status.code() == StatusCode::kNotFound ? DeleteHydrationCopy(scheduler, database_name)
                                                : status;
}

}  // namespace coldpage
