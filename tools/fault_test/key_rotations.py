"""Rotates the tenants' keys during the faults, and checks that no plaintext is stored."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Sequence

from fault_test.audit import COMMAND_CONCURRENCY
from fault_test.local_clients import CliClient
from fault_test.observations import Violation
from fault_test.record import RequestError
from fault_test.storage import list_objects
from fault_test.testbed import BUCKET
from support.hrana import send_request

PAUSE_SECONDS = 0.2
THREAD_COUNT = 2
ENCRYPTED_HEADER = b"CPMF" + (1001).to_bytes(4, "little")


class KeyRotator:
    """Runs `coldpage key rotate` for one tenant after another, until it is closed."""

    def __init__(self, cli: CliClient, names: Sequence[str]) -> None:
        self.cli = cli
        self.names = names
        self.rotated_names: list[str] = []
        self.violations: list[Violation] = []
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=self.rotate_keys, args=[names[index::THREAD_COUNT]])
                        for index in range(THREAD_COUNT)]
        for thread in self.threads:
            thread.start()

    def close(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def rotate_keys(self, names: Sequence[str]) -> None:
        for name in itertools.cycle(names):
            if self.stop_event.wait(PAUSE_SECONDS):
                return
            try:
                self.cli.run_command("key", "rotate", name)
                self.rotated_names.append(name)
            except RequestError as error:
                if error.code in ("CORRUPT", "CRASH", "INTERNAL", "UNSUPPORTED"):
                    self.violations.append(Violation("encryption", name, str(error)))

    def check_tenants(self, rig_url: str) -> list[Violation]:
        """Requires that the faults have ended."""
        self.close()
        print(f"{len(self.rotated_names)} key rotations during the faults")
        if not self.rotated_names:
            self.violations.append(Violation("coverage", "", "no key rotation has succeeded"))
        self.cli.run_command("key", "rotate", "--all")

        def is_plain(key: str) -> bool:
            response = send_request("GET", f"{rig_url}/{BUCKET}/{key}")
            return response.status != 404 and not response.body.startswith(ENCRYPTED_HEADER)

        keys = [key for name, key, _ in list_objects(rig_url) if name in self.names]
        with ThreadPoolExecutor(COMMAND_CONCURRENCY) as executor:
            plain_keys = itertools.compress(keys, list(executor.map(is_plain, keys)))
        return self.violations + [Violation("encryption", "", f"{key} is not encrypted")
                                  for key in plain_keys]
