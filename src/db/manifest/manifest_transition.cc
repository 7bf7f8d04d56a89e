#include "db/manifest/manifest_transition.h"

#include <algorithm>

#include "db/manifest/references.h"
#include "format/content_view.h"

namespace coldpage {
namespace {

// Returns whether the pages of `next` follow from those of `previous` by commits only.
bool ContinuesLineage(const Manifest& previous, const Manifest& next) {
  return previous.state() == Manifest::LIVE && next.state() == Manifest::LIVE &&
         previous.lineage_id() == next.lineage_id();
}

// An undelete takes its references and watermarks from a manifest copy, which is not read here.
bool CanBeUndelete(const Manifest& previous, const Manifest& next) {
  return next.state() == Manifest::LIVE && !ContinuesLineage(previous, next) &&
         std::ranges::any_of(previous.deleted_databases(), [&](const DeletedDatabase& deleted) {
           return std::ranges::count(next.deleted_databases(), deleted.version(),
                                     &DeletedDatabase::version) == 0;
         });
}

bool IsStateValid(const Manifest& previous, const Manifest& next) {
  if (next.database_name() != previous.database_name()) return false;
  if (!ContinuesOrigin(previous, next)) return false;
  if (next.state() == Manifest::LIVE) {
    return ContinuesLineage(previous, next) || next.lineage_id() == next.epoch();
  }
  const bool is_empty = next.content().page_count() == 0 && next.content().objects().empty() &&
                        next.retained().empty() && next.archive().empty();
  return is_empty && (next.state() == Manifest::DELETED ||
                      (next.state() == Manifest::CREATING && previous.state() != Manifest::LIVE));
}

bool IsWriterValid(const Manifest& previous, const Manifest& next) {
  if (next.commit_id() == previous.commit_id()) return false;
  if (next.epoch() == previous.epoch()) {
    return previous.owner().id() != 0 &&
           (next.owner().id() == 0 || next.owner().id() == previous.owner().id());
  }
  return next.epoch() == previous.epoch() + 1 &&
         (next.history().empty() || next.history(0) == previous.commit_id());
}

bool IsVersionValid(const Manifest& previous, const Manifest& next) {
  if (!ContinuesLineage(previous, next)) return next.version() == previous.version() + 1;
  const Content& content = next.content();
  if (content.commit_number() < previous.content().commit_number()) return false;
  const uint64_t commit_count = content.commit_number() - previous.content().commit_number();
  if (commit_count > 0) {
    return next.version() == previous.version() + commit_count &&
           next.state_version() == next.version() && next.state_id() != previous.state_id();
  }
  return next.version() == previous.version() + 1 && next.state_id() == previous.state_id() &&
         next.state_version() == previous.state_version() &&
         content.page_count() == previous.content().page_count();
}

bool AreWatermarksValid(const Manifest& previous, const Manifest& next) {
  return (next.epoch() != previous.epoch() ||
          next.sealed_sequence() >= previous.sealed_sequence()) &&
         next.request_log().min_request_time() >= previous.request_log().min_request_time() &&
         (CanBeUndelete(previous, next) ||
          (next.archive_start_version() >= previous.archive_start_version() &&
           (next.deletion_time() >= previous.deletion_time() ||
            previous.deletion_time() > next.write_time())));
}

bool IsContentComplete(const Manifest& /*previous*/, const Manifest& next) {
  const Content& content = next.content();
  uint64_t commit_number = content.commit_number() - content.log_size();
  for (const CommitRecord& record : content.log()) {
    if (record.commit_number() != ++commit_number) return false;
  }
  return std::ranges::all_of(ListSegments(content), [&](const SegmentRef& segment) {
    return std::ranges::count(content.objects(), segment.object_identity(), &ObjectRef::identity) ==
           1;
  });
}

bool IsHistoryValid(const Manifest& /*previous*/, const Manifest& next) {
  const Content& content = next.content();
  const auto is_readable = [&](const RetainedVersion& retained) {
    return retained.has_manifest_copy() ||
           (retained.commit_number() <= content.commit_number() &&
            retained.commit_number() + content.log_size() >= content.commit_number());
  };
  uint64_t last_version = 0;
  for (const ArchiveEntry& entry : next.archive()) {
    const bool has_base = entry.level() > 0 || entry.base_version() >= next.archive_start_version();
    if (entry.first_version() <= last_version || !has_base) return false;
    last_version = entry.last_version();
  }
  return std::ranges::is_sorted(next.retained(), {}, &RetainedVersion::version) &&
         std::ranges::all_of(next.retained(), is_readable);
}

std::vector<ObjectId> ListNamedObjects(const Manifest& manifest, bool includes_content) {
  std::vector<ObjectId> objects;
  for (const ObjectName& name : ListManifestCopies(manifest)) objects.push_back(GetObjectId(name));
  for (const ArchiveEntry& entry : manifest.archive())
    objects.push_back(GetObjectId(entry.object()));
  if (!includes_content) return objects;
  for (const ObjectRef& object : manifest.content().objects()) {
    objects.push_back(GetObjectId(object.name()));
  }
  return objects;
}

bool AreReferencesValid(const Manifest& previous, const Manifest& next, bool includes_content) {
  if (CanBeUndelete(previous, next)) return true;
  const std::vector<ObjectId> objects = ListNamedObjects(next, includes_content);
  std::vector<ObjectId> known_objects = ListNamedObjects(previous, true);
  if (objects == known_objects) return true;
  std::ranges::sort(known_objects);
  return std::ranges::all_of(objects, [&](const ObjectId& object) {
    const auto& [epoch, sequence, nonce] = object;
    const bool is_unsealed = epoch > previous.epoch() || sequence > previous.sealed_sequence();
    return (epoch == next.epoch() && is_unsealed) ||
           std::ranges::binary_search(known_objects, object);
  });
}

struct TransitionRule {
  bool (*is_satisfied)(const Manifest& previous, const Manifest& next);
  std::string_view description;
};

constexpr TransitionRule kRules[] = {
    {IsStateValid, "only a live database has pages, and a replacement starts a lineage"},
    {IsWriterValid, "an epoch has one writer, and a takeover records the last commit_id"},
    {IsVersionValid, "each commit, and each write without one, takes one version"},
    {AreWatermarksValid,
     "sealed_sequence, archive_start_version, min_request_time and a past deletion_time never "
     "decrease"},
    {IsContentComplete, "the log has consecutive commits, and every segment has its object"},
    {IsHistoryValid, "retained versions are ordered, and each has its log or its copy"},
};

}  // namespace

Status ValidateTransition(const Manifest& previous, const Manifest& next, ChangeKind kind) {
  const auto make_error = [&](std::string_view description) {
    return MakeError(StatusCode::kInternal,
                     "version {} of database {:?} was not written, because it violates a rule: {}",
                     next.version(), next.database_name(), description);
  };
  for (const TransitionRule& rule : kRules) {
    if (!rule.is_satisfied(previous, next)) return make_error(rule.description);
  }
  // A restore takes its objects from manifest copies, which are not read here.
  if (AreReferencesValid(previous, next, /*includes_content=*/kind != ChangeKind::kRestore))
    return {};
  return make_error("a new reference is to an unsealed upload of the writer's epoch");
}

}  // namespace coldpage
