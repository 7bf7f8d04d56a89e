#pragma once

#include <cmath>
#include <initializer_list>
#include <random>

#include "util/runtime.h"

namespace coldpage::simulator {

// The standard distributions differ between libraries, so a seed would not name one schedule.
class Random {
 public:
  explicit Random(uint64_t seed) : generator_(seed) {}

  uint64_t DrawBits() { return generator_(); }
  size_t DrawIndex(size_t count) { return DrawBits() % count; }
  // Both bounds are included.
  size_t DrawInteger(size_t min, size_t max) { return min + DrawIndex(max - min + 1); }
  double DrawFraction() { return std::ldexp(static_cast<double>(DrawBits() >> 11), -53); }
  bool DrawChance(double probability) { return probability > 0 && DrawFraction() < probability; }

  Duration DrawUniform(Duration max) { return Duration(DrawIndex(max.count() + 1)); }
  Duration DrawLogUniform(Duration min, Duration max) {
    const double ratio = static_cast<double>(max.count()) / static_cast<double>(min.count());
    return std::chrono::duration_cast<Duration>(min * std::pow(ratio, DrawFraction()));
  }

  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return values.begin()[DrawIndex(values.size())];
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace coldpage::simulator
