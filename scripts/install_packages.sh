#!/usr/bin/env bash
# Installs the Debian packages of the named lists in scripts/packages/ that are missing.
# Usage: install_packages.sh build [test] [ci]
set -euo pipefail

missing_packages=()
for list_name in "$@"; do
  while read -r package; do
    if [[ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null)" != installed ]]; then
      missing_packages+=("$package")
    fi
  done < "$(dirname "$0")/packages/$list_name.txt"
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes --no-install-recommends)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install "${missing_packages[@]}"
