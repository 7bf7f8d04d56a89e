#!/usr/bin/env bash
# Builds the container image of `coldpage` as an OCI image layout, tagged with the release number.
# Needs neither a container engine nor root. The same programs and packages give the same digest.
# Usage: build_image.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
umask 022

if (($# != 2)); then
  echo "Usage: $0 BUILD_DIRECTORY OUTPUT_DIRECTORY" >&2
  exit 2
fi
build_directory=$1
output_directory=$2
user_id=65532
creation_time=1970-01-01T00:00:00Z
cache_directory=var/cache/coldpage

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/root

add_program() {
  local prefix=$work_directory/installed
  cmake --install "$build_directory" --prefix "$prefix" --strip >/dev/null
  mkdir -p "$root/usr"
  (cd "$prefix" && cp --parents bin/coldpage lib/coldpage/* share/doc/coldpage/LICENSE* "$root/usr")
}

# Adds the license of a Debian package, and the record that vulnerability scanners read.
add_package_metadata() {
  install -D -m 0644 "/usr/share/doc/$1/copyright" "$root/usr/share/doc/$1/copyright"
  mkdir -p "$root/var/lib/dpkg/status.d"
  dpkg-query --status "$1" >"$root/var/lib/dpkg/status.d/$1"
}

add_shared_libraries() {
  local library_paths path real_paths=() packages package
  library_paths=$(env -u LD_LIBRARY_PATH -u LD_PRELOAD ldd "$root/usr/bin/coldpage" |
    grep -vF "$root" | grep -o '/[^ ]*')
  for path in $library_paths; do
    install -D "$path" "$root$path"
    real_paths+=("$(realpath "$path")")
  done
  # dpkg lists a library under either /lib or /usr/lib, and reports the other path as an error.
  packages=$(dpkg-query --search "${real_paths[@]}" "${real_paths[@]#/usr}" 2>/dev/null || true)
  while IFS=: read -r package _; do add_package_metadata "$package"; done <<<"$packages"
}

# /etc/ssl/certs is not copied, because it includes the build machine's private authorities.
add_certificate_authorities() {
  local directory=$root/etc/ssl/certs
  mkdir -p "$directory" "$root/usr/lib/ssl"
  cp /usr/share/ca-certificates/mozilla/*.crt "$directory"
  openssl rehash "$directory"
  LC_ALL=C bash -c 'cat /usr/share/ca-certificates/mozilla/*.crt' >"$directory/ca-certificates.crt"
  ln -s /etc/ssl/certs "$root/usr/lib/ssl/certs"
  ln -s /etc/ssl/certs/ca-certificates.crt "$root/usr/lib/ssl/cert.pem"
  add_package_metadata ca-certificates
}

# The container runtime mounts /dev, /proc, /sys, /etc/hosts and /etc/resolv.conf.
add_system_files() {
  mkdir -p "$root"/{dev,proc,sys,"$cache_directory"}
  chmod 0700 "$root/$cache_directory"
  mkdir -m 1777 "$root/tmp"
  touch "$root"/etc/{hosts,resolv.conf}
  cp /etc/os-release "$root/etc"
  echo 'hosts: files dns' >"$root/etc/nsswitch.conf"
  echo "coldpage:x:$user_id:$user_id::/nonexistent:/usr/sbin/nologin" >"$root/etc/passwd"
  echo "coldpage:x:$user_id:" >"$root/etc/group"
}

write_layer() {
  local tar=(tar --file "$1" --directory "$root" --sort=name --mtime=@0 --numeric-owner)
  "${tar[@]}" --create --owner=0 --group=0 --exclude="./$cache_directory" .
  "${tar[@]}" --append --owner="$user_id" --group="$user_id" "./$cache_directory"
}

add_program
add_shared_libraries
add_certificate_authorities
add_system_files
write_layer "$work_directory/layer.tar"

version=$("$root/usr/bin/coldpage" --version | awk 'NR == 1 { print $2 }')
image=$output_directory:${version%%+*}
[[ -d $output_directory ]] || umoci init --layout "$output_directory"
umoci new --image "$image"
umoci raw add-layer --image "$image" --history.created "$creation_time" "$work_directory/layer.tar"
# An empty COLDPAGE_STORE is an error. Without it, a missing setting would select the embedded
# store, whose data is deleted with the container.
umoci config --image "$image" --no-history --created "$creation_time" \
  --config.user "$user_id:$user_id" --config.entrypoint /usr/bin/coldpage --config.workingdir / \
  --config.env PATH=/usr/bin --config.env TMPDIR=/tmp --config.env COLDPAGE_STORE= \
  --config.label org.opencontainers.image.title=coldpage \
  --config.label "org.opencontainers.image.version=$version"
umoci gc --layout "$output_directory"
echo "Built oci:$image"
