"""Tokens that a private key signs, with --jwt-public-key and --jwks-url."""

import base64
import json
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import jwt
import pytest
import websocket
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from support.certificates import create_certificate
from support.cluster import Node
from support.deployment import Deployment
from support.hrana import Json, expect_error
from support.http_mock import MockRequest, MockResponse
from support.processes import wait_until
from support.sockets import encode_request, start_request
from support.tokens import ADMIN_TOKEN, sign_token

PRIVATE_KEYS: dict[str, Any] = {"EdDSA": ed25519.Ed25519PrivateKey.generate(),
                                "ES256": ec.generate_private_key(ec.SECP256R1()),
                                "RS256": rsa.generate_private_key(65537, 2048)}
CLAIMS = {"db": "acme", "access": "rw", "exp": int(time.time()) + 86400}


def encode_public_key(private_key: Any) -> bytes:
    return private_key.public_key().public_bytes(serialization.Encoding.PEM,
                                                 serialization.PublicFormat.SubjectPublicKeyInfo)


def make_web_key(algorithm: str, **members: str) -> Json:
    public_key = PRIVATE_KEYS[algorithm].public_key()
    if algorithm != "ES256":
        return json.loads(jwt.get_algorithm_by_name(algorithm).to_jwk(public_key)) | members
    point = public_key.public_bytes(serialization.Encoding.X962,
                                    serialization.PublicFormat.UncompressedPoint)
    x, y = (base64.urlsafe_b64encode(part).decode() for part in (point[1:33], point[33:]))
    return {"kty": "EC", "crv": "P-256", "x": x, "y": y, **members}


def sign_claims(algorithm: str, claims: Json = CLAIMS, **header: str) -> str:
    return jwt.encode(claims, PRIVATE_KEYS[algorithm], algorithm, header)


def start_node(deployment: Deployment, *options: str | Path) -> Node:
    deployment.environment["COLDPAGE_TOKEN"] = ADMIN_TOKEN
    node = deployment.start_node(*options)
    node.create_database("acme")
    return node


def get_error_code(node: Node, token: str) -> str | None:
    return node.send_sql("acme", "SELECT 1", token=token).error_code


def write_key_file(deployment: Deployment, content: bytes) -> Path:
    path = deployment.work_directory / "keys"
    path.write_bytes(content)
    return path


def test_each_algorithm_verifies_only_its_own_tokens(deployment: Deployment) -> None:
    pem = b"".join(map(encode_public_key, PRIVATE_KEYS.values()))
    node = start_node(deployment, "--jwt-public-key",
                      write_key_file(deployment, b"\xef\xbb\xbf" + pem.replace(b"\n", b"\r\n")))
    for algorithm in PRIVATE_KEYS:
        token = sign_claims(algorithm, kid="any")
        assert get_error_code(node, token) is None
        header, _, signature = token.split(".")
        other_payload = sign_claims(algorithm, CLAIMS | {"sub": "other"}).split(".")[1]
        assert get_error_code(node, f"{header}.{other_payload}.{signature}") == "UNAUTHORIZED"
        assert get_error_code(node, token[:-4]) == "UNAUTHORIZED"
        public_text = encode_public_key(PRIVATE_KEYS[algorithm]).decode()
        assert get_error_code(node, sign_token(CLAIMS, public_text)) == "UNAUTHORIZED"
    other_token = jwt.encode(CLAIMS, ed25519.Ed25519PrivateKey.generate(), "EdDSA")
    assert get_error_code(node, other_token) == "UNAUTHORIZED"


def test_token_needs_database_scope(deployment: Deployment) -> None:
    node = start_node(deployment, "--jwt-public-key",
                      write_key_file(deployment, encode_public_key(PRIVATE_KEYS["EdDSA"])))
    for claims in ({}, {"id": "acme"}, {"db": "acme"},
                   {"access": "admin", "sub": "ann", "scope": "read"}):
        token = sign_claims("EdDSA", claims | {"exp": CLAIMS["exp"]})
        assert get_error_code(node, token) == "UNAUTHORIZED"
        assert node.send_request("GET", "/metrics", token=token).status == 401
    assert get_error_code(node, sign_claims("EdDSA", CLAIMS | {"db": "other"})) == "FORBIDDEN"


@pytest.mark.parametrize("form", ["web_key", "key_set", "raw", "pkcs1", "certificate"])
def test_key_file_forms(deployment: Deployment, form: str) -> None:
    token = sign_claims("RS256" if form == "pkcs1" else "EdDSA")
    content = {
        "web_key": json.dumps(make_web_key("EdDSA")).encode(),
        "key_set": json.dumps({"keys": [{"kty": "oct"}, make_web_key("EdDSA")]}).encode(),
        "raw": make_web_key("EdDSA")["x"].encode() + b"\n",
        "pkcs1": PRIVATE_KEYS["RS256"].public_key().public_bytes(
            serialization.Encoding.PEM, serialization.PublicFormat.PKCS1)}.get(form)
    if content is None:
        _, certificate, _, key, *_ = create_certificate(deployment.work_directory, "127.0.0.1")
        content = Path(certificate).read_bytes()
        private_key: Any = serialization.load_pem_private_key(Path(key).read_bytes(), None)
        token = jwt.encode(CLAIMS, private_key, "ES256")
    node = start_node(deployment, "--jwt-public-key", write_key_file(deployment, content))
    assert get_error_code(node, token) is None


def test_wrong_key_source_stops_the_start(deployment: Deployment) -> None:
    def get_start_error(*options: str | Path) -> str:
        result = deployment.try_command("serve", "--listen", "127.0.0.1:0", "--node-id", "a",
                                        "--cache-dir", deployment.work_directory / "a", *options)
        assert result.returncode != 0
        return result.stderr

    assert "COLDPAGE_TOKEN" in get_start_error("--jwks-url", "https://127.0.0.1:1")
    deployment.environment["COLDPAGE_TOKEN"] = ADMIN_TOKEN
    private_pem = PRIVATE_KEYS["ES256"].private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    for content, message in ((private_pem, "private key"), (b"", "no public key"),
                             (encode_public_key(rsa.generate_private_key(65537, 1024)), "2048")):
        assert message in get_start_error("--jwt-public-key", write_key_file(deployment, content))
    assert "No such file" in get_start_error("--jwt-public-key", deployment.work_directory / "none")
    assert "https://" in get_start_error("--jwks-url", "http://127.0.0.2:1/keys")
    for response, message in ((MockResponse(404), "404"), (MockResponse(200, b"<html>"), "JSON")):
        server = deployment.start_mock(lambda _, reply=response: reply)  # type: ignore[misc]
        assert message in get_start_error("--jwks-url", server.url)


class KeyServer:
    def __init__(self, deployment: Deployment, keys: list[Json] | None) -> None:
        """Replies with an error while `keys` is None."""
        self.keys = keys
        self.request_count = 0
        mock = deployment.start_mock(self.answer_request, uses_tls=True)
        self.url = f"{mock.url}/.well-known/jwks.json"
        deployment.environment["SSL_CERT_FILE"] = mock.ca_file

    def answer_request(self, _: MockRequest) -> MockResponse:
        self.request_count += 1
        if self.keys is None:
            return MockResponse(503)
        return MockResponse(200, json.dumps({"keys": self.keys}).encode())


def test_key_set_rotation(deployment: Deployment) -> None:
    server = KeyServer(deployment, [make_web_key("RS256", kid="old"),
                                    make_web_key("EdDSA", kid="cipher", use="enc")])
    node = start_node(deployment, "--jwks-url", server.url)
    old_token = sign_claims("RS256", kid="old")
    assert get_error_code(node, old_token) is None
    assert server.request_count == 1
    server.keys = [make_web_key("ES256", kid="new", alg="ES256"), server.keys[1]]
    node.run_sql("acme", "CREATE TABLE t(a)", token=sign_claims("ES256", kid="new"))
    for token in (old_token, sign_claims("ES256", kid="other"), sign_claims("EdDSA", kid="cipher")):
        assert get_error_code(node, token) == "UNAUTHORIZED"


def test_invalid_tokens_cause_few_requests(deployment: Deployment) -> None:
    server = KeyServer(deployment, [make_web_key("EdDSA", kid="key")])
    node = start_node(deployment, "--jwks-url", server.url)
    server.keys = None
    start_time = time.monotonic()
    for index in range(50):
        assert get_error_code(node, sign_claims("ES256", kid=str(index))) == "UNAUTHORIZED"
    assert 2 <= server.request_count <= 3 + (time.monotonic() - start_time) / 5
    assert get_error_code(node, sign_claims("EdDSA", kid="key")) is None


def test_node_starts_during_key_server_outage(deployment: Deployment) -> None:
    server = KeyServer(deployment, None)
    node = start_node(deployment, "--jwks-url", server.url)
    with expect_error("UNAVAILABLE"):
        node.run_sql("acme", "SELECT 1", token=sign_claims("EdDSA"))
    server.keys = [make_web_key("EdDSA")]
    wait_until(lambda: get_error_code(node, sign_claims("EdDSA")) is None, 30)


def test_websocket_hello_needs_verified_token(deployment: Deployment) -> None:
    server = KeyServer(deployment, [])
    node = start_node(deployment, "--jwks-url", server.url)

    def send_hello() -> str:
        socket = websocket.create_connection(f"ws{node.url[4:]}/db/acme/", subprotocols=["hrana3"],
                                             suppress_origin=True, http_no_proxy=["127.0.0.1"])
        socket.send(json.dumps({"type": "hello", "jwt": sign_claims("EdDSA")}))
        reply_type: str = json.loads(socket.recv())["type"]
        socket.close()
        return reply_type

    server.keys = [make_web_key("EdDSA")]
    assert send_hello() == "hello_error"
    wait_until(lambda: send_hello() == "hello_ok")


def test_issuer_of_shared_key_set(deployment: Deployment) -> None:
    server = KeyServer(deployment, [make_web_key("EdDSA")])
    own_issuer = server.url.removesuffix(".well-known/jwks.json")
    issuers = [None, own_issuer, own_issuer[:-2], "https://idp.test/acme", "https://idp.test/b"]

    def list_accepted_issuers(node: Node) -> list[str | None]:
        return [issuer for issuer in issuers if not get_error_code(
            node, sign_claims("EdDSA", CLAIMS | ({"iss": issuer} if issuer else {})))]

    node = start_node(deployment, "--jwks-url", server.url)
    assert list_accepted_issuers(node) == issuers[:2]
    node = deployment.start_node("--jwks-url", server.url, "--jwt-issuer", "https://idp.test/acme")
    assert list_accepted_issuers(node) == ["https://idp.test/acme"]


def test_key_needs_verify_operation(deployment: Deployment) -> None:
    server = KeyServer(deployment, [make_web_key("EdDSA") | {"key_ops": ["verify"]},
                                    make_web_key("RS256") | {"key_ops": ["encrypt"]}])
    node = start_node(deployment, "--jwks-url", server.url)
    assert get_error_code(node, sign_claims("EdDSA")) is None
    assert get_error_code(node, sign_claims("RS256")) == "UNAUTHORIZED"


@pytest.mark.parametrize("remaining_algorithms", [[], ["RS256"]])
def test_removed_key_ends_its_requests(deployment: Deployment,
                                       remaining_algorithms: list[str]) -> None:
    def write_key_set(algorithms: list[str]) -> Path:
        keys = [make_web_key(algorithm) for algorithm in algorithms]
        return write_key_file(deployment, json.dumps({"keys": keys}).encode())

    node = start_node(deployment, "--jwt-public-key", write_key_set(["EdDSA"]))
    token = sign_claims("EdDSA")
    request = encode_request("GET", "/db/acme/changes?since=now&follow=true", token=token)
    with start_request(node, request) as follower:
        follower.settimeout(8)
        assert follower.recv(4096).startswith(b"HTTP/1.1 200")
        write_key_set(remaining_algorithms)
        assert get_error_code(node, sign_claims("ES256")) == "UNAUTHORIZED"  # It causes a read.
        assert get_error_code(node, token) == "UNAUTHORIZED"
        with suppress(ConnectionResetError):
            assert follower.recv(4096) in (b"", b"0\r\n\r\n")
