"""Credentials for nodes, and database tokens."""

import base64
import hashlib
import hmac
import json
import subprocess
import time

from support.cluster import Cluster
from support.hrana import Json

ADMIN_TOKEN = "admin-credential"
JWT_KEY = "k" * 32
TOKEN_ENVIRONMENT = {"COLDPAGE_TOKEN": ADMIN_TOKEN, "COLDPAGE_JWT_KEY": JWT_KEY}


def sign_token(claims: Json, key: str = JWT_KEY, algorithm: str = "HS256",
               **header_fields: object) -> str:
    def encode(data: bytes) -> str:
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    header = {"alg": algorithm, "typ": "JWT", **header_fields}
    message = ".".join(encode(json.dumps(part).encode()) for part in (header, claims))
    signature = hmac.digest(key.encode(), message.encode(), hashlib.sha256)
    return f"{message}.{'' if algorithm == 'none' else encode(signature)}"


def sign_database_token(database_name: str, access: str = "rw", **claims: float) -> str:
    return sign_token({"db": database_name, "access": access, "iat": time.time(),
                       "exp": time.time() + 3600, **claims})


def create_token(cluster: Cluster, *arguments: str) -> str:
    return subprocess.check_output([cluster.executable, "token", *arguments], text=True,
                                   env=cluster.environment).strip()
