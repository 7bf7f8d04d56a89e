#include "format/keys.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kMaxDatabaseNameLength = 128;
constexpr size_t kHashPrefixLength = 5;  // Four digits and a hyphen.

bool IsAlphanumeric(char character) {
  return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'z') ||
         (character >= 'A' && character <= 'Z');
}

bool IsNameCharacter(char character) {
  return IsAlphanumeric(character) || character == '.' || character == '_' || character == '-';
}

}  // namespace

Status ValidateDatabaseName(std::string_view database_name) {
  if (!database_name.empty() && database_name.size() <= kMaxDatabaseNameLength &&
      IsAlphanumeric(database_name.front()) &&
      std::all_of(database_name.begin(), database_name.end(), IsNameCharacter)) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "database name {:?} does not match [A-Za-z0-9][A-Za-z0-9._-]{{0,127}}",
                   database_name.substr(0, 2 * kMaxDatabaseNameLength));
}

std::string GetDatabasePrefix(std::string_view database_name) {
  return fmt::format("{:04x}-{}/", ComputeChecksum(database_name) >> 48, database_name);
}

std::optional<std::string> ParseDatabasePrefix(std::string_view prefix) {
  if (prefix.size() < kHashPrefixLength + 2) return std::nullopt;
  const std::string_view name =
      prefix.substr(kHashPrefixLength, prefix.size() - kHashPrefixLength - 1);
  if (!ValidateDatabaseName(name).ok() || GetDatabasePrefix(name) != prefix) return std::nullopt;
  return std::string(name);
}

std::string GetManifestKey(std::string_view database_name) {
  return GetDatabasePrefix(database_name) + "manifest";
}

std::string GetObjectKey(std::string_view database_name, const ObjectName& object_name) {
  return fmt::format("{}objects/{}-{}-{:016x}", GetDatabasePrefix(database_name),
                     object_name.epoch(), object_name.sequence(), object_name.nonce());
}

std::optional<ObjectName> ParseObjectKey(std::string_view database_name, std::string_view key) {
  const std::string file_name(key.substr(key.rfind('/') + 1));
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  uint64_t nonce = 0;
  if (std::sscanf(file_name.c_str(), "%20" SCNu64 "-%20" SCNu64 "-%16" SCNx64, &epoch, &sequence,
                  &nonce) != 3) {
    return std::nullopt;
  }
  ObjectName object_name;
  object_name.set_epoch(epoch);
  object_name.set_sequence(sequence);
  object_name.set_nonce(nonce);
  if (GetObjectKey(database_name, object_name) != key) return std::nullopt;
  return object_name;
}

std::string GetBootHintKey(std::string_view database_name) {
  return GetDatabasePrefix(database_name) + "boot";
}

std::string GetSectionKey(std::string_view database_name, std::string_view section_name) {
  return fmt::format("{}sections/{}", GetDatabasePrefix(database_name), section_name);
}

}  // namespace coldpage
