#!/usr/bin/env bash
# Builds releases 0.3.0 and 0.4.0 from the git history into build-previous/build and
# build-0.4.0/build, for the tests of upgrades and rollbacks. If PREVIOUS_BUILD_DIRECTORY or
# RELEASE_0_4_0_BUILD_DIRECTORY is set, only checks that build.
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: build_release COMMIT SOURCE_DIRECTORY EXISTING_BUILD_DIRECTORY
build_release() {
  if [[ -z $3 ]]; then
    # A clone, because the build reads its version from git.
    [[ -d $2 ]] || git clone --quiet --shared --no-checkout . "$2"
    git -C "$2" checkout --quiet --detach "$1"
    cmake -S "$2" --preset release --log-level=WARNING
    cmake --build "$2/build" --parallel "${JOB_COUNT:-$(nproc)}" --target coldpage coldpage_library
  fi
  "${3:-$2/build}/bin/coldpage" --version
}

build_release 82de12c build-previous "${PREVIOUS_BUILD_DIRECTORY:-}"
build_release beabd032 build-0.4.0 "${RELEASE_0_4_0_BUILD_DIRECTORY:-}"
