#!/usr/bin/env bash
# Runs the cutover test with the given arguments.
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
PYTHONPATH="$repository/tests" exec python3 -u "$repository/tools/cutover_test/run_cutover.py" "$@"
