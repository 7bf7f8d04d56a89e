#!/usr/bin/env bash
# Usage: check_models.sh [MODEL...]   (default: commit request lease cleanup archive)
# Verifies each model exhaustively, also with each of its VARIANT_* macros, then each MUTATE_* macro.
# Exits with 1 if a model has an error, a search is incomplete, or a mutation violates no assertion.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

# Prints the verifier's output for model $1 with macro $2 defined.
run_verifier() {
  cp "$model_directory/$1.pml" .
  spin "-D$2" -a "$1.pml" >&2
  gcc -O2 -w -DSAFETY -DCOLLAPSE -DMEMLIM=7000 -o pan pan.c
  ./pan -E -m1000000 -w26 || true
}

# Prints the macros of model $1 that have the prefix $2.
list_macros() {
  grep -oE "$2_[A-Z0-9_]+" "$model_directory/$1.pml" | sort -u
}

exit_status=0
models=("$@")
[[ $# -gt 0 ]] || models=(commit request lease cleanup archive)
for model in "${models[@]}"; do
  mapfile -t variants < <(list_macros "$model" VARIANT)
  for variant in DEFAULT "${variants[@]}"; do
    output=$(run_verifier "$model" "$variant")
    if grep -q 'errors: 0' <<<"$output" &&
       ! grep -qE 'not completed|depth too small|MEMLIM bound' <<<"$output"; then
      echo "$model ($variant): verified, $(awk '/states, stored/ {print $1}' <<<"$output") states"
    else
      echo "$model ($variant): FAILED"$'\n'"$output"
      exit_status=1
    fi
  done
  mapfile -t mutations < <(list_macros "$model" MUTATE)
  for mutation in "${mutations[@]}"; do
    output=$(run_verifier "$model" "$mutation")
    if grep -m1 -oE '^pan:1: assertion violated.*' <<<"$output" >violation.txt; then
      echo "  $mutation: detected, $(cut -c8- violation.txt)"
    else
      echo "  $mutation: NOT DETECTED"
      exit_status=1
    fi
  done
done
exit "$exit_status"
