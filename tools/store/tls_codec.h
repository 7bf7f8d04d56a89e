#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace coldpage::rig {

// The server's side of one TLS connection, without I/O. The caller sends all records of a write in
// one system call, where Asio's TLS stream needs one for each record. Not thread-safe.
class TlsCodec {
 public:
  explicit TlsCodec(SSL_CTX& context);
  TlsCodec(const TlsCodec&) = delete;
  TlsCodec& operator=(const TlsCodec&) = delete;

  // Consumes `ciphertext`, and appends its complete records to `plaintext`. The handshake adds to
  // the output. Returns false after an error, or if the client has closed the connection.
  bool Decrypt(std::string_view ciphertext, std::string& plaintext);
  // Adds the records of `plaintext` to the output. Returns false after an error.
  bool Encrypt(std::string_view plaintext);

  bool HasOutput() const { return !output_.empty(); }
  std::string TakeOutput() { return std::exchange(output_, {}); }

 private:
  static BIO_METHOD* CreateTransportMethod();

  std::string_view input_;
  std::string output_;
  const std::unique_ptr<SSL, void (*)(SSL*)> tls_;
};

}  // namespace coldpage::rig
