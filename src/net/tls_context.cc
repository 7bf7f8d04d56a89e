#include "net/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

namespace coldpage {
namespace {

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

Result<TlsContext> CreateClientTlsContext(const std::string& ca_file) {
  ASSIGN_OR_RETURN(TlsContext context, CreateContext(TLS_client_method()));
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  const int result = ca_file.empty() ? SSL_CTX_set_default_verify_dir(context.get())
                                     : SSL_CTX_load_verify_file(context.get(), ca_file.c_str());
  if (result != 1) return MakeTlsError(fmt::format("load certificate authorities {:?}", ca_file));
  return context;
}

Status MakeTlsError(std::string_view operation) {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return MakeError(StatusCode::kIoError, "{}: {}", operation, text.data());
}

}  // namespace coldpage
