"""A Vault in development mode and moto's KMS, on loopback. Both programs must be on PATH."""

import json
import os
import re
import shutil
import socket
import subprocess
import urllib.parse
from pathlib import Path
from typing import Sequence

import pytest

from support.hrana import HttpResponse, Json, send_request
from support.processes import wait_until

VAULT_TOKEN = "test-root-token"
KMS_REGION = "eu-west-1"


class KeyServer:
    """`master_key` names a key of the server, and `variables` reach it."""

    master_key = ""
    variables: dict[str, str] = {}

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"

    def start_process(self, arguments: Sequence[str], environment: dict[str, str]) -> None:
        if shutil.which(arguments[0]) is None:
            pytest.skip(f"needs {arguments[0]}, from conda-forge")
        self.log_path = self.directory / f"{arguments[0]}.log"
        with self.log_path.open("wb") as log_file:
            self.process = subprocess.Popen(
                arguments, stdout=log_file, stderr=log_file,
                env={"PATH": os.environ["PATH"], "HOME": str(self.directory), **environment})

    def close(self) -> None:
        self.process.kill()
        self.process.wait()


class VaultServer(KeyServer):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        # Without these variables, Vault's libraries contact cloud metadata services.
        self.start_process(
            ["vault", "server", "-dev", "-dev-no-store-token", f"-dev-root-token-id={VAULT_TOKEN}",
             f"-dev-listen-address=127.0.0.1:{self.port}"],
            {"SNOWFLAKE_DISABLE_PLATFORM_DETECTION": "true", "CHECKPOINT_DISABLE": "1",
             "DBUS_SESSION_BUS_ADDRESS": "/dev/null"})
        wait_until(lambda: "Root Token" in self.log_path.read_text())
        self.send_json("sys/mounts/transit", {"type": "transit"})
        self.send_json("transit/keys/tenants", {"exportable": True, "allow_plaintext_backup": True})
        self.master_key = "vault://tenants"
        self.variables = {"VAULT_ADDR": self.url, "VAULT_TOKEN": VAULT_TOKEN}

    def send_json(self, path: str, body: Json) -> None:
        response = send_request("POST", f"{self.url}/v1/{path}", json.dumps(body).encode(),
                                headers={"X-Vault-Token": VAULT_TOKEN})
        assert response.status in (200, 204), response.body

    def export_key(self) -> str:
        response = send_request("GET", f"{self.url}/v1/transit/backup/tenants",
                                headers={"X-Vault-Token": VAULT_TOKEN})
        return str(response.parse_json()["data"]["backup"])

    def restore_key(self, exported_key: str) -> None:
        self.send_json("transit/restore/tenants", {"backup": exported_key, "force": True})

    def rotate_key(self) -> None:
        self.send_json("transit/keys/tenants/rotate", {})

    def trim_key(self, min_version: int) -> None:
        self.send_json("transit/keys/tenants/config", {"min_decryption_version": min_version,
                                                       "min_encryption_version": min_version})
        self.send_json("transit/keys/tenants/trim", {"min_available_version": min_version})


class KmsServer(KeyServer):
    """It checks the signature of every request after the four that set it up."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.start_process(["moto_server", "-H", "127.0.0.1", "-p", str(self.port)],
                           {"INITIAL_NO_AUTH_ACTION_COUNT": "4"})
        wait_until(lambda: "Running on" in self.log_path.read_text())
        key = self.send_unsigned("kms", b"{}", {"X-Amz-Target": "TrentService.CreateKey",
                                                "Content-Type": "application/x-amz-json-1.1"})
        self.call_iam(Action="CreateUser")
        self.call_iam(Action="PutUserPolicy", PolicyName="keys", PolicyDocument=json.dumps({
            "Version": "2012-10-17", "Statement": [
                {"Effect": "Allow", "Action": ["kms:Encrypt", "kms:Decrypt"], "Resource": "*"}]}))
        fields = dict(re.findall(r"<(\w+)>([^<]+)</", self.call_iam(Action="CreateAccessKey")))
        self.master_key = f"aws-kms://{key.parse_json()['KeyMetadata']['Arn']}"
        self.variables = {"AWS_ENDPOINT_URL_KMS": self.url,
                          "AWS_ACCESS_KEY_ID": fields["AccessKeyId"],
                          "AWS_SECRET_ACCESS_KEY": fields["SecretAccessKey"]}

    def send_unsigned(self, service: str, body: bytes, headers: dict[str, str]) -> HttpResponse:
        # The server selects the service by this header.
        scope = f"Credential=setup/20270101/{KMS_REGION}/{service}/aws4_request"
        response = send_request("POST", f"{self.url}/", body, headers={
            "Authorization": f"AWS4-HMAC-SHA256 {scope}, SignedHeaders=host, Signature=0",
            **headers})
        assert response.status == 200, response.body
        return response

    def call_iam(self, **parameters: str) -> str:
        body = urllib.parse.urlencode({"UserName": "node", "Version": "2010-05-08", **parameters})
        return self.send_unsigned("iam", body.encode(), {
            "Content-Type": "application/x-www-form-urlencoded"}).body.decode()
