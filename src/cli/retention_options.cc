#include "cli/retention_options.h"

#include "cli/duration_option.h"

namespace coldpage {

void AddRetentionOptions(CLI::App& command, RetentionOptions& options) {
  AddDurationOption(command, "--restore-window", options.restore_window,
                    "How long a replaced version can be restored. Default: 7d, or the longer "
                    "window that was last applied to the database");
  command.get_option("--restore-window")->each([&options](const std::string&) {
    options.can_shorten_restore_window = true;
  });
  AddDurationOption(command, "--reader-grace-period", options.reader_grace_period,
                    "How long a transaction can read a replaced version. Default: 10m");
}

}  // namespace coldpage
