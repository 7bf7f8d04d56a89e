#include "store/s3_config.h"

#include "store/aws_endpoint.h"
#include "store/http_messages.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

bool IsUnreservedText(std::string_view text) { return EncodeUriComponent(text) == text; }

Status ParseStoreUrl(std::string_view url, S3Config& config) {
  const std::string_view path = url.substr(std::string_view("s3://").size());
  config.bucket = path.substr(0, path.find('/'));
  if (config.bucket.size() < 3 || !IsUnreservedText(config.bucket)) {
    // The URL is not repeated, because a user may have put a secret key into it.
    return {StatusCode::kInvalidArgument,
            "the bucket in the store URL s3://BUCKET/PREFIX must have at least 3 characters, all "
            "letters, digits, '.', '_' or '-'"};
  }
  // Its listings are unordered and have no start-after, and it needs session authentication.
  if (config.bucket.ends_with("--x-s3")) {
    return MakeError(StatusCode::kUnsupported,
                     "{} is a directory bucket; use a general purpose bucket", config.bucket);
  }
  ASSIGN_OR_RETURN(config.key_prefix, ParseKeyPrefix(path));
  return {};
}

Status SetBucketUrl(const Environment& environment, const AwsProfile& profile, S3Config& config) {
  std::string endpoint = GetConfiguredEndpoint(AwsService::kS3, environment, profile);
  config.has_explicit_endpoint = !endpoint.empty();
  if (endpoint.empty())
    endpoint = GetPublicEndpoint(AwsService::kS3, config.region, environment, profile);
  while (endpoint.ends_with('/')) endpoint.pop_back();
  if ((!endpoint.starts_with("http://") && !endpoint.starts_with("https://")) ||
      EncodeUriComponent(endpoint, ":/[]") != endpoint) {
    return {StatusCode::kInvalidArgument,
            "AWS_ENDPOINT_URL must have the form http://HOST[:PORT] or https://HOST[:PORT]"};
  }
  std::string addressing =
      GetAwsSetting(environment, profile, "COLDPAGE_S3_ADDRESSING", "s3.addressing_style");
  if (addressing == "auto") addressing.clear();
  if (!addressing.empty() && addressing != "path" && addressing != "virtual") {
    return MakeError(StatusCode::kInvalidArgument,
                     "COLDPAGE_S3_ADDRESSING is '{}', expected 'path' or 'virtual'", addressing);
  }
  // The wildcard certificate of S3 covers one DNS label.
  const bool is_dns_label =
      config.bucket.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos;
  const bool is_virtual_hosted =
      addressing.empty() ? !config.has_explicit_endpoint && is_dns_label : addressing == "virtual";
  config.bucket_url = is_virtual_hosted
                          ? endpoint.insert(endpoint.find("://") + 3, config.bucket + ".")
                          : fmt::format("{}/{}", endpoint, config.bucket);
  return {};
}

Result<HttpHeaders> GetEncryptionHeaders(const Environment& environment) {
  const std::string key_id = environment("COLDPAGE_S3_SSE_KMS_KEY_ID");
  std::string algorithm = environment("COLDPAGE_S3_SSE");
  if (algorithm.empty() && key_id.empty()) return HttpHeaders{};
  if (algorithm.empty()) algorithm = "aws:kms";
  const bool uses_kms = algorithm == "aws:kms" || algorithm == "aws:kms:dsse";
  if (!uses_kms && algorithm != "AES256") {
    return MakeError(StatusCode::kInvalidArgument,
                     "COLDPAGE_S3_SSE is '{}', expected 'AES256', 'aws:kms' or 'aws:kms:dsse'",
                     algorithm);
  }
  HttpHeaders headers{{"x-amz-server-side-encryption", algorithm}};
  if (key_id.empty()) return headers;
  if (!uses_kms || HasControlCharacter(key_id)) {
    return Status(StatusCode::kInvalidArgument,
                  "COLDPAGE_S3_SSE_KMS_KEY_ID must be one line, and requires a KMS algorithm in "
                  "COLDPAGE_S3_SSE");
  }
  headers.emplace_back("x-amz-server-side-encryption-aws-kms-key-id", key_id);
  return headers;
}

}  // namespace

Result<S3Config> LoadS3Config(std::string_view url, const Environment& environment,
                              const AwsProfile& profile) {
  S3Config config;
  RETURN_IF_ERROR(ParseStoreUrl(url, config));
  ASSIGN_OR_RETURN(config.region, GetAwsRegion(environment, profile));
  RETURN_IF_ERROR(SetBucketUrl(environment, profile, config));
  config.ca_bundle_path = GetAwsSetting(environment, profile, "AWS_CA_BUNDLE", "ca_bundle");
  ASSIGN_OR_RETURN(config.encryption_headers, GetEncryptionHeaders(environment));
  config.should_unquote_etags = environment("COLDPAGE_S3_BARE_ETAGS") == "1";
  return config;
}

}  // namespace coldpage
