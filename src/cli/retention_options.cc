#include "cli/retention_options.h"

#include "cli/duration_option.h"

namespace coldpage {

void AddRetentionOptions(CLI::App& command, RetentionOptions& options) {
  AddDurationOption(command, "--restore-window", options.restore_window,
                    "How long a replaced version can be restored. Default: 7d");
  AddDurationOption(command, "--reader-grace-period", options.reader_grace_period,
                    "How long a transaction can read a replaced version. Default: 10m");
}

}  // namespace coldpage
