#!/usr/bin/env python3
"""Starts, signals and samples the node processes of one machine; see docs/scale.md."""

import argparse
import json
import math
import os
import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from pathlib import Path

from background_process import BackgroundProcess, wait_until

METRICS_TIMEOUT_S = 2
START_TIMEOUT_S = 60


def read_steal_seconds() -> float:
    """Returns the CPU time that the hypervisor has withheld from this machine."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


class NodeProcess(BackgroundProcess):
    """One node, whose directory is named after its port and also holds its cache."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.url = f"http://127.0.0.1:{directory.name}"

    def fetch_path(self, path: str) -> str | None:
        request = urllib.request.Request(
            self.url + path, headers={"Authorization": f"Bearer {os.environ['COLDPAGE_TOKEN']}"})
        try:
            with urllib.request.urlopen(request, timeout=METRICS_TIMEOUT_S) as reply:
                return str(reply.read().decode())
        except OSError:
            return None

    def restart_process(self) -> None:
        self.send_signal(signal.SIGINT)  # Keeps the disk cache.
        self.wait_for_exit(math.inf)
        self.start_process(self.read_arguments())
        wait_until(lambda: self.fetch_path("/health") is not None, START_TIMEOUT_S, self.url)

    def read_sample(self, metric_names: list[str]) -> dict[str, float] | None:
        pid = self.get_pid()
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
        except OSError:
            return None
        sample = {"port": int(self.directory.name), "descriptors": descriptor_count,
                  "cpu_s": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                  "machine_steal_s": read_steal_seconds(),
                  "threads": int(fields[17]),
                  "rss_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE")}
        for line in (self.fetch_path("/metrics") or "").splitlines():
            name, _, value = line.removeprefix("coldpage_").rpartition(" ")
            is_selected = name in metric_names if metric_names else "_bucket{" not in name
            if is_selected and not line.startswith("#"):
                sample[name] = float(value)
        return sample | {"time": round(time.time(), 2)}


def start_node(args: argparse.Namespace, port: int) -> None:
    directory = args.directory / str(port)
    NodeProcess(directory).start_process(
        [args.coldpage, "serve", f"--listen=0.0.0.0:{port}", f"--node-id={args.host}-{port}",
         f"--advertise=http://{args.host}:{port}", f"--cache-dir={directory / 'cache'}",
         *args.node_arg])


def sample_nodes(nodes: list[NodeProcess], args: argparse.Namespace) -> None:
    end_time = time.monotonic() + args.duration_s
    with ThreadPoolExecutor(len(nodes)) as executor:
        while True:
            for sample in executor.map(NodeProcess.read_sample, nodes, repeat(args.metric)):
                if sample:
                    print(json.dumps(sample), flush=True)
            if time.monotonic() + args.interval_s > end_time:
                return
            time.sleep(args.interval_s)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has one subdirectory for each node")
    parser.add_argument("--first-port", type=int, default=8000)
    parser.add_argument("--count", type=int, default=1, help="nodes, on consecutive ports")
    commands = parser.add_subparsers(dest="command", required=True)
    start = commands.add_parser("start", help="start the nodes that are not running")
    start.add_argument("--coldpage", required=True, help="path of the program")
    start.add_argument("--host", required=True, help="at which other machines reach this one")
    start.add_argument("--node-arg", action="append", default=[], help="for `coldpage serve`")
    commands.add_parser("restart", help="restart the nodes, one at a time")
    commands.add_parser("signal", help="send a signal").add_argument(
        "name", choices=["TERM", "KILL", "STOP", "CONT"])
    sample = commands.add_parser("sample", help="print resource use and metrics as JSON lines")
    sample.add_argument("--interval-s", type=float, default=10)
    sample.add_argument("--duration-s", type=float, default=0)
    sample.add_argument("--metric", action="append", default=[], help="default: all")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    ports = range(args.first_port, args.first_port + args.count)
    if args.command == "start":
        for port in ports:
            start_node(args, port)
        return
    nodes = [NodeProcess(args.directory / str(port)) for port in ports]
    if args.command == "sample":
        sample_nodes(nodes, args)
        return
    for node in nodes:
        if args.command == "restart":
            node.restart_process()
        else:
            node.send_signal(signal.Signals["SIG" + args.name])


if __name__ == "__main__":
    main()
