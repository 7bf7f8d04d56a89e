#pragma once

#include <CLI/CLI.hpp>

namespace coldpage {

// Adds an option that takes a size such as 2GiB.
inline void AddSizeOption(CLI::App& command, const std::string& name, uint64_t& byte_count,
                          const std::string& description) {
  command.add_option(name, byte_count, description)
      ->transform(CLI::AsSizeValue(true))
      ->transform([](const std::string& text) {
        // Transforms run in reverse order. The conversion to an unsigned type would wrap around.
        if (text.find('-') != std::string::npos) throw CLI::ValidationError("the size is negative");
        return text;
      });
}

}  // namespace coldpage
