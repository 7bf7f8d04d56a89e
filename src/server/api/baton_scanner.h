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
  // Returns whether the member has been found, with any value.
  bool IsFinished() const { return state_ == State::kFinished; }
  // Returns the baton if it is one of a held stream, or else an empty string.
  std::string GetHeldBaton() const;

 private:
  enum class State { kKey, kColon, kValue, kString, kFinished };

  void ScanCharacter(char character);

  State state_ = State::kKey;
  size_t matched_key_bytes_ = 0;
  size_t scanned_bytes_ = 0;
  bool is_object_ = false;
  std::string baton_;
};

bool IsHeldBaton(std::string_view baton);
// Returns BatonScanner::GetHeldBaton for `body`.
std::string FindHeldBaton(std::string_view body);
// Requires a held stream's baton.
std::string GetBatonNodeId(std::string_view baton);

}  // namespace coldpage
