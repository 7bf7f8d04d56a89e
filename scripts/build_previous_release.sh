#!/usr/bin/env bash
# Builds release 0.3.0 from the git history into build-previous/build, for the
# tests of upgrades and rollbacks. If PREVIOUS_BUILD_DIRECTORY is set, only checks that build.
set -euo pipefail
cd "$(dirname "$0")/.."

release_commit=82de12c

if [[ -z ${PREVIOUS_BUILD_DIRECTORY:-} ]]; then
  # A clone, because the build reads its version from git.
  [[ -d build-previous ]] || git clone --quiet --shared --no-checkout . build-previous
  git -C build-previous checkout --quiet --detach "$release_commit"
  cmake -S build-previous --preset release --log-level=WARNING
  cmake --build build-previous/build --parallel "${JOB_COUNT:-$(nproc)}" \
    --target coldpage coldpage_library
fi
"${PREVIOUS_BUILD_DIRECTORY:-build-previous/build}/bin/coldpage" --version
