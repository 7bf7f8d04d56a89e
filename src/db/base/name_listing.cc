#include "db/base/name_listing.h"

#include <algorithm>

#include "fetch/confirmed_read.h"
#include "format/keys.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kHashDigitCount = 4;  // In GetDatabasePrefix.
constexpr size_t kBitsPerHashDigit = 4;
// The pages of a range are sequential, and each range costs at least one request.
constexpr uint64_t kMaxNamesPerRange = 5000;
constexpr size_t kRangeConcurrency = 128;

uint64_t GetLeadingDigits(uint64_t hash, size_t digit_count) {
  return hash >> (64 - digit_count * kBitsPerHashDigit);
}

uint64_t GetRangeIndex(uint64_t hash, uint64_t range_count) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(hash) * range_count >> 64);
}

IntegrityCheck MakeNameCheck(NameParser parse_name) {
  return [parse_name](std::string_view key) { return parse_name(key).has_value(); };
}

void AppendListedNames(const StoreResponse& page, NameParser parse_name,
                       std::vector<std::string>& names) {
  const auto append_name = [&](const std::string& key) {
    // A page of Azure can start with the last prefix of the previous one.
    std::optional<std::string> name = parse_name(key);
    if (name && (names.empty() || names.back() != *name)) names.push_back(*std::move(name));
  };
  for (const std::string& prefix : page.common_prefixes) append_name(prefix);
  for (const ListedObject& object : page.objects) append_name(object.key);
}

// Hashes are uniform, so the last one of the first page shows which fraction of all names it has.
size_t ChooseDigitCount(const std::vector<std::string>& first_page_names) {
  const uint64_t listed_hash_count =
      GetLeadingDigits(ComputeChecksum(first_page_names.back()), kHashDigitCount) + 1;
  const uint64_t name_count =
      (first_page_names.size() << kHashDigitCount * kBitsPerHashDigit) / listed_hash_count;
  size_t digit_count = 1;
  while (digit_count < kHashDigitCount &&
         name_count >> digit_count * kBitsPerHashDigit > kMaxNamesPerRange) {
    ++digit_count;
  }
  return digit_count;
}

// Returns the prefixes of `digit_count` digits that the hashes of `shard` can have.
std::vector<std::string> ListHashPrefixes(const NameShard& shard, size_t digit_count) {
  if (digit_count == 0) return {""};
  const size_t bit_count = digit_count * kBitsPerHashDigit;
  std::vector<std::string> prefixes;
  for (uint64_t digits = 0; digits >> bit_count == 0; ++digits) {
    const uint64_t first_hash = digits << (64 - bit_count);
    const uint64_t last_hash = first_hash | UINT64_MAX >> bit_count;
    if (!shard.is_hash_range || (GetRangeIndex(first_hash, shard.count) <= shard.index &&
                                 shard.index <= GetRangeIndex(last_hash, shard.count))) {
      prefixes.push_back(fmt::format("{:0{}x}", digits, digit_count));
    }
  }
  return prefixes;
}

}  // namespace

bool NameShard::ContainsDatabase(std::string_view database_name) const {
  const uint64_t hash = ComputeChecksum(database_name);
  return (is_hash_range ? GetRangeIndex(hash, count) : hash % count) == index;
}

Result<std::vector<std::string>> ListNames(FetchScheduler& scheduler, const FetchOptions& options,
                                           std::string_view root,
                                           std::span<const std::string> hash_prefixes,
                                           NameParser parse_name) {
  std::vector<std::vector<std::string>> ranges(hash_prefixes.size());
  RETURN_IF_ERROR(
      RunInParallel(scheduler.GetRuntime(), ranges.size(), kRangeConcurrency, [&](size_t index) {
        return ListConfirmedPages(
            scheduler, {.key = std::string(root) + hash_prefixes[index], .delimiter = "/"}, options,
            MakeNameCheck(parse_name), [&](const StoreResponse& page) {
              AppendListedNames(page, parse_name, ranges[index]);
              return Status();
            });
      }));
  std::vector<std::string> names;
  for (std::vector<std::string>& range : ranges) {
    std::ranges::move(std::exchange(range, {}), std::back_inserter(names));
  }
  return names;
}

Result<NameListing> NameListing::Start(FetchScheduler& scheduler, const FetchOptions& options) {
  NameListing listing(scheduler, options);
  StoreRequest request{.method = StoreMethod::kList, .delimiter = "/"};
  do {
    ASSIGN_OR_RETURN(
        const StoreResponse page,
        ReadConfirmedPage(scheduler, request, options, MakeNameCheck(ParseDatabasePrefix)));
    AppendListedNames(page, ParseDatabasePrefix, listing.first_page_names_);
    request.continuation_token = page.continuation_token;
  } while (listing.IsEmpty() && !request.continuation_token.empty());
  if (!request.continuation_token.empty()) {
    listing.digit_count_ = ChooseDigitCount(listing.first_page_names_);
  }
  return listing;
}

Status NameListing::VisitBatches(const NameShard& shard,
                                 const std::function<Status(NameBatch)>& visit) const {
  const std::vector<std::string> prefixes = ListHashPrefixes(shard, digit_count_);
  for (size_t start = 0; start < prefixes.size(); start += kRangeConcurrency) {
    const size_t end = std::min(start + kRangeConcurrency, prefixes.size());
    NameBatch batch{.hash_prefixes = {prefixes.begin() + start, prefixes.begin() + end}};
    if (FitsInOnePage()) {
      batch.names = first_page_names_;
    } else {
      ASSIGN_OR_RETURN(batch.names, ListNames(*scheduler_, options_, "", batch.hash_prefixes,
                                              ParseDatabasePrefix));
    }
    std::erase_if(batch.names, [&](const auto& name) { return !shard.ContainsDatabase(name); });
    RETURN_IF_ERROR(visit(std::move(batch)));
  }
  return {};
}

}  // namespace coldpage
