#include "server/auth/public_key.h"

#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/param_build.h>
#include <openssl/pem.h>

#include <boost/algorithm/string/trim.hpp>

#include "util/text.h"

namespace coldpage {
namespace {

constexpr int kMinRsaBitCount = 2048;  // RFC 7518, section 3.3.
constexpr size_t kCoordinateBytes = 32;
// A token without a "kid" is compared with every key.
constexpr size_t kMaxKeyCount = 64;

template <typename Object, auto kFreeObject>
using OpenSslPointer =
    std::unique_ptr<Object, std::integral_constant<decltype(kFreeObject), kFreeObject>>;
using BigNumber = OpenSslPointer<BIGNUM, BN_free>;

// Other users of OpenSSL on this thread would report the errors that remain in its queue.
struct ErrorQueueCleaner {
  ~ErrorQueueCleaner() { ERR_clear_error(); }
};

const unsigned char* GetUnsignedData(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

BigNumber ParseBigNumber(std::string_view bytes) {
  return BigNumber(BN_bin2bn(GetUnsignedData(bytes), static_cast<int>(bytes.size()), nullptr));
}

// Takes ownership of `key`, which can be null. Returns nullopt for an unsupported one.
std::optional<PublicKey> AdoptKey(EVP_PKEY* key) {
  PublicKey result{.key = {key, EVP_PKEY_free}};
  if (key == nullptr) return std::nullopt;
  std::array<char, 32> curve{};
  EVP_PKEY_get_group_name(key, curve.data(), curve.size(), nullptr);
  if (EVP_PKEY_is_a(key, "ED25519") == 1) result.algorithm = "EdDSA";
  if (std::string_view(curve.data()) == SN_X9_62_prime256v1) result.algorithm = "ES256";
  if (EVP_PKEY_is_a(key, "RSA") == 1 && EVP_PKEY_get_bits(key) >= kMinRsaBitCount) {
    result.algorithm = "RS256";
  }
  return result.algorithm.empty() ? std::nullopt : std::optional(std::move(result));
}

EVP_PKEY* CreateEd25519Key(std::string_view bytes) {
  return EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, GetUnsignedData(bytes),
                                     bytes.size());
}

EVP_PKEY* CreateKey(const nlohmann::json& web_key) {
  const auto get_bytes = [&](const char* name) {
    return DecodeBase64Url(GetStringMember(web_key, name)).value_or("");
  };
  const std::string type = GetStringMember(web_key, "kty");
  const std::string curve = GetStringMember(web_key, "crv");
  if (type == "OKP" && curve == "Ed25519") return CreateEd25519Key(get_bytes("x"));
  // The builder refers to these values until it has returned the parameters.
  const BigNumber modulus = ParseBigNumber(get_bytes("n"));
  const BigNumber exponent = ParseBigNumber(get_bytes("e"));
  const std::string point = '\x04' + get_bytes("x") + get_bytes("y");
  const OpenSslPointer<OSSL_PARAM_BLD, OSSL_PARAM_BLD_free> builder(OSSL_PARAM_BLD_new());
  if (!builder || !modulus || !exponent) return nullptr;
  if (type == "RSA" && BN_is_odd(exponent.get()) == 1 && BN_is_one(exponent.get()) == 0) {
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
  } else if (type == "EC" && curve == "P-256") {
    OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, "P-256", 0);
    OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(),
                                     point.size());
  } else {
    return nullptr;
  }
  const OpenSslPointer<OSSL_PARAM, OSSL_PARAM_free> parameters(
      OSSL_PARAM_BLD_to_param(builder.get()));
  const OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new_from_name(nullptr, type.c_str(), nullptr));
  EVP_PKEY* key = nullptr;
  if (parameters && context && EVP_PKEY_fromdata_init(context.get()) == 1) {
    EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_PUBLIC_KEY, parameters.get());
  }
  return key;
}

// RFC 9864 gives EdDSA with this curve the name Ed25519 too.
std::string_view NormalizeAlgorithm(std::string_view algorithm) {
  return algorithm == "Ed25519" ? "EdDSA" : algorithm;
}

Status MakePrivateKeyError() {
  return {StatusCode::kInvalidArgument,
          "it has a private key, which nodes must not hold; use only the public key"};
}

Result<std::vector<PublicKey>> ParseWebKeys(const nlohmann::json& web_keys) {
  std::vector<PublicKey> keys;
  for (const nlohmann::json& web_key : web_keys) {
    if (web_key.contains("d")) return MakePrivateKeyError();
    std::optional<PublicKey> key = AdoptKey(CreateKey(web_key));
    if (!key || (web_key.contains("use") && web_key["use"] != "sig") ||
        (web_key.contains("alg") &&
         NormalizeAlgorithm(GetStringMember(web_key, "alg")) != key->algorithm)) {
      continue;
    }
    if (const auto operations = web_key.find("key_ops");
        operations != web_key.end() &&
        std::find(operations->begin(), operations->end(), "verify") == operations->end()) {
      continue;
    }
    if (keys.size() == kMaxKeyCount) {
      return MakeError(StatusCode::kInvalidArgument, "it has over {} keys", kMaxKeyCount);
    }
    key->key_id = GetStringMember(web_key, "kid");
    keys.push_back(*std::move(key));
  }
  return keys;
}

EVP_PKEY* ParseDerKey(std::string_view pem_name, const unsigned char* der, int64_t size) {
  if (pem_name == PEM_STRING_PUBLIC) return d2i_PUBKEY(nullptr, &der, size);
  if (pem_name == PEM_STRING_RSA_PUBLIC) return d2i_PublicKey(EVP_PKEY_RSA, nullptr, &der, size);
  const OpenSslPointer<X509, X509_free> certificate(d2i_X509(nullptr, &der, size));
  return certificate ? X509_get_pubkey(certificate.get()) : nullptr;
}

Result<std::vector<PublicKey>> ParsePemKeys(std::string_view text) {
  if (text.find("PRIVATE KEY-----") != std::string_view::npos) return MakePrivateKeyError();
  const OpenSslPointer<BIO, BIO_free> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  std::vector<PublicKey> keys;
  char* name = nullptr;
  char* header = nullptr;
  unsigned char* der = nullptr;
  int64_t size = 0;
  bool has_certificate = false;
  while (input && PEM_read_bio(input.get(), &name, &header, &der, &size) == 1) {
    const bool is_certificate = std::string_view(name) == PEM_STRING_X509;
    // The later certificates of a chain are those of its authorities.
    EVP_PKEY* const parsed =
        is_certificate && has_certificate ? nullptr : ParseDerKey(name, der, size);
    has_certificate |= is_certificate;
    OPENSSL_free(name);
    OPENSSL_free(header);
    OPENSSL_free(der);
    if (std::optional<PublicKey> key = AdoptKey(parsed)) keys.push_back(*std::move(key));
  }
  return keys;
}

// A token has the two integers of an ECDSA signature side by side, and OpenSSL expects DER.
std::string ConvertToDerSignature(std::string_view signature) {
  const OpenSslPointer<ECDSA_SIG, ECDSA_SIG_free> integers(ECDSA_SIG_new());
  if (!integers || signature.size() != 2 * kCoordinateBytes) return "";
  BigNumber first = ParseBigNumber(signature.substr(0, kCoordinateBytes));
  BigNumber second = ParseBigNumber(signature.substr(kCoordinateBytes));
  if (!first || !second) return "";
  ECDSA_SIG_set0(integers.get(), first.release(), second.release());
  std::string der(std::max(i2d_ECDSA_SIG(integers.get(), nullptr), 0), '\0');
  auto* output = reinterpret_cast<unsigned char*>(der.data());
  if (!der.empty()) i2d_ECDSA_SIG(integers.get(), &output);
  return der;
}

}  // namespace

bool PublicKey::VerifySignature(const SignedToken& token) const {
  if (NormalizeAlgorithm(token.algorithm) != algorithm) return false;
  if (!key_id.empty() && !token.key_id.empty() && key_id != token.key_id) return false;
  const ErrorQueueCleaner cleaner;
  const std::string signature =
      algorithm == "ES256" ? ConvertToDerSignature(token.signature) : token.signature;
  const OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  return context &&
         EVP_DigestVerifyInit(context.get(), nullptr, algorithm == "EdDSA" ? nullptr : EVP_sha256(),
                              nullptr, key.get()) == 1 &&
         EVP_DigestVerify(context.get(), GetUnsignedData(signature), signature.size(),
                          GetUnsignedData(token.message), token.message.size()) == 1;
}

bool IsPublicKeyAlgorithm(std::string_view algorithm) {
  return NormalizeAlgorithm(algorithm) == "EdDSA" || algorithm == "ES256" || algorithm == "RS256";
}

Result<std::vector<PublicKey>> ParseKeySet(std::string_view text) {
  const ErrorQueueCleaner cleaner;
  const auto key_set = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!key_set.contains("keys") || !key_set["keys"].is_array()) {
    return Status(StatusCode::kInvalidArgument, R"(it is not JSON with an array "keys")");
  }
  return ParseWebKeys(key_set["keys"]);
}

Result<std::vector<PublicKey>> ParseKeyFile(std::string_view text, bool allows_empty_set) {
  const ErrorQueueCleaner cleaner;
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  ASSIGN_OR_RETURN(std::vector<PublicKey> keys, json.contains("kty")
                                                    ? ParseWebKeys(nlohmann::json::array({json}))
                                                : json.is_object() ? ParseKeySet(text)
                                                                   : ParsePemKeys(text));
  const std::string bytes = DecodeBase64Url(boost::trim_copy(std::string(text))).value_or("");
  if (auto key = AdoptKey(CreateEd25519Key(bytes))) keys.push_back(*std::move(key));
  if (!keys.empty() || (allows_empty_set && json.contains("keys"))) return keys;
  return MakeError(StatusCode::kInvalidArgument,
                   "it has no public key for Ed25519, P-256, or RSA from {} bits; the formats are "
                   "PEM and JSON Web Key, in UTF-8",
                   kMinRsaBitCount);
}

}  // namespace coldpage
