#!/usr/bin/env bash
# Usage: with_minio.sh COMMAND [ARGUMENT...]
#
# Runs COMMAND against a temporary MinIO server on loopback, with COLDPAGE_TEST_STORE and the AWS
# variables set. MINIO names the server program (default: minio on PATH; conda-forge's package is
# minio-server). MINIO_TLS=1 serves HTTPS with a new self-signed certificate.
set -euo pipefail

minio=${MINIO:-minio}
if (($# == 0)) || ! command -v "$minio" >/dev/null; then
  echo "usage: [MINIO=PATH] $0 COMMAND [ARGUMENT...]; the program '$minio' must exist" >&2
  exit 2
fi

work_directory=$(mktemp -d)
server_pid=
trap '[[ -z $server_pid ]] || { kill "$server_pid"; wait "$server_pid"; } 2>/dev/null || true
  rm -rf "$work_directory"' EXIT
# MinIO serves each directory of its data directory as a bucket.
mkdir -p "$work_directory/data/coldpage-test" "$work_directory/certs"

scheme=http
if [[ ${MINIO_TLS:-0} == 1 ]]; then
  scheme=https
  export AWS_CA_BUNDLE=$work_directory/certs/public.crt
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2 \
    -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1 \
    -keyout "$work_directory/certs/private.key" -out "$AWS_CA_BUNDLE" 2>/dev/null
fi

port=$(python3 -c '
import socket
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1])')
export AWS_ENDPOINT_URL=$scheme://127.0.0.1:$port
export AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=testkey AWS_SECRET_ACCESS_KEY=testsecret
export COLDPAGE_TEST_STORE=s3://coldpage-test/tests
unset AWS_ENDPOINT_URL_S3 AWS_SESSION_TOKEN AWS_PROFILE

MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off \
  MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off "$minio" server --address "127.0.0.1:$port" \
  --certs-dir "$work_directory/certs" --quiet "$work_directory/data" \
  >"$work_directory/minio.log" 2>&1 &
server_pid=$!

deadline=$((SECONDS + 60))
until curl --silent --fail --noproxy '*' ${AWS_CA_BUNDLE:+--cacert "$AWS_CA_BUNDLE"} \
  --output /dev/null "$AWS_ENDPOINT_URL/minio/health/cluster"; do
  if ((SECONDS > deadline)) || ! kill -0 "$server_pid" 2>/dev/null; then
    echo "MinIO did not become ready:" >&2
    cat "$work_directory/minio.log" >&2
    exit 1
  fi
  sleep 0.1
done

"$@"
