#include "server/api/baton_scanner.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(BatonScannerTest, FindsBatonAtEverySplitOffset) {
  const std::string_view body =
      R"({"args":[{"name":"baton","value":"\"baton\":\"a:b:c_1\""},""], "baton" : "node:db:ff_7"})";
  for (size_t offset = 0; offset < body.size() - 1; ++offset) {
    BatonScanner scanner;
    scanner.ScanBytes(body.substr(0, offset));
    EXPECT_TRUE(scanner.NeedsMoreBytes());
    EXPECT_EQ(scanner.GetHeldBaton(), "");
    scanner.ScanBytes(body.substr(offset));
    EXPECT_FALSE(scanner.NeedsMoreBytes());
    EXPECT_EQ(scanner.GetHeldBaton(), "node:db:ff_7");
  }
}

TEST(BatonScannerTest, FindsBatonAfterEscapesAndNestedMembers) {
  for (
      const std::string_view body :
      {R"({"b\u0061ton":"node\u003adb\u003Aff_7"})",
       R"({"a":"\\","b":"\u0022\n","c":{"baton":null},"d":{"baton":"e"},"baton":"node:db:ff_7"})"}) {
    BatonScanner scanner;
    for (const char& character : body) scanner.ScanBytes({&character, 1});
    EXPECT_EQ(scanner.GetHeldBaton(), "node:db:ff_7") << body;
    EXPECT_EQ(FindHeldBaton(body), "node:db:ff_7") << body;
  }
}

TEST(BatonScannerTest, StopsWithoutHeldBaton) {
  for (const std::string& body :
       {std::string(R"({"baton":null)"), std::string(R"({"baton":"node:db:0.0.0")"),
        R"({"baton":")" + std::string(600, '_'), std::string(1024, 'x')}) {
    BatonScanner scanner;
    scanner.ScanBytes(body);
    EXPECT_FALSE(scanner.NeedsMoreBytes());
    EXPECT_EQ(scanner.GetHeldBaton(), "");
  }
}

}  // namespace
}  // namespace coldpage
