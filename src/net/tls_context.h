#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "util/status.h"

namespace coldpage {

// Immutable TLS settings that connections share.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Both files are PEM. `certificate_file` can hold a chain.
Result<TlsContext> CreateServerTlsContext(const std::string& certificate_file,
                                          const std::string& key_file);
// Verifies servers against `ca_file`, or against the system's authorities if it is empty.
Result<TlsContext> CreateClientTlsContext(const std::string& ca_file);

// Returns kIoError with `operation` and this thread's oldest OpenSSL error, and clears the errors.
Status MakeTlsError(std::string_view operation);

}  // namespace coldpage
