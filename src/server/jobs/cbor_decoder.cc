#include "server/jobs/cbor_decoder.h"

#include <nlohmann/json.hpp>

namespace coldpage {
namespace {

constexpr int kMaxJobCborDepth = 16;

class JobCborValidator final : public nlohmann::json_sax<nlohmann::json> {
 public:
  explicit JobCborValidator(bool allows_floats) : allows_floats_(allows_floats) {}

  bool null() override { return true; }
  bool boolean(bool) override { return true; }
  bool number_integer(number_integer_t) override { return true; }
  bool number_unsigned(number_unsigned_t) override { return true; }
  bool number_float(number_float_t, const string_t&) override { return allows_floats_; }
  bool string(string_t&) override { return true; }
  bool binary(binary_t&) override { return true; }
  bool key(string_t&) override { return true; }
  bool start_object(size_t) override { return ++depth_ <= kMaxJobCborDepth; }
  bool end_object() override { return --depth_ >= 0; }
  bool start_array(size_t size) override { return start_object(size); }
  bool end_array() override { return end_object(); }
  bool parse_error(size_t, const std::string&, const nlohmann::json::exception&) override {
    return false;
  }

 private:
  const bool allows_floats_;
  int depth_ = 0;
};

}  // namespace

Result<nlohmann::json> DecodeJobCbor(std::string_view bytes, bool allows_floats) {
  JobCborValidator validator(allows_floats);
  if (nlohmann::json::sax_parse(bytes, &validator, nlohmann::json::input_format_t::cbor)) {
    return nlohmann::json::from_cbor(bytes);
  }
  return Status(StatusCode::kUnsupported, "the bytes are not the CBOR of a job");
}

Result<nlohmann::json> DecodeJobRequest(std::string_view bytes) {
  JobCborValidator validator(/*allows_floats=*/true);
  if (nlohmann::json::sax_parse(bytes, &validator, nlohmann::json::input_format_t::msgpack)) {
    return nlohmann::json::from_msgpack(bytes);
  }
  return Status(StatusCode::kUnsupported, "the body is not the MessagePack of a job");
}

}  // namespace coldpage
