#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "util/status.h"

namespace coldpage {

// The TLS settings and sessions that connections share. Thread-safe.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Call it before any other use of OpenSSL. It fails after OPENSSL_cleanup, which the exit of a host
// program can run, and after which other functions of OpenSSL crash.
Status InitializeOpenSsl();

// Both files are PEM. `certificate_file` can hold a chain.
Result<TlsContext> CreateServerTlsContext(const std::string& certificate_file,
                                          const std::string& key_file);
// Makes a client context trust the certificates in `ca_file` too. Thread-safe.
Status AddCertificateAuthorities(const TlsContext& context, const std::string& ca_file);
// Verifies servers against `ca_file`, or if it is empty against the certificates by hashed name in
// `ca_directory`, or else in the system's directory.
Result<TlsContext> CreateClientTlsContext(const std::string& ca_file,
                                          const std::string& ca_directory);
// Verifies servers against `ca_file`, or if it is empty against the system's directory and bundle.
Result<TlsContext> CreateClientTlsContext(const std::string& ca_file);

// Offers the last session that the client context of `tls` received from the server `session_key`,
// and saves those of `tls` under that key. The context and the key must outlive `tls`. A resumed
// handshake verifies no certificate, so the key must include the verified host.
void ResumeTlsSession(SSL& tls, std::string& session_key);

// Returns kIoError with `operation` and this thread's oldest OpenSSL error, and clears the errors.
Status MakeTlsError(std::string_view operation);

}  // namespace coldpage
