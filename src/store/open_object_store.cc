#include "store/azure_store.h"
#include "store/file_store.h"
#include "store/object_store.h"
#include "store/s3_store.h"
#include "store/text_formats.h"
#include "util/environment.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

// Settings files, and the programs that read them, can leave a comment, quotes, a carriage return
// or spaces in a value. Those are valid in a key or path, so they would select an empty store.
Result<std::string> ValidateStoreUrl(const std::string& url) {
  const auto make_error = [](std::string_view problem) {
    // The URL is not repeated, because a user may have put a secret key into it.
    return MakeError(StatusCode::kInvalidArgument,
                     "the store URL {}; check --store or COLDPAGE_STORE", problem);
  };
  if (url.empty()) return make_error("is empty");
  if (HasControlCharacter(url)) return make_error("has a control character, such as CR or a tab");
  for (const std::string_view comment_start : {" #", "# ", " ;", "; ", " //", " /*", " --"}) {
    if (url.find(comment_start) != std::string::npos) return make_error("has a comment");
  }
  if ((url.starts_with("s3://") || url.starts_with("az://")) &&
      url.find_first_of("#?") != std::string::npos) {
    return make_error("has a '#' or '?', but takes no comment or query");
  }
  if (url.find("${") != std::string::npos) return make_error("has an unexpanded variable");
  for (const std::string_view space : {" ", "\u00A0", "\u3000", "\uFEFF"}) {
    if (url.ends_with(space)) return make_error("ends in white space");
  }
  // U+2000 to U+203F are typographic spaces, direction marks and punctuation.
  if (url.substr(0, url.size() - 1).ends_with("\xE2\x80")) {
    return make_error("ends in typographic white space or punctuation");
  }
  if (url.find_last_of(R"("'`;,\)") == url.size() - 1) {
    return make_error("ends in a quotation mark or a separator");
  }
  return url;
}

}  // namespace

StoreOptions GetUnpooledStoreOptions() {
  // Each request of the first rounds needs a TLS handshake, which occupies its thread for
  // milliseconds. More threads than this gain nothing measurable.
  constexpr size_t kMaxUnpooledThreadCount = 4;
  return {.transfer_thread_count = std::min(GetAvailableCpuCount(), kMaxUnpooledThreadCount)};
}

Result<std::string> ResolveStoreUrl(const std::string& url) {
  if (!url.empty()) return ValidateStoreUrl(url);
  if (const char* variable = std::getenv("COLDPAGE_STORE")) return ValidateStoreUrl(variable);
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
  if (store_url.starts_with("s3://")) {
    return OpenS3Store(store_url, options, [profile = options.profile_name](const char* name) {
      constexpr std::array<std::string_view, 9> kReplacedNames = {
          "AWS_ACCESS_KEY_ID",           "AWS_SECRET_ACCESS_KEY",
          "AWS_SESSION_TOKEN",           "AWS_ROLE_ARN",
          "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_REGION",
          "AWS_DEFAULT_REGION",          "AWS_ENDPOINT_URL",
          "AWS_ENDPOINT_URL_S3"};
      if (profile.empty()) return GetProcessVariable(name);
      if (name == std::string_view("AWS_PROFILE")) return profile;
      return std::ranges::count(kReplacedNames, name) > 0 ? std::string()
                                                          : GetProcessVariable(name);
    });
  }
  if (store_url.starts_with("az://")) {
    return OpenAzureStore(store_url, options, GetProcessVariable);
  }
  // What precedes an '@' may be a secret key, and what follows a '?' a shared access signature.
  const size_t secret_end = store_url.rfind('@');
  const std::string shown_url =
      secret_end == std::string::npos ? store_url : "..." + store_url.substr(secret_end);
  return MakeError(
      StatusCode::kInvalidArgument,
      "the store URL {:?} is not s3://BUCKET/PREFIX, az://CONTAINER/PREFIX or file:///DIRECTORY",
      shown_url.substr(0, shown_url.find('?')));
}

}  // namespace coldpage
