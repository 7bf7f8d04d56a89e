#include "server/query/request_identity.h"

#include <algorithm>

#include "db/manifest/retention.h"
#include "server/api/api_error.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr std::string_view kIdempotencyKeyField = "Idempotency-Key";
constexpr size_t kMaxIdempotencyKeyBytes = 255;
// An older request can have outlived the record of its idempotency key.
constexpr Duration kMaxRenewedIdAge = std::chrono::milliseconds(RequestRecords::kIdRetention / 3);
// Numbers with spaces between them: is_resent, the id's time and nonce, and the hashes of a key.
constexpr std::string_view kIdentityField = "Coldpage-Request-Id";
constexpr std::string_view kExpiredIdMessage = "the request's id expired; the oldest safe time is ";

IdempotencyKey MakeIdempotencyKey(uint64_t key_hash, uint64_t body_hash) {
  return {key_hash, static_cast<uint32_t>(body_hash), static_cast<uint32_t>(body_hash >> 32)};
}

Result<std::optional<IdempotencyKey>> ReadIdempotencyKey(const HttpHead& head,
                                                         std::string_view body) {
  const auto field_count = std::ranges::count_if(head.fields, [](const auto& field) {
    return std::ranges::equal(field.first, kIdempotencyKeyField, {}, FoldCase<char>,
                              FoldCase<char>);
  });
  if (field_count == 0) return std::nullopt;
  const std::string_view key = head.FindField(kIdempotencyKeyField);
  if (field_count > 1 || key.empty() || key.size() > kMaxIdempotencyKeyBytes) {
    return MakeError(StatusCode::kInvalidArgument, "{} must occur once, with 1 to {} bytes",
                     kIdempotencyKeyField, kMaxIdempotencyKeyBytes);
  }
  return MakeIdempotencyKey(ComputeChecksum(key), ComputeChecksum(body));
}

Result<std::optional<RequestIdentity>> ParseIdentityField(std::string_view text) {
  if (text.empty()) return std::nullopt;
  std::vector<uint64_t> numbers;
  while (!text.empty()) {
    const std::string_view word = text.substr(0, text.find(' '));
    const std::optional<uint64_t> number = ParseUnsigned(word);
    if (!number) break;
    numbers.push_back(*number);
    text.remove_prefix(std::min(word.size() + 1, text.size()));
  }
  if (!text.empty() || (numbers.size() != 3 && numbers.size() != 5)) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not 3 or 5 numbers", kIdentityField);
  }
  RequestIdentity identity{.id = {numbers[1], numbers[2]}, .is_resent = numbers[0] != 0};
  if (numbers.size() == 5) identity.key = MakeIdempotencyKey(numbers[3], numbers[4]);
  return identity;
}

}  // namespace

Result<std::optional<RequestIdentity>> ReadRequestIdentity(const HttpHead& head,
                                                           std::string_view body, bool is_forwarded,
                                                           FetchScheduler& scheduler) {
  if (is_forwarded) return ParseIdentityField(head.FindField(kIdentityField));
  RequestIdentity identity{
      .id = {ToWholeMilliseconds(scheduler.GetClock().GetTime().time_since_epoch())},
      .creation_time = GetSystemRuntime().GetTime()};
  ASSIGN_OR_RETURN(identity.key, ReadIdempotencyKey(head, body));
  return identity;
}

void AddIdentityField(const RequestIdentity& identity, HttpFields& fields) {
  std::string text =
      fmt::format("{:d} {} {}", identity.is_resent, identity.id.time, identity.id.nonce);
  if (const std::optional<IdempotencyKey>& key = identity.key) {
    text +=
        fmt::format(" {} {}", key->key_hash, uint64_t{key->body_hash_high} << 32 | key->body_hash);
  }
  fields.Add(kIdentityField, text);
}

HttpResponse MakeExpiredIdResponse(uint64_t retry_time) {
  // The time is in the body, because a node that relays a reply drops its fields.
  return MakeErrorResponse(
      MakeError(StatusCode::kUnavailable, "{}{}", kExpiredIdMessage, retry_time));
}

bool RenewRefusedId(const HttpResponse& response, RequestIdentity& identity) {
  if (response.status_code != 503 || identity.is_resent ||
      GetSystemRuntime().GetTime() > identity.creation_time + kMaxRenewedIdAge) {
    return false;
  }
  std::string_view text = response.body;
  const size_t offset = text.find(kExpiredIdMessage);
  if (offset == std::string_view::npos) return false;
  text.remove_prefix(offset + kExpiredIdMessage.size());
  const uint64_t retry_time = ParseUnsigned(text.substr(0, text.find('"'))).value_or(0);
  if (response.body != MakeExpiredIdResponse(retry_time).body) return false;
  identity.id.time = retry_time;
  return true;
}

}  // namespace coldpage
