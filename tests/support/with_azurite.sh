#!/usr/bin/env bash
# Usage: with_azurite.sh COMMAND [ARGUMENT...]
#
# Runs COMMAND against a temporary Azurite server, Microsoft's emulator of Azure Blob Storage, on
# loopback. It sets COLDPAGE_TEST_STORE, the connection string with the account's key, and
# COLDPAGE_TEST_SAS_TOKEN. AZURITE names the server program (default: azurite-blob on PATH; npm's
# package is azurite). AZURITE_TLS=1 serves HTTPS with a new self-signed certificate, and also
# accepts bearer tokens.
set -euo pipefail

azurite=${AZURITE:-azurite-blob}
if (($# == 0)) || ! command -v "$azurite" >/dev/null; then
  echo "usage: [AZURITE=PATH] $0 COMMAND [ARGUMENT...]; the program '$azurite' must exist" >&2
  exit 2
fi

work_directory=$(mktemp -d)
server_pid=
trap '[[ -z $server_pid ]] || { kill -KILL "$server_pid"; wait "$server_pid"; } 2>/dev/null || true
  rm -rf "$work_directory"' EXIT
unset "${!AZURE_@}"

scheme=http
tls_arguments=()
if [[ ${AZURITE_TLS:-0} == 1 ]]; then
  scheme=https
  export REQUESTS_CA_BUNDLE=$work_directory/public.pem
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2 \
    -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1 \
    -keyout "$work_directory/private.pem" -out "$REQUESTS_CA_BUNDLE" 2>/dev/null
  tls_arguments=(--cert "$REQUESTS_CA_BUNDLE" --key "$work_directory/private.pem" --oauth basic)
fi

port=$(python3 -c '
import socket
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1])')
account=testaccount
secret=$(openssl rand -hex 16)
key=$(printf %s "$secret" | base64)
endpoint=$scheme://127.0.0.1:$port/$account
export AZURE_STORAGE_CONNECTION_STRING="AccountName=$account;AccountKey=$key;BlobEndpoint=$endpoint"
export COLDPAGE_TEST_STORE=az://coldpage-test/tests

# An account SAS for the containers and objects of the blob service.
expiry=$(date --utc --date=+2days +%F)
signature=$(printf '%s\nrwdlc\nb\nco\n\n%s\n\n\n2022-11-02\n\n' "$account" "$expiry" |
  openssl dgst -sha256 -hmac "$secret" -binary | base64 | sed 's/+/%2B/g; s/=/%3D/g')
export COLDPAGE_TEST_SAS_TOKEN="sv=2022-11-02&ss=b&srt=co&sp=rwdlc&se=$expiry&sig=$signature"

AZURITE_ACCOUNTS=$account:$key "$azurite" --blobHost 127.0.0.1 --blobPort "$port" \
  --disableTelemetry --inMemoryPersistence --silent "${tls_arguments[@]}" \
  >"$work_directory/azurite.log" 2>&1 &
server_pid=$!

deadline=$((SECONDS + 60))
until curl --silent --fail --noproxy '*' ${REQUESTS_CA_BUNDLE:+--cacert "$REQUESTS_CA_BUNDLE"} \
  --request PUT --output /dev/null \
  "$endpoint/coldpage-test?restype=container&$COLDPAGE_TEST_SAS_TOKEN"; do
  if ((SECONDS > deadline)) || ! kill -0 "$server_pid" 2>/dev/null; then
    echo "Azurite did not create the container:" >&2
    cat "$work_directory/azurite.log" >&2
    exit 1
  fi
  sleep 0.1
done

"$@"
