#include "snapshot/hydration_copy.h"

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
  if (uint64_t{content.page_size()} * content.page_count() > kMaxCopiedDatabaseBytes) return 0;
  uint64_t byte_count = 0;
  for (const ObjectRef& object : content.objects()) byte_count += GetObjectFrameBytes(object);
  return byte_count;
}

FetchOptions MakeCopyOptions(const std::string& database_name) {
  return {.context = {.priority = Priority::kBackground, .reason = "hydration copy"},
          .tenant = database_name};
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
  auto object = objects.begin();
  for (size_t index = 0; index < kCopyStripeCount && object != objects.end(); ++index) {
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

CopyStripe DecodeCopyStripe(std::string_view bytes) {
  ByteReader stripe_reader(bytes);
  const std::string_view payload = stripe_reader.ReadBytes(bytes.size() - sizeof(uint64_t));
  if (stripe_reader.ReadFixed<uint64_t>() != ComputeChecksum(payload)) return {};
  ByteReader reader(payload);
  CopyStripe stripe{.objects_checksum = reader.ReadFixed<uint64_t>()};
  for (;;) {
    const ObjectExtent extent{reader.ReadFixed<uint64_t>(),
                              reader.ReadFixed<uint32_t>() * kHydrationBlockBytes,
                              reader.ReadBytes(reader.ReadFixed<uint32_t>())};
    if (extent.bytes.empty()) return stripe;
    stripe.extents.push_back(extent);
  }
}

Status StoreHydrationCopy(FetchScheduler& scheduler, const std::string& database_name,
                          const Content& content) {
  const uint64_t objects_checksum = ComputeCopiedObjectsChecksum(content);
  if (objects_checksum == 0) return DeleteHydrationCopy(scheduler, database_name);
  std::vector<const ObjectRef*> objects = HydrationPolicy().RankObjects(content);
  std::erase_if(objects, [](const ObjectRef* object) { return GetObjectFrameBytes(*object) == 0; });
  std::vector<Bytes> bodies(objects.size());
  std::vector<ObjectExtent> extents(objects.size());
  const auto read_object = [&](size_t index) -> Status {
    const ObjectRef& object = *objects[index];
    const std::string key = GetObjectKey(database_name, object.name());
    ASSIGN_OR_RETURN(const StoreResponse response,
                     scheduler.Execute({.key = key, .range = ByteRange{0, object.size()}},
                                       MakeCopyOptions(database_name)));
    if (ComputeChecksum(response.body.view()) != object.checksum()) {
      return MakeError(StatusCode::kCorrupt, "object {} does not match its checksum", key);
    }
    bodies[index] = response.body.Slice(0, GetObjectFrameBytes(object));
    extents[index] = {object.identity(), 0, bodies[index].view()};
    return {};
  };
  RETURN_IF_ERROR(RunInParallel(scheduler.GetRuntime(), objects.size(),
                                kCopiedObjectReadConcurrency, read_object));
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
                         const std::string& database_name) {
  const Result<StoreResponse> response =
      scheduler.Execute({.method = StoreMethod::kCopy,
                         .key = GetHydrationCopyKey(database_name),
                         .source_key = GetHydrationCopyKey(source_name)},
                        MakeCopyOptions(database_name));
  return response.status().code() == StatusCode::kNotFound
             ? DeleteHydrationCopy(scheduler, database_name)
             : response.status();
}

}  // namespace coldpage
