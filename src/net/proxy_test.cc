#include "net/proxy.h"

#include "tests/support/store_requests.h"

namespace coldpage {
namespace {

std::string DescribeProxy(const std::string& url, std::map<std::string, std::string> variables) {
  const auto result = SelectProxy(*ParseUrl(url), MakeEnvironment(std::move(variables)));
  if (!result.ok()) return result.status().message();
  const std::optional<Url>& proxy = *result;
  return proxy ? fmt::format("{}://{}", proxy->scheme, proxy->address.ToString()) : "direct";
}

TEST(ProxyTest, SelectsVariableByScheme) {
  EXPECT_EQ(DescribeProxy("http://a", {{"http_proxy", "proxy:3128"}}), "http://proxy:3128");
  EXPECT_EQ(DescribeProxy("http://a", {{"HTTP_PROXY", "p"}, {"https_proxy", "p"}}), "direct");
  EXPECT_EQ(DescribeProxy("https://a", {{"HTTPS_PROXY", "HTTPS://[::1]/"}}), "https://[::1]:443");
  EXPECT_EQ(DescribeProxy("https://a", {{"ALL_PROXY", "socks5h://p"}}), "socks5://p:1080");
  EXPECT_EQ(
      DescribeProxy("https://a", {{"https_proxy", "ftp://user:secret@p"}}),
      "https_proxy or all_proxy has the scheme \"ftp\", expected http, https, socks5 or socks5h");
}

TEST(ProxyTest, PlainRequestToLoopbackAddressHasNoProxy) {
  for (const char* url : {"http://localhost:8200", "http://127.0.0.1", "http://[::1]:1"}) {
    EXPECT_EQ(DescribeProxy(url, {{"http_proxy", "p:1"}}), "direct") << url;
    EXPECT_EQ(DescribeProxy(url, {{"all_proxy", "socks5://p"}}), "direct") << url;
  }
  EXPECT_EQ(DescribeProxy("https://localhost", {{"https_proxy", "p:1"}}), "http://p:1");
}

TEST(ProxyTest, MatchesNoProxyByDomainAndNetwork) {
  const std::tuple<const char*, const char*, bool> cases[] = {
      {"s3.example.com", "*", true},
      {"s3.example.com", "localhost, .Example.com", true},
      {"example.com.", "example.com", true},
      {"otherexample.com", "example.com", false},
      {"10.1.2.3", "10.0.0.0/15", true},
      {"10.2.2.3", "10.0.0.0/15,2.3,10.2.2.3/33", false},
      {"[fd00::1]", "10.0.0.0/0 fd00:0::1", true}};
  for (const auto& [host, no_proxy, is_direct] : cases) {
    EXPECT_EQ(DescribeProxy(host, {{"http_proxy", "p:1"}, {"no_proxy", no_proxy}}),
              is_direct ? "direct" : "http://p:1")
        << host;
  }
}

}  // namespace
}  // namespace coldpage
