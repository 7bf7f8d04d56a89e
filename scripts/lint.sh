#!/usr/bin/env bash
# Runs the formatter, linters and type checker. Requires a configured build/ directory.
set -euo pipefail
cd "$(dirname "$0")/.."

git ls-files -z '*.c' '*.cc' '*.h' | xargs -0 clang-format --dry-run --Werror
git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
git ls-files -z '*.py' | xargs -0 /usr/bin/python3 -m flake8
git ls-files -z 'tools/*.py' 'examples/*.py' | xargs -0 /usr/bin/python3 -m mypy

# clang-tidy needs the generated protobuf headers.
cmake --build build
run-clang-tidy -p build -quiet -j "$(nproc)" "^$PWD/(src|tools|tests|examples)/" > build/clang-tidy.log 2>&1 || {
  grep -A3 -E '(error|warning): ' build/clang-tidy.log
  exit 1
}
