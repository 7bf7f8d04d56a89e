#include "server/api/baton_scanner.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "format/keys.h"
#include "util/bytes.h"

namespace coldpage {
namespace {

// Inside a JSON string, both quotation marks would be escaped.
constexpr std::string_view kBatonKey = R"("baton")";
constexpr size_t kMaxBatonBytes = 512;
constexpr char kSettingsMarker = 't';  // No hexadecimal digit.
constexpr size_t kUnicodeEscapeBytes = 6;
// A body without an opening brace in this many bytes is no request.
constexpr size_t kMaxObjectOffset = kKiB;

bool IsBatonCharacter(unsigned char character) {
  return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-' ||
         character == ':';
}

}  // namespace

void BatonScanner::ScanBytes(std::string_view bytes) {
  scanned_bytes_ += bytes.size();
  is_object_ = is_object_ || bytes.find('{') != std::string_view::npos;
  for (size_t offset = 0; offset < bytes.size() && state_ != State::kFinished; ++offset) {
    if (state_ == State::kKey && matched_key_bytes_ == 0) offset = bytes.find('"', offset);
    if (offset == std::string_view::npos) return;
    // Most quotation marks start no baton key, and most bodies have none.
    if (state_ == State::kKey && matched_key_bytes_ == 0 && escape_.empty() &&
        offset + 1 < bytes.size() && bytes[offset + 1] != kBatonKey[1] &&
        bytes[offset + 1] != '\\') {
      ++quote_count_;
      continue;
    }
    ScanCharacter(bytes[offset]);
  }
}

void BatonScanner::ScanCharacter(char character) {
  if (escape_.empty() && character != '\\') return MatchCharacter(character);
  escape_ += character;
  const bool is_unicode = escape_.size() == 1 || escape_[1] == 'u';
  if (is_unicode && escape_.size() < kUnicodeEscapeBytes) return;
  unsigned char decoded = 0;
  if (is_unicode) std::from_chars(escape_.data() + 2, escape_.data() + escape_.size(), decoded, 16);
  if (IsBatonCharacter(decoded)) escape_.assign(1, static_cast<char>(decoded));
  for (const char part : std::exchange(escape_, {})) {
    if (state_ != State::kFinished) MatchCharacter(part);
  }
}

void BatonScanner::MatchCharacter(char character) {
  const auto end_value = [this] {
    matched_key_bytes_ = 0;
    state_ = is_first_key_ || IsHeldBaton(baton_) ? State::kFinished : State::kKey;
    if (state_ == State::kKey) baton_.clear();
  };
  quote_count_ += character == '"';
  if (state_ == State::kString) {
    if (character == '"' || baton_.size() > kMaxBatonBytes) {
      end_value();
    } else {
      baton_ += character;
    }
  } else if (state_ != State::kKey &&
             std::string_view(" \t\r\n").find(character) != std::string_view::npos) {
    return;
  } else if (state_ == State::kValue) {
    state_ = State::kString;
    if (character != '"') end_value();
  } else if (state_ == State::kColon && character == ':') {
    state_ = State::kValue;
    is_first_key_ = quote_count_ == 2;
  } else {
    if (state_ == State::kColon || character != kBatonKey[matched_key_bytes_]) {
      matched_key_bytes_ = 0;
    }
    if (character == kBatonKey[matched_key_bytes_]) ++matched_key_bytes_;
    state_ = matched_key_bytes_ == kBatonKey.size() ? State::kColon : State::kKey;
  }
}

bool BatonScanner::NeedsMoreBytes() const {
  return state_ != State::kFinished && (is_object_ || scanned_bytes_ < kMaxObjectOffset);
}

std::string_view BatonScanner::GetBaton() const {
  const bool is_valid = IsFinished() && std::ranges::all_of(baton_, IsBatonCharacter);
  return is_valid ? baton_ : std::string_view();
}

std::string BatonScanner::GetHeldBaton() const {
  return state_ == State::kFinished && IsHeldBaton(baton_) ? baton_ : "";
}

bool IsHeldBaton(std::string_view baton) {
  return baton.size() <= kMaxBatonBytes && std::ranges::all_of(baton, IsBatonCharacter) &&
         baton.find('_', baton.rfind(':')) != std::string_view::npos &&
         ValidateDatabaseName(GetBatonNodeId(baton)).ok();
}

std::string AddSettingsMarker(std::string baton) {
  return baton.insert(baton.rfind('_'), 1, kSettingsMarker);
}

bool HasSettingsMarker(std::string_view baton) {
  return baton.find(kSettingsMarker, baton.rfind(':')) != std::string_view::npos;
}

std::string FindHeldBaton(std::string_view body) {
  BatonScanner scanner;
  scanner.ScanBytes(body);
  return scanner.GetHeldBaton();
}

std::string GetBatonNodeId(std::string_view baton) {
  return std::string(baton.substr(0, baton.find(':')));
}

}  // namespace coldpage
