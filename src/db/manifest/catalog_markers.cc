#include "db/manifest/catalog_markers.h"

#include "format/keys.h"

namespace coldpage {
namespace {

std::string GetCatalogMarkerKey(const std::string& database_name, Manifest::State state) {
  std::string prefix = GetDatabasePrefix(database_name);
  prefix.back() = '.';
  return fmt::format("{}{}{}", kCatalogPrefix, prefix,
                     state == Manifest::CREATING ? "creating" : "deleted");
}

}  // namespace

std::optional<std::string> ParseCatalogMarkerKey(std::string_view key) {
  if (!key.starts_with(kCatalogPrefix)) return std::nullopt;
  key.remove_prefix(kCatalogPrefix.size());
  return ParseDatabasePrefix(std::string(key.substr(0, key.rfind('.'))) + '/');
}

std::optional<std::string> ParseCreatingMarkerKey(std::string_view key) {
  std::optional<std::string> name = ParseCatalogMarkerKey(key);
  return name && key == GetCatalogMarkerKey(*name, Manifest::CREATING) ? name : std::nullopt;
}

Status WriteCatalogMarker(FetchScheduler& scheduler, Manifest::State previous_state,
                          const Manifest& next, const FetchOptions& options) {
  if (next.state() == Manifest::LIVE || next.state() == previous_state ||
      previous_state == Manifest::DELETED) {
    return {};
  }
  return scheduler
      .Execute({.method = StoreMethod::kPut,
                .key = GetCatalogMarkerKey(next.database_name(), next.state())},
               options)
      .status();
}

std::optional<std::string> FindUnneededCatalogMarker(Manifest::State previous_state,
                                                     const Manifest& saved) {
  if (previous_state != Manifest::CREATING || saved.state() != Manifest::LIVE) return std::nullopt;
  return GetCatalogMarkerKey(saved.database_name(), Manifest::CREATING);
}

}  // namespace coldpage
