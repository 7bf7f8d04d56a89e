// The libFuzzer program of all targets. Its options start with "--", which libFuzzer ignores:
//   --list                    prints the names of the targets
//   --target=NAME             selects the target
//   --write-seeds=DIRECTORY   writes the target's seed corpus before fuzzing starts

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <span>

#include "tests/fuzz/fuzz_target.h"
#include "util/linked_sqlite.h"
#include "util/log.h"

namespace {

coldpage::fuzz::FuzzTarget selected_target;

std::optional<std::string> FindOption(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) return std::string(argument.substr(prefix.size()));
  }
  return std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** argument_values) {
  coldpage::InitializeLinkedSqlite();
  coldpage::GetLogger().set_level(spdlog::level::off);
  const std::span<char*> arguments(*argument_values, *argument_count);
  const bool should_list = FindOption(arguments, "--list").has_value();
  for (const coldpage::fuzz::FuzzTarget& target : coldpage::fuzz::ListFuzzTargets()) {
    if (should_list) fmt::print("{}\n", target.name);
    if (target.name == FindOption(arguments, "--target=")) selected_target = target;
  }
  if (should_list) std::exit(0);
  if (!selected_target.run) {
    fmt::print(stderr, "--target=NAME must name one of the targets that --list prints\n");
    std::exit(2);
  }
  const coldpage::fuzz::Inputs seeds = selected_target.create_seeds();
  if (const auto directory = FindOption(arguments, "--write-seeds=")) {
    for (size_t index = 0; index < seeds.size(); ++index) {
      std::ofstream(fmt::format("{}/seed-{}", *directory, index), std::ios::binary) << seeds[index];
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.run({reinterpret_cast<const char*>(data), size});
  return 0;
}
