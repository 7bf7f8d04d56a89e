#include "tools/store/tls_codec.h"

#include <openssl/err.h>

#include <array>

#include "util/status.h"

namespace coldpage::rig {

BIO_METHOD* TlsCodec::CreateTransportMethod() {
  BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsCodec");
  COLDPAGE_CHECK(method != nullptr);
  BIO_meth_set_read(method, [](BIO* transport, char* buffer, int capacity) {
    std::string_view& input = static_cast<TlsCodec*>(BIO_get_data(transport))->input_;
    BIO_clear_retry_flags(transport);
    if (input.empty()) {
      BIO_set_retry_read(transport);
      return -1;
    }
    const size_t size = input.copy(buffer, capacity);
    input.remove_prefix(size);
    return static_cast<int>(size);
  });
  BIO_meth_set_write(method, [](BIO* transport, const char* bytes, int size) {
    static_cast<TlsCodec*>(BIO_get_data(transport))->output_.append(bytes, size);
    return size;
  });
  BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  });
  return method;
}

TlsCodec::TlsCodec(SSL_CTX& context) : tls_(SSL_new(&context), SSL_free) {
  static const BIO_METHOD* const kTransportMethod = CreateTransportMethod();
  BIO* const transport = BIO_new(kTransportMethod);
  COLDPAGE_CHECK(tls_ && transport != nullptr);
  BIO_set_data(transport, this);
  SSL_set_bio(tls_.get(), transport, transport);
  SSL_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_accept_state(tls_.get());
}

bool TlsCodec::Decrypt(std::string_view ciphertext, std::string& plaintext) {
  input_ = ciphertext;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  ERR_clear_error();
  for (;;) {
    const int size = SSL_read(tls_.get(), record.data(), record.size());
    if (size <= 0) return SSL_get_error(tls_.get(), size) == SSL_ERROR_WANT_READ;
    plaintext.append(record.data(), size);
  }
}

bool TlsCodec::Encrypt(std::string_view plaintext) {
  const size_t record_count = plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  output_.reserve(output_.size() + plaintext.size() +
                  record_count * SSL3_RT_MAX_ENCRYPTED_OVERHEAD);
  size_t written_bytes = 0;
  return plaintext.empty() ||
         SSL_write_ex(tls_.get(), plaintext.data(), plaintext.size(), &written_bytes) == 1;
}

}  // namespace coldpage::rig
