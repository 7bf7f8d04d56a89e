"""Recording clients that send transactions and scripts over Hrana's WebSocket protocol."""

import contextlib
import itertools
import json
import random
import threading
import time
from dataclasses import dataclass
from typing import Sequence

import websocket  # type: ignore[import]

from fault_test.node_client import REQUEST_TIMEOUT_SECONDS, TOKEN, LoadBalancer
from fault_test.record import Operation, Recorder, RequestError
from fault_test.schema import Tenants
from fault_test.script_client import ScriptClient
from fault_test.script_workload import choose_kinds, make_script, run_script
from fault_test.workload import HOT_WEIGHTS, MIXED_WEIGHTS, Runnable, Worker
from support.hrana import Json

# Each of these close codes promises that the requests without a reply did not run.
NOT_RUN_CLOSE_CODES = (1001, 1008, 1013)
PAUSE_SECONDS = 0.05


class WebSocketClient(ScriptClient):
    """Keeps one socket to one node until it fails. `baton` is the id of the open stream."""

    def __init__(self, balancer: LoadBalancer) -> None:
        super().__init__(balancer)
        self.socket: websocket.WebSocket | None = None
        self.url = ""
        self.ids = itertools.count(1)

    def choose_url(self) -> str:
        if self.socket is None:
            self.url = super().choose_url()
        return self.url

    def open_socket(self, url: str, tenant: str) -> websocket.WebSocket:
        try:
            socket = websocket.create_connection(
                f"ws{url.removeprefix('http')}/db/{tenant}/", REQUEST_TIMEOUT_SECONDS,
                subprotocols=["hrana3"], suppress_origin=True, http_no_proxy=["*"])
            socket.send(json.dumps({"type": "hello", "jwt": TOKEN}))
            return socket
        except (OSError, websocket.WebSocketException) as error:
            raise RequestError("CONNECTION_REFUSED", repr(error)) from error

    def exchange_messages(self, socket: websocket.WebSocket, requests: list[Json]) -> list[Json]:
        """Sends all of `requests` before it reads their replies, as libSQL's clients do."""
        request_ids = [next(self.ids) for _ in requests]
        replies: dict[int, Json] = {}
        try:
            with contextlib.suppress(ConnectionError):  # A close frame can still be readable.
                for request_id, request in zip(request_ids, requests):
                    socket.send(json.dumps({"type": "request", "request_id": request_id,
                                            "request": request}))
            while len(replies) < len(requests):
                frame = socket.recv_frame()
                if frame.opcode == websocket.ABNF.OPCODE_CLOSE:
                    code = int.from_bytes(frame.data[:2], "big")
                    raise RequestError(f"CLOSE_{code}", repr(frame.data[2:]),
                                       code not in NOT_RUN_CLOSE_CODES)
                if frame.opcode == websocket.ABNF.OPCODE_PING:
                    socket.pong(frame.data)
                elif (message := json.loads(frame.data))["type"] != "hello_ok":
                    replies[message["request_id"]] = message
        except (OSError, websocket.WebSocketException, RequestError) as error:
            socket.shutdown()
            self.socket = self.baton = None
            if any(request_id not in replies and not request["type"].endswith("_stream")
                   for request_id, request in zip(request_ids, requests)):
                raise (error if isinstance(error, RequestError)
                       else RequestError("NO_REPLY", repr(error), is_unknown=True))
        return [replies.get(request_id, {}) for request_id in request_ids]

    def send_to_stream(self, url: str, tenant: str, requests: list[Json]) -> Json:
        """Returns the result of the first of `requests`, as a pipeline does."""
        self.socket = self.socket or self.open_socket(url, tenant)
        open_requests = [] if self.baton else [{"type": "open_stream"}]
        stream_id = int(self.baton or next(self.ids))
        self.baton = str(stream_id)
        if requests[-1]["type"] == "close":
            requests, self.baton = [*requests[:-1], {"type": "close_stream"}], None
        reply = self.exchange_messages(self.socket, [
            {**request, "stream_id": stream_id} for request in [*open_requests, *requests]
        ])[len(open_requests)]
        return {**reply, "type": "error" if "error" in reply else "ok"}

    def send_pipeline(self, operation: Operation, requests: list[Json], names: list[str]) -> Json:
        url = self.choose_url()
        operation.requests.append((url, time.time(), ["websocket", *names]))
        return self.send_to_stream(url, operation.tenant, requests)

    def send_requests(self, url: str, tenant: str, requests: list[Json]) -> list[Json]:
        [request] = requests
        return [self.send_to_stream(url, tenant, [request, {"type": "close"}])]


@dataclass
class WebSocketScriptWorker:
    balancer: LoadBalancer
    tenant: str

    def run_until(self, recorder: Recorder, stop_event: threading.Event) -> None:
        client = WebSocketClient(self.balancer)
        while not stop_event.wait(random.uniform(0, 8 * PAUSE_SECONDS)):
            form = random.choice(["batch", "sequence"])
            run_script(recorder, client, form, make_script(self.tenant, form, choose_kinds()))


def make_websocket_workers(urls: Sequence[str], tenants: Tenants) -> list[Runnable]:
    """A socket belongs to one tenant, so each worker has one."""
    balancer = LoadBalancer(urls)
    names = [*tenants.get_hot(), *tenants.get_plain()[-6:], tenants.get_shared()[0],
             tenants.get_replaced()[0], tenants.get_undeleted()[0]]
    return [*(Worker(lambda: WebSocketClient(balancer), [name],
                     HOT_WEIGHTS if name in tenants.get_hot() else MIXED_WEIGHTS, PAUSE_SECONDS)
              for name in names),
            *(WebSocketScriptWorker(balancer, name) for name in names)]
