#!/usr/bin/env bash
# Runs the fault test with the given arguments. Debian's Python can load SQLite extensions.
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
PYTHONPATH="$repository/tools:$repository/tests" exec /usr/bin/python3 -u -m fault_test "$@"
