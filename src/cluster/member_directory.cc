#include "cluster/member_directory.h"

#include "db/lease/lease_store.h"
#include "format/keys.h"
#include "net/address.h"
#include "util/checksummed_payload.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr const char* kMemberDirectoryKey = "members-3";
// Seeds the checksum, so that an object of another format reads as damaged.
constexpr uint64_t kDirectoryFormatVersion = 1;

Bytes EncodeHolders(const HolderUrls& holders) {
  std::string payload;
  for (const auto& [node_id, url] : holders) {
    AppendLengthPrefixed(payload, node_id);
    AppendLengthPrefixed(payload, url);
  }
  return Bytes(PrependChecksum(payload, kDirectoryFormatVersion));
}

std::optional<HolderUrls> DecodeHolders(std::string_view bytes) {
  ByteReader reader = OpenChecksummedPayload(bytes, kDirectoryFormatVersion);
  HolderUrls holders;
  while (!reader.IsAtEnd()) {
    const std::string_view node_id = reader.ReadLengthPrefixed();
    holders.emplace_hint(holders.end(), node_id, reader.ReadLengthPrefixed());
  }
  return reader.ok() ? std::optional(std::move(holders)) : std::nullopt;
}

}  // namespace

FetchOptions MakeMembershipFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "membership"},
          .timeout = std::chrono::seconds(4)};
}

std::string ReadNodeUrl(FetchScheduler& scheduler, const std::string& node_id) {
  if (!ValidateDatabaseName(node_id).ok()) return {};
  const Result<ObservedLease> lease = ReadLease(scheduler, node_id);
  const LeaseRecord record = lease.ok() ? lease->record.value_or(LeaseRecord()) : LeaseRecord();
  return record.state == LeaseState::kLive && ParseNodeUrl(record.url).ok() ? record.url : "";
}

MemberDirectory::MemberDirectory(FetchScheduler& scheduler)
    : object_(scheduler, kMemberDirectoryKey, MakeMembershipFetchOptions()) {}

Result<bool> MemberDirectory::Read() {
  ASSIGN_OR_RETURN(const StoreResponse response, object_.ReadObject(is_intact_ ? etag_ : ""));
  if (response.is_not_modified) return false;
  etag_ = response.etag;
  std::optional<HolderUrls> holders = DecodeHolders(response.body.view());
  is_intact_ = holders.has_value();
  if (holders) holders_ = *std::move(holders);
  return is_intact_;
}

Status MemberDirectory::Publish(const HolderUrls& holders) {
  if (is_intact_ && holders == holders_) return {};
  return object_.WriteUnlessChanged(etag_, EncodeHolders(holders));
}

}  // namespace coldpage
