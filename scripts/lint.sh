#!/usr/bin/env bash
# Runs the formatter, linters and type checker, and reports the findings of all of them. Requires a
# built build/ directory, for the generated protobuf headers.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

exit_status=0

# Usage: check 'COMMAND' PATTERN...   Runs COMMAND on the tracked files that match.
check() {
  local command
  read -ra command <<<"$1"
  git ls-files -z "${@:2}" | xargs -0 "${command[@]}" || exit_status=1
}

# Prints the types that two headers define in one namespace. That violates the one-definition rule,
# and the linker does not report it.
list_duplicate_types() {
  # shellcheck disable=SC2016  # $2 is a field of awk.
  git ls-files -z '*.h' | xargs -0 awk '
    /^namespace .* \{/ { scope = $2 }
    /^(class|struct) [A-Za-z0-9]+ (final )?[:{]/ { print scope "::" $2 }' | sort | uniq -d
}

check 'clang-format --dry-run --Werror' '*.c' '*.cc' '*.h'
check shellcheck '*.sh' .ci/run
check '/usr/bin/python3 -m flake8' '*.py'
check '/usr/bin/python3 -m mypy' 'tools/*.py' 'examples/*.py' 'scripts/*.py'
check 'npx --yes @biomejs/biome@2.6.12 lint --error-on-warnings' '*.js'
/usr/bin/python3 scripts/check_layers.py || exit_status=1
if list_duplicate_types | sed 's/^/defined in two headers: /' | grep .; then exit_status=1; fi

cmake --preset incremental --log-level=WARNING >/dev/null || exit
clang_tidy='clang-tidy --quiet -p build-incremental --extra-arg-before=-isystem../build/generated'

# The examples are not part of the build, so they have no compile commands.
{
  check '-I{} clang-tidy --quiet {} -- -Iinclude' 'examples/*.c' 'examples/*.cc'
  check "--max-args=1 --max-procs=${JOB_COUNT:-$(nproc)} $clang_tidy" '*.c' '*.cc' ':!examples'
} 2> >(grep -v 'warnings\? generated' >&2)
exit "$exit_status"
