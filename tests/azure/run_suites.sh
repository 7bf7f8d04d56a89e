#!/usr/bin/env bash
# Usage: run_suites.sh JOB_COUNT [TEST_FILE...]
#
# Runs the Python test files (default: those of tests/cluster and tests/cli) on Azurite. Each file
# has its own server, because Azurite has one thread and slows down with each blob that it holds.
set -euo pipefail
cd "$(dirname "$0")/../.."

job_count=$1
shift
(($# > 0)) || set -- tests/cluster/test_*.py tests/cli/test_*.py

run_file() {
  local output status=0
  output=$(tests/support/with_azurite.sh "${PYTHON:-/usr/bin/python3}" -m pytest \
    -p no:cacheprovider -m 'not slow and not load' --tb=short "$1" 2>&1) || status=$?
  # Status 5 means that the marker expression has deselected every test.
  if ((status == 0 || status == 5)); then
    echo "$1: ${output##*$'\n'}"
  else
    echo "$1: FAILED"$'\n'"$output"
    return 1
  fi
}
export -f run_file

# shellcheck disable=SC2016  # The inner shell expands $0.
printf '%s\n' "$@" | xargs -n1 -P"$job_count" bash -c 'run_file "$0"'
