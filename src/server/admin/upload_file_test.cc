#include "server/admin/upload_file.h"

#include <fstream>

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"
#include "util/bytes.h"

namespace coldpage {
namespace {

TEST(UploadFileTest, VerifyDetectsChangedAndMissingBytes) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("upload");
  const std::string body(2 * kMiB, 'a');
  UploadFile upload(GetValueOrThrow(CreateTemporaryFile(path)));
  ASSERT_OK(upload.Append(std::string_view(body).substr(0, 1000)));
  ASSERT_OK(upload.Append(std::string_view(body).substr(1000)));
  ASSERT_OK(upload.Finish());
  EXPECT_OK(upload.Verify());
  EXPECT_TRUE(ReadTestFile(path) == body);
  for (const std::string& damaged_body : {body.substr(1) + 'b', body.substr(1)}) {
    std::ofstream(path, std::ios::binary) << damaged_body;
    EXPECT_STATUS(upload.Verify(), kIoError);
  }
}

}  // namespace
}  // namespace coldpage
