#pragma once

#include <gtest/gtest.h>

#include "util/status.h"

namespace coldpage {

// `result` is a Status or a Result.
template <typename T>
testing::AssertionResult HasStatusCode(const T& result, StatusCode expected_code) {
  const Status& status = GetStatus(result);
  if (status.code() == expected_code) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << "expected " << GetStatusCodeName(expected_code) << ", got " << status.ToString();
}

// Returns the value of `result`, or fails the test with an exception.
template <typename T>
T GetValueOrThrow(Result<T> result) {
  if (!result.ok()) throw std::runtime_error(result.status().ToString());
  return *std::move(result);
}

}  // namespace coldpage

#define ASSERT_OK(...) \
  ASSERT_TRUE(::coldpage::HasStatusCode((__VA_ARGS__), ::coldpage::StatusCode::kOk))
#define EXPECT_OK(...) \
  EXPECT_TRUE(::coldpage::HasStatusCode((__VA_ARGS__), ::coldpage::StatusCode::kOk))
#define EXPECT_STATUS(expression, code) \
  EXPECT_TRUE(::coldpage::HasStatusCode((expression), ::coldpage::StatusCode::code))
