#!/usr/bin/env bash
# Installs the JavaScript clients that the tests and examples use, and Node.js if it is missing.
set -euo pipefail
cd "$(dirname "$0")/.."

command -v npm > /dev/null || scripts/install_packages.sh nodejs
for directory in tests/clients examples/javascript; do
  if [[ "$directory/package.json" -nt "$directory/node_modules/.package-lock.json" ]]; then
    (cd "$directory" && npm install --no-package-lock --no-audit --no-fund)
    touch "$directory/node_modules/.package-lock.json"
  fi
done
