#include "cluster/store_identity.h"

#include <sys/stat.h>

#include "db/base/store_id.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

Result<std::string> GetStoreLocation(const std::string& url) {
  constexpr std::string_view kFileScheme = "file://";
  if (!url.starts_with(kFileScheme)) return url.substr(0, url.find_last_not_of('/') + 1);
  // Links and mounts give one directory several paths.
  struct stat metadata {};
  if (stat(url.c_str() + kFileScheme.size(), &metadata) != 0) return MakeErrnoError("stat " + url);
  return std::to_string(metadata.st_ino);
}

}  // namespace

Result<uint64_t> ReadStoreIdentity(FetchScheduler& scheduler, const std::string& store_url) {
  ASSIGN_OR_RETURN(const std::string store_id, ReadOrCreateStoreId(scheduler));
  ASSIGN_OR_RETURN(const std::string url, ResolveStoreUrl(store_url));
  // A copy that another tool has made has the same id.
  ASSIGN_OR_RETURN(const std::string location, GetStoreLocation(url));
  return ComputeChecksum(location, ComputeChecksum(store_id)) | 1;
}

}  // namespace coldpage
