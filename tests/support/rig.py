"""A coldpage-store process, with its control API and direct access to its objects."""

import json
import os
import re
import threading
import urllib.parse
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator, Sequence

from support.hrana import send_request
from support.processes import ServerProcess

STORE_URL = "s3://bucket/prefix"
BACKUP_URL = "s3://backup/prefix"


class Rig(ServerProcess):
    """`environment` has the AWS variables that reach it. An object's path is BUCKET/KEY."""

    def __init__(self, build_directory: Path, directory: Path, *options: str,
                 command_prefix: Sequence[str] = ()) -> None:
        super().__init__([*command_prefix, build_directory / "bin" / "coldpage-store", "--listen",
                          "127.0.0.1:0", "--data", directory / "data", *options],
                         os.environ, directory / "rig.log")
        self.environment = {"AWS_ENDPOINT_URL": self.url, "AWS_REGION": "us-east-1",
                            "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

    def send_request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        response = send_request(method, f"{self.url}/{path}", body)
        if response.status >= 300:
            raise RuntimeError(f"{method} {path}: status {response.status}: {response.body!r}")
        return response.body

    def call_api(self, method: str, path: str, body: object = None) -> Any:
        encoded_body = None if body is None else json.dumps(body).encode()
        return json.loads(self.send_request(method, f"_rig/{path}", encoded_body) or "null")

    def set_profile(self, name: str) -> None:
        self.call_api("POST", "profile", {"name": name})

    def add_fault(self, action: str, **rule: object) -> int:
        return int(self.call_api("POST", "faults", {"action": action, **rule})["id"])

    def clear_faults(self) -> None:
        self.call_api("DELETE", "faults")

    @contextmanager
    def inject_fault(self, action: str, duration_seconds: float = 600,
                     **rule: object) -> Iterator[None]:
        """Applies a rule until the block ends, or `duration_seconds` have elapsed."""
        rule_url = f"{self.url}/_rig/faults/{self.add_fault(action, **rule)}"
        timer = threading.Timer(duration_seconds, send_request, ["DELETE", rule_url])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            send_request("DELETE", rule_url)

    def list_objects(self, path_fragment: str = "", store_url: str = STORE_URL) -> dict[str, int]:
        """Returns the size, by path, of each object whose path contains `path_fragment`."""
        bucket, prefix = store_url.removeprefix("s3://").split("/", 1)
        query = {"list-type": "2", "prefix": f"{prefix}/"}
        sizes = {}
        while True:
            listing = self.send_request("GET", f"{bucket}/?{urllib.parse.urlencode(query)}")
            for key, size in re.findall(r"(?s)<Key>(.*?)</Key>.*?<Size>(\d+)<", listing.decode()):
                sizes[f"{bucket}/{key}"] = int(size)
                query["start-after"] = key
            if b"<IsTruncated>true" not in listing:
                return {path: size for path, size in sizes.items() if path_fragment in path}

    def read_objects(self, path_fragment: str = "", store_url: str = STORE_URL) -> dict[str, bytes]:
        return {path: self.send_request("GET", path)
                for path in self.list_objects(path_fragment, store_url)}

    def delete_objects(self, path_fragment: str, store_url: str = STORE_URL) -> None:
        if not (paths := self.list_objects(path_fragment, store_url)):
            raise LookupError(f"no object matches path_fragment={path_fragment}")
        for path in paths:
            self.send_request("DELETE", path)
