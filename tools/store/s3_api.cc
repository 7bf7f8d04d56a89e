#include "tools/store/s3_api.h"

#include <fmt/chrono.h>

#include "tools/store/s3_listing.h"
#include "tools/store/s3_xml.h"

namespace coldpage::rig {
namespace {

constexpr size_t kMaxBucketNameBytes = 63;
constexpr ptrdiff_t kMaxDeletedKeyCount = 1000;

Response MakeNoSuchKeyResponse() {
  return MakeErrorResponse(404, "NoSuchKey", "the key does not exist");
}

Response MakeNotImplementedResponse(std::string_view feature) {
  return MakeErrorResponse(501, "NotImplemented", fmt::format("{} is not implemented", feature));
}

Response MakeWriteErrorResponse(const Status& status) {
  if (status.code() == StatusCode::kNotFound) return MakeNoSuchKeyResponse();
  if (status.code() == StatusCode::kPreconditionFailed) {
    return MakeErrorResponse(412, "PreconditionFailed", status.message());
  }
  return MakeErrorResponse(500, "InternalError", status.message());
}

struct ContentRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Returns nullopt for a header that S3 ignores: a malformed one, or one with several ranges.
std::optional<ContentRange> ParseRange(std::string_view header, uint64_t object_size) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t hyphen_index = header.find('-');
  if (!header.starts_with(kUnit) || hyphen_index == std::string_view::npos) return std::nullopt;
  const std::string_view first_text = header.substr(kUnit.size(), hyphen_index - kUnit.size());
  const std::string_view last_text = header.substr(hyphen_index + 1);
  const std::optional<uint64_t> first = ParseUnsigned(first_text);
  const std::optional<uint64_t> last = ParseUnsigned(last_text);
  if (first_text.empty() && last) {
    return ContentRange{object_size - std::min(*last, object_size), object_size};
  }
  if (first && last_text.empty()) return ContentRange{*first, object_size};
  if (!first || !last || *last < *first) return std::nullopt;
  return ContentRange{*first, *last < object_size ? *last + 1 : object_size};
}

Response GetObject(const ObjectStorage& storage, const Request& request) {
  const StoredObject object = storage.FindObject(request.GetResource());
  if (!object.blob) return MakeNoSuchKeyResponse();
  const std::string etag = object.blob->GetEtag();
  if (request.headers.contains("if-match") && !MatchesEtag(request.GetHeader("if-match"), etag)) {
    return MakeErrorResponse(412, "PreconditionFailed", "If-Match differs from the object's ETag");
  }
  Response response;
  response.AddHeader("ETag", etag);
  response.AddHeader("Last-Modified",
                     fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT",
                                 fmt::gmtime(static_cast<time_t>(object.modified_at_ms / 1000))));
  if (MatchesEtag(request.GetHeader("if-none-match"), etag)) {
    response.status = 304;
    return response;
  }

  const uint64_t size = object.blob->GetSize();
  response.AddHeader("Accept-Ranges", "bytes");
  response.AddHeader("Content-Type", "binary/octet-stream");
  response.blob = object.blob;
  response.content_length = size;
  if (const std::optional<ContentRange> range = ParseRange(request.GetHeader("range"), size)) {
    if (range->begin >= size) {
      return MakeErrorResponse(416, "InvalidRange", "the range starts past the end of the object");
    }
    response.status = 206;
    response.blob_offset = range->begin;
    response.content_length = range->end - range->begin;
    response.AddHeader("Content-Range",
                       fmt::format("bytes {}-{}/{}", range->begin, range->end - 1, size));
  }
  if (request.headers.contains(kOmittedBodyHeader) &&
      storage.FindObject(GetReplicaResource(etag)).blob) {
    response.AddHeader(kOmittedBodyHeader,
                       fmt::format("{} {}", response.blob_offset, response.GetContentLength()));
    response.content_length = 0;
  }
  return response;
}

Response PutObject(ObjectStorage& storage, const Request& request,
                   const std::shared_ptr<Blob>& blob, const WriteCondition& condition) {
  const Result<StoredObject> object = storage.SetObject(request.GetResource(), blob, condition);
  if (!object.ok()) return MakeWriteErrorResponse(object.status());
  Response response;
  response.AddHeader("ETag", blob->GetEtag());
  return response;
}

Response CopyObject(ObjectStorage& storage, const Request& request,
                    const WriteCondition& condition) {
  const std::shared_ptr<Blob> blob = storage.FindObject(request.GetCopySource()).blob;
  if (!blob) return MakeNoSuchKeyResponse();
  const Result<StoredObject> object = storage.SetObject(request.GetResource(), blob, condition);
  if (!object.ok()) return MakeWriteErrorResponse(object.status());
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("CopyObjectResult");
  AppendTextElement(root, "LastModified", FormatXmlTime(object->modified_at_ms));
  AppendTextElement(root, "ETag", blob->GetEtag());
  return MakeXmlResponse(document);
}

Response DeleteObject(ObjectStorage& storage, const Request& request,
                      const WriteCondition& condition) {
  const Result<StoredObject> result = storage.SetObject(request.GetResource(), nullptr, condition);
  return result.ok() ? Response{.status = 204} : MakeWriteErrorResponse(result.status());
}

Response DeleteObjects(ObjectStorage& storage, const Request& request) {
  pugi::xml_document input;
  const bool is_parsed = input.load_buffer(request.body.data(), request.body.size());
  const auto objects = input.child("Delete").children("Object");
  const ptrdiff_t key_count = std::distance(objects.begin(), objects.end());
  if (!is_parsed || key_count == 0 || key_count > kMaxDeletedKeyCount) {
    return MakeErrorResponse(400, "MalformedXML", "expected a Delete element with 1 to 1000 keys");
  }
  const bool is_quiet = input.child("Delete").child("Quiet").text().as_bool();
  pugi::xml_document output;
  pugi::xml_node root = output.append_child("DeleteResult");
  for (const pugi::xml_node& object : objects) {
    const std::string key = object.child_value("Key");
    if (key.size() <= kMaxKeyBytes) {
      const Result<StoredObject> result = storage.SetObject(request.bucket + "/" + key, nullptr);
      if (!result.ok()) return MakeWriteErrorResponse(result.status());
    }
    if (!is_quiet) AppendTextElement(root.append_child("Deleted"), "Key", key);
  }
  return MakeXmlResponse(output);
}

Response ExecuteBucketRequest(ObjectStorage& storage, const Request& request,
                              const S3Behavior& behavior) {
  if (request.IsListing() && request.GetParameter("list-type") == "2") {
    return ListObjects(storage, request, behavior.max_listed_key_count);
  }
  if (request.method == "POST" && request.query.contains("delete")) {
    return DeleteObjects(storage, request);
  }
  // Buckets exist implicitly.
  if ((request.method == "PUT" || request.method == "HEAD") && request.query.empty()) return {};
  return MakeNotImplementedResponse("this bucket operation");
}

}  // namespace

bool IsObjectUpload(const Request& request) {
  return request.method == "PUT" && !request.key.empty() && !request.IsCopy();
}

Response ExecuteS3Request(ObjectStorage& storage, const Request& request,
                          const std::shared_ptr<Blob>& uploaded_blob, const S3Behavior& behavior) {
  if (request.bucket.empty() || request.bucket.size() > kMaxBucketNameBytes) {
    return MakeErrorResponse(400, "InvalidBucketName", "a bucket name has 1 to 63 characters");
  }
  if (request.key.size() > kMaxKeyBytes) {
    return MakeErrorResponse(400, "KeyTooLongError", "a key has at most 1024 bytes");
  }
  if (request.key.empty()) return ExecuteBucketRequest(storage, request, behavior);
  // AWS SDKs add x-id. Any other parameter selects a subresource, such as a multipart upload.
  if (request.query.size() > request.query.count("x-id")) {
    return MakeNotImplementedResponse("an object subresource");
  }
  if (!request.IsWrite()) return GetObject(storage, request);

  if (request.GetHeader("x-amz-content-sha256").starts_with("STREAMING-")) {
    return MakeNotImplementedResponse("the aws-chunked encoding");
  }
  const std::string_view if_none_match = request.GetHeader("if-none-match");
  if (!if_none_match.empty() && if_none_match != "*") {
    return MakeNotImplementedResponse("If-None-Match with an ETag on a write");
  }
  WriteCondition condition;
  if (!behavior.ignores_conditions) {
    condition = {std::string(request.GetHeader("if-match")), if_none_match == "*"};
  }
  if (request.IsCopy()) return CopyObject(storage, request, condition);
  if (request.method == "PUT") return PutObject(storage, request, uploaded_blob, condition);
  if (request.method == "DELETE") return DeleteObject(storage, request, condition);
  return MakeErrorResponse(405, "MethodNotAllowed", "the method is not allowed on an object");
}

}  // namespace coldpage::rig
