#pragma once

#include <string>
#include <string_view>

namespace coldpage {

// Finds the member "baton" of a request's body, which it receives in pieces of any size. The body
// can be malformed or incomplete. The memory use is constant. Not thread-safe.
class BatonScanner {
 public:
  void ScanBytes(std::string_view bytes);
  // Returns whether the rest of the body can contain the baton.
  bool NeedsMoreBytes() const;
  // Returns whether the member has been found. Unless it is the body's first, it can belong to a
  // nested object, so only the baton of a held stream counts there.
  bool IsFinished() const { return state_ == State::kFinished; }
  // Returns the baton of any kind, or an empty string.
  std::string_view GetBaton() const;
  // Returns the baton if it is one of a held stream, or else an empty string.
  std::string GetHeldBaton() const;

 private:
  enum class State { kKey, kColon, kValue, kString, kFinished };

  // Decodes an escape inside a possible key or baton, and passes the result to MatchCharacter.
  void ScanCharacter(char character);
  void MatchCharacter(char character);

  State state_ = State::kKey;
  size_t matched_key_bytes_ = 0;
  size_t scanned_bytes_ = 0;
  size_t quote_count_ = 0;
  bool is_object_ = false;
  bool is_first_key_ = false;
  std::string escape_;  // Incomplete.
  std::string baton_;
};

bool IsHeldBaton(std::string_view baton);
// Makes a held stream's baton state that the stream has settings or temporary objects.
std::string AddSettingsMarker(std::string baton);
bool HasSettingsMarker(std::string_view baton);
// Returns BatonScanner::GetHeldBaton for `body`.
std::string FindHeldBaton(std::string_view body);
// Requires a held stream's baton.
std::string GetBatonNodeId(std::string_view baton);

}  // namespace coldpage
