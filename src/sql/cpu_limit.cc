#include "sql/cpu_limit.h"

namespace coldpage {
namespace {

decltype(&RunWithSqliteCpuLimit) cpu_limiter = [](Duration, const auto& run) {
  run();
  return Status();
};

}  // namespace

Status RunWithSqliteCpuLimit(Duration max_cpu_time, const std::function<void()>& run) {
  return cpu_limiter(max_cpu_time, run);
}

void SetSqliteCpuLimiter(decltype(&RunWithSqliteCpuLimit) limiter) { cpu_limiter = limiter; }

}  // namespace coldpage
