#!/usr/bin/env bash
# Usage: run_fuzzers.sh SECONDS JOB_COUNT [TARGET...]
#
# Runs each libFuzzer target (default: all) of the asan preset's build for SECONDS. The corpus, logs
# and failing inputs stay in build-asan/fuzz/. FUZZER_FLAGS adds libFuzzer flags. To repeat a
# failure: build-asan/bin/coldpage-fuzzer --target=TARGET FILE
set -euo pipefail
cd "$(dirname "$0")/../.."

export duration_seconds=$1 fuzzer=build-asan/bin/coldpage-fuzzer
job_count=$2
shift 2
targets=("$@")
((${#targets[@]} > 0)) || mapfile -t targets < <("$fuzzer" --list)

run_target() {
  local prefix=build-asan/fuzz/$1 flags
  read -ra flags <<<"${FUZZER_FLAGS:-}"
  mkdir -p "$prefix"
  # The entropic schedule takes a third of the time in targets with many features.
  if "$fuzzer" --target="$1" --write-seeds="$prefix" -max_total_time="$duration_seconds" \
    -entropic=0 -print_funcs=0 -timeout=60 -rss_limit_mb=4096 -malloc_limit_mb=1024 -artifact_prefix="$prefix-" \
    "${flags[@]}" "$prefix" >"$prefix.log" 2>&1; then
    echo "$1: $(grep DONE "$prefix.log")"
  else
    echo "$1: FAILED"$'\n'"$(grep -vE '^#[0-9]|^INFO|^.libprotobuf' "$prefix.log" | cut -c-300 | head -60)"
    return 1
  fi
}
export -f run_target

# shellcheck disable=SC2016  # The inner shell expands $0.
printf '%s\n' "${targets[@]}" | xargs -n1 -P"$job_count" bash -c 'run_target "$0"'
