#include "store/environment.h"
#include "store/file_store.h"
#include "store/object_store.h"
#include "store/s3_store.h"

namespace coldpage {

Result<std::string> ResolveStoreUrl(const std::string& url) {
  if (!url.empty()) return url;
  if (std::string store_url = GetProcessVariable("COLDPAGE_STORE"); !store_url.empty()) {
    return store_url;
  }
  // The XDG specification ignores relative paths.
  if (const std::string path = GetProcessVariable("XDG_DATA_HOME"); path.starts_with('/')) {
    return fmt::format("file://{}/coldpage/store", path);
  }
  if (const std::string path = GetProcessVariable("HOME"); path.starts_with('/')) {
    return fmt::format("file://{}/.local/share/coldpage/store", path);
  }
  return Status(StatusCode::kInvalidArgument,
                "no store is selected: set COLDPAGE_STORE, XDG_DATA_HOME or HOME");
}

Result<std::shared_ptr<ObjectStore>> OpenObjectStore(const std::string& url,
                                                     const StoreOptions& options) {
  const Result<std::string> resolved_url = ResolveStoreUrl(url);
  RETURN_IF_ERROR(resolved_url);
  const std::string& store_url = *resolved_url;
  if (store_url.starts_with("file:///")) {
    return OpenFileStore(store_url.substr(std::string_view("file://").size()));
  }
  if (store_url.starts_with("s3://")) return OpenS3Store(store_url, options, GetProcessVariable);
  // What precedes an '@' may be a secret key.
  const size_t secret_end = store_url.rfind('@');
  return MakeError(
      StatusCode::kInvalidArgument,
      "the store URL {:?} is neither s3://BUCKET/PREFIX nor file:///DIRECTORY",
      secret_end == std::string::npos ? store_url : "..." + store_url.substr(secret_end));
}

}  // namespace coldpage
