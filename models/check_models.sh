#!/usr/bin/env bash
# Usage: check_models.sh [MODEL...]   (default: lease lease_delay request commit cleanup replacement archive compaction feed keys)
# Verifies each model exhaustively, also with each of its VARIANT_* macros, then each MUTATE_* macro.
# Exits with 1 if a model has an error, a search is incomplete, or a mutation violates no assertion.
# JOB_COUNT (default: 1) verifiers run concurrently, each in up to 7 GB.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

# Prints the verifier's output for model $1 with macro $2 defined.
run_verifier() {
  mkdir "$1-$2"
  cd "$1-$2"
  cp "$model_directory/$1.pml" .
  spin "-D$2" -a "$1.pml" >&2
  gcc -O2 -w -DSAFETY -DCOLLAPSE -DMEMLIM=7000 -o pan pan.c
  ./pan -E -m1000000 -w26 || true
}

# Prints the result of model $1 with macro $2 defined. Returns 1 unless it is the expected one.
check_macro() {
  local output violation
  output=$(run_verifier "$1" "$2")
  if [[ $2 == MUTATE_* ]]; then
    if violation=$(grep -m1 -oE '^pan:1: assertion violated.*' <<<"$output"); then
      echo "$1 ($2): detected, ${violation#pan:1: }"
      return 0
    fi
    echo "$1 ($2): NOT DETECTED"
  elif grep -q 'errors: 0' <<<"$output" &&
    ! grep -qE 'not completed|depth too small|MEMLIM bound' <<<"$output"; then
    echo "$1 ($2): verified, $(awk '/states, stored/ {print $1}' <<<"$output") states"
    return 0
  else
    echo "$1 ($2): FAILED"$'\n'"$output"
  fi
  return 1
}

export model_directory
export -f run_verifier check_macro
models=("$@")
[[ $# -gt 0 ]] || models=(lease lease_delay request commit cleanup replacement archive compaction feed keys)
# shellcheck disable=SC2016  # The inner shell expands $@.
for model in "${models[@]}"; do
  echo "$model DEFAULT"
  grep -oE '(VARIANT|MUTATE)_[A-Z0-9_]+' "$model_directory/$model.pml" | sort -ru | sed "s/^/$model /"
done | xargs --max-args=2 --max-procs="${JOB_COUNT:-1}" bash -euc 'check_macro "$@"' bash || exit 1
