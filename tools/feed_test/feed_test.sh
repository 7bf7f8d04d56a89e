#!/usr/bin/env bash
# Runs the feed test with the given arguments.
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
PYTHONPATH="$repository/tools:$repository/tests" exec /usr/bin/python3 -u -m feed_test "$@"
