#include "net/route.h"

#include <openssl/ssl.h>

namespace coldpage {
namespace {

// One system call reads several TLS records. This is below the size at which malloc uses mmap.
constexpr size_t kTlsReadBufferBytes = 96 * kKiB;

void AddSendStep(std::string bytes, SetupSteps& steps) {
  steps.emplace_back([bytes = std::move(bytes)](HttpConnection& connection) {
    return connection.GetSocket().Send(bytes);
  });
}

void AddHttpTunnelSteps(const Url& proxy, const Address& server, SetupSteps& steps) {
  HttpFields fields;
  fields.Add("Host", server.ToString());
  if (!proxy.user.empty()) fields.Add("Proxy-Authorization", FormatProxyAuthorization(proxy));
  AddSendStep(fmt::format("CONNECT {} HTTP/1.1\r\n{}\r\n", server.ToString(), fields.GetText()),
              steps);
  steps.emplace_back([](HttpConnection& connection) -> Status {
    ASSIGN_OR_RETURN(const HttpHead* head, connection.ReadResponseHead());
    if (head->status_code / 100 != 2) {
      return MakeError(StatusCode::kIoError, "the proxy answered CONNECT with HTTP {}",
                       head->status_code);
    }
    // They would be parsed as if TLS had authenticated them.
    if (!connection.HasBufferedInput()) return {};
    return {StatusCode::kIoError, "the proxy sent bytes after its response to CONNECT"};
  });
}

// Each SOCKS reply has its result in the second byte. `has_address` is true for that to CONNECT.
void AddSocksExchange(std::string request, char expected_result, bool has_address,
                      SetupSteps& steps) {
  AddSendStep(std::move(request), steps);
  steps.emplace_back([=, reply = std::string()](HttpConnection& connection) mutable -> Status {
    const auto get_reply_size = [&]() -> size_t {
      if (!has_address) return 2;
      if (reply.size() < 5 || reply[3] == 1) return 10;
      return reply[3] == 4 ? 22 : 7 + static_cast<uint8_t>(reply[4]);
    };
    while (reply.size() < get_reply_size()) {
      char byte = 0;
      RETURN_IF_ERROR(connection.ReceiveUnparsed({&byte, 1}));
      reply += byte;
      if (reply.size() == 2 && byte != expected_result) {
        return MakeError(StatusCode::kIoError, "the SOCKS proxy refused the {} with code {}",
                         has_address ? "connection" : "authentication", static_cast<uint8_t>(byte));
      }
    }
    return {};
  });
}

// RFC 1928 and RFC 1929. The proxy resolves the server's name.
void AddSocksTunnelSteps(const Url& proxy, const Address& server, SetupSteps& steps) {
  const auto prepend_size = [](const std::string& text) {
    return static_cast<char>(text.size()) + text;
  };
  const char method = proxy.user.empty() ? 0 : 2;
  AddSocksExchange({5, 1, method}, method, false, steps);
  if (!proxy.user.empty()) {
    AddSocksExchange('\1' + prepend_size(proxy.user) + prepend_size(proxy.password), 0, false,
                     steps);
  }
  const std::string ip_address = ParseIpAddress(server.host);
  std::string request{5, 1, 0};
  request += ip_address.empty() ? '\3' + prepend_size(server.host)
                                : (ip_address.size() == 4 ? '\1' : '\4') + ip_address;
  request += {static_cast<char>(server.port >> 8), static_cast<char>(server.port)};
  AddSocksExchange(std::move(request), 0, true, steps);
}

}  // namespace

Result<std::unique_ptr<Route>> Route::Create(const std::string& url, const std::string& ca_file,
                                             const Environment& environment) {
  auto route = std::make_unique<Route>();
  Url& server = route->server_;
  ASSIGN_OR_RETURN(server, ParseUrl(url));
  if (server.scheme != "http" && server.scheme != "https") {
    return MakeError(StatusCode::kInvalidArgument, "the URL's scheme {:?} is not http or https",
                     server.scheme);
  }
  if (server.address.port == 0) server.address.port = server.UsesTls() ? 443 : 80;
  ASSIGN_OR_RETURN(route->proxy_, SelectProxy(server, environment));
  route->ca_directory_ = environment("SSL_CERT_DIR");
  if (server.UsesTls()) RETURN_IF_ERROR(route->LoadAuthorities(route->server_hop_, ca_file));
  if (route->proxy_.value_or(Url()).UsesTls()) {
    RETURN_IF_ERROR(route->LoadAuthorities(route->proxy_hop_, ""));
  }
  return route;
}

Status Route::LoadAuthorities(TlsHop& hop, const std::string& ca_file) const {
  ASSIGN_OR_RETURN(hop.context, CreateClientTlsContext(ca_file, ca_directory_));
  SSL_CTX_set_read_ahead(hop.context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(hop.context.get(), kTlsReadBufferBytes);
  hop.has_bundle = !ca_file.empty();
  return {};
}

SetupSteps Route::CreateSetupSteps() {
  SetupSteps steps;
  if (proxy_ && proxy_->UsesTls()) AddTlsSteps(proxy_hop_, proxy_->address, steps);
  if (proxy_ && proxy_->scheme == "socks5") {
    AddSocksTunnelSteps(*proxy_, server_.address, steps);
  } else if (proxy_ && UsesTls()) {
    AddHttpTunnelSteps(*proxy_, server_.address, steps);
  }
  if (UsesTls()) AddTlsSteps(server_hop_, server_.address, steps);
  return steps;
}

// Parsing the system's bundle takes about 50 ms. From a directory, OpenSSL reads only the
// certificate that it needs, so the bundle is loaded only after the directory has failed.
void Route::AddTlsSteps(TlsHop& hop, const Address& address, SetupSteps& steps) {
  const MutexLock lock(mutex_);
  steps.emplace_back([context = hop.context, &address](HttpConnection& connection) {
    return connection.GetSocket().StartClientTls(context, address);
  });
  steps.emplace_back([this, &hop, has_bundle = hop.has_bundle](HttpConnection& connection) {
    Status status = connection.GetSocket().ContinueTlsHandshake();
    if (status.code() != StatusCode::kPermissionDenied || has_bundle) return status;
    const MutexLock step_lock(mutex_);
    if (!hop.has_bundle && !LoadAuthorities(hop, X509_get_default_cert_file()).ok()) return status;
    return Status(StatusCode::kCancelled, status.message());
  });
}

std::string Route::PrepareRequest(std::string_view url, HttpFields& fields) const {
  if (const size_t scheme_end = url.find("://"); scheme_end != std::string_view::npos) {
    url.remove_prefix(scheme_end + 3);
  }
  url = url.substr(0, url.find('#'));
  const std::string_view authority = url.substr(0, url.find_first_of("/?"));
  fields.Add("Host", authority);
  std::string target(url.substr(authority.size()));
  if (!target.starts_with('/')) target.insert(0, 1, '/');
  if (!proxy_ || proxy_->scheme == "socks5" || UsesTls()) return target;
  if (!proxy_->user.empty()) fields.Add("Proxy-Authorization", FormatProxyAuthorization(*proxy_));
  return fmt::format("http://{}{}", authority, target);
}

}  // namespace coldpage
