#include "net/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <map>

#include "util/mutex.h"

namespace coldpage {
namespace {

constexpr size_t kMaxSavedSessionCount = 1024;

using TlsSession = std::unique_ptr<SSL_SESSION, void (*)(SSL_SESSION*)>;

// OpenSSL invalidates a session object after one use, or after a close without an alert, so each
// connection gets a copy. A server that accepts a ticket only once does a full handshake instead.
TlsSession CopySession(const SSL_SESSION* session) {
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

struct ClientContext {
  TlsContext context;
  Mutex mutex;
  std::map<std::string, TlsSession> sessions GUARDED_BY(mutex);
};

ClientContext& GetClientContext(const SSL* tls) {
  return *static_cast<ClientContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(tls)));
}

// Returns zero, because it keeps no reference to `session`.
int SaveSession(SSL* tls, SSL_SESSION* session) {
  const auto* const session_key = static_cast<const std::string*>(SSL_get_app_data(tls));
  TlsSession copy = CopySession(session);
  if (session_key == nullptr || !copy) return 0;
  ClientContext& client = GetClientContext(tls);
  const MutexLock lock(client.mutex);
  if (client.sessions.size() >= kMaxSavedSessionCount) client.sessions.clear();
  client.sessions.insert_or_assign(*session_key, std::move(copy));
  return 0;
}

Result<TlsContext> CreateContext(const SSL_METHOD* method) {
  TlsContext context(SSL_CTX_new(method), SSL_CTX_free);
  if (!context) return MakeTlsError("create TLS context");
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // HTTP framing detects truncation, so a missing close_notify is an ordinary end of stream.
  SSL_CTX_set_options(context.get(), SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  return context;
}

}  // namespace

Status InitializeOpenSsl() {
  if (OPENSSL_init_ssl(0, nullptr) == 1) return {};
  // MakeTlsError would use the freed error strings.
  return {
      StatusCode::kUnsupported,
      "cannot initialize OpenSSL; if the process is exiting, use the store before main returns"};
}

Result<TlsContext> CreateServerTlsContext(const std::string& certificate_file,
                                          const std::string& key_file) {
  ASSIGN_OR_RETURN(TlsContext context, CreateContext(TLS_server_method()));
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1) {
    return MakeTlsError(fmt::format("load TLS certificate {:?}", certificate_file));
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return MakeTlsError(fmt::format("load TLS key {:?}", key_file));
  }
  return context;
}

Result<TlsContext> CreateClientTlsContext(const std::string& ca_file,
                                          const std::string& ca_directory) {
  const auto client = std::make_shared<ClientContext>();
  ASSIGN_OR_RETURN(client->context, CreateContext(TLS_client_method()));
  SSL_CTX* const context = client->context.get();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  // A trusted certificate need not be a root.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  int result = 0;
  if (!ca_file.empty()) {
    result = SSL_CTX_load_verify_file(context, ca_file.c_str());
  } else if (!ca_directory.empty()) {
    result = SSL_CTX_load_verify_dir(context, ca_directory.c_str());
  } else {
    result = SSL_CTX_set_default_verify_dir(context);
  }
  if (result != 1) return MakeTlsError(fmt::format("load certificate authorities {:?}", ca_file));
  SSL_CTX_set_app_data(context, client.get());
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_CLIENT | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_sess_set_new_cb(context, SaveSession);
  return TlsContext(client, context);
}

Result<TlsContext> CreateClientTlsContext(const std::string& ca_file) {
  ASSIGN_OR_RETURN(TlsContext context, CreateClientTlsContext(ca_file, ""));
  if (ca_file.empty()) SSL_CTX_set_default_verify_file(context.get());
  return context;
}

Status AddCertificateAuthorities(const TlsContext& context, const std::string& ca_file) {
  if (SSL_CTX_load_verify_file(context.get(), ca_file.c_str()) == 1) return {};
  return MakeTlsError(fmt::format("load certificate authorities {:?}", ca_file));
}

void ResumeTlsSession(SSL& tls, std::string& session_key) {
  SSL_set_app_data(&tls, &session_key);
  ClientContext& client = GetClientContext(&tls);
  const MutexLock lock(client.mutex);
  const auto entry = client.sessions.find(session_key);
  if (entry != client.sessions.end()) SSL_set_session(&tls, CopySession(entry->second.get()).get());
}

Status MakeTlsError(std::string_view operation) {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return MakeError(StatusCode::kIoError, "{}: {}", operation, text.data());
}

}  // namespace coldpage
