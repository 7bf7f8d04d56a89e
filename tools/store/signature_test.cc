#include "tools/store/signature.h"

#include <gmock/gmock.h>

namespace coldpage::rig {
namespace {

using testing::HasSubstr;

// The values are those of the examples in the S3 API reference, "Signature Calculations for the
// Authorization Header".
constexpr time_t kExampleTime = 1'369'353'600;
const Credentials kExampleCredentials = {"AKIAIOSFODNN7EXAMPLE",
                                         "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"};

Request MakeListingRequest(std::string_view target = "/?prefix=J&max-keys=2") {
  Request request{
      .method = "GET",
      .headers = {
          {"host", "examplebucket.s3.amazonaws.com"},
          {"x-amz-date", "20130524T000000Z"},
          {"x-amz-content-sha256",
           "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"},
          {"authorization",
           "AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,"
           "SignedHeaders=host;x-amz-content-sha256;x-amz-date,Signature="
           "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"}}};
  request.ParseTarget(target);
  return request;
}

std::string GetRefusal(const Request& request, time_t unix_time = kExampleTime) {
  return CheckSignature(request, kExampleCredentials, unix_time).value_or(Response()).body;
}

TEST(SignatureTest, AcceptsTheDocumentedExample) {
  EXPECT_EQ(GetRefusal(MakeListingRequest()), "");
}

TEST(SignatureTest, RefusesEachChange) {
  EXPECT_THAT(GetRefusal(MakeListingRequest("/?prefix=K&max-keys=2")),
              HasSubstr("SignatureDoesNotMatch"));
  EXPECT_THAT(GetRefusal(MakeListingRequest(), kExampleTime + 901),
              HasSubstr("RequestTimeTooSkewed"));
  Request request = MakeListingRequest();
  request.body = "x";
  EXPECT_THAT(GetRefusal(request), HasSubstr("XAmzContentSHA256Mismatch"));
  request.headers["x-amz-copy-source"] = "bucket/key";
  EXPECT_THAT(GetRefusal(request), HasSubstr("is not signed"));
  request.headers["x-amz-security-token"] = "token";
  EXPECT_THAT(GetRefusal(request), HasSubstr("InvalidAccessKeyId"));
  request.headers.erase("authorization");
  EXPECT_THAT(GetRefusal(request), HasSubstr("AccessDenied"));
}

}  // namespace
}  // namespace coldpage::rig
