#include "sql/cpu_limit.h"

namespace coldpage {
namespace {

decltype(&RunWithSqliteCpuLimit) cpu_limiter = [](Duration, const auto& run) { run(); };

}  // namespace

void RunWithSqliteCpuLimit(Duration max_cpu_time, const std::function<void()>& run) {
  cpu_limiter(max_cpu_time, run);
}

void SetSqliteCpuLimiter(decltype(&RunWithSqliteCpuLimit) limiter) { cpu_limiter = limiter; }

}  // namespace coldpage
