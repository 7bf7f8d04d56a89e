"""A machine with nodes, and the gateway that applies the store's delay and bandwidth to them."""

import contextlib
import os
import shutil
import signal
import threading
from pathlib import Path

from background_process import BackgroundProcess, wait_until
from fleet_config import format_node_id
from fleet_machine import START_TIMEOUT_S, GatewayMachine, sleep_until, stop_gracefully

REPLICA_TIMEOUT_S = 550
# No cold request takes less than --slow-query-time, so each has a record. At the level debug, the
# record also lists its fetches.
NODE_ARGUMENTS = ["--threads=2", "--cache-size=14GiB", "--drain-time=0s", "--slow-query-time=20ms",
                  "--log-level=debug"]


def select_cpus(indexes: list[int]) -> list[int]:
    cpus = sorted(os.sched_getaffinity(0))
    if max(indexes, default=0) >= len(cpus):
        raise ValueError(f"the CPU indexes {indexes} exceed the machine's {len(cpus)} CPUs")
    return [cpus[index] for index in indexes] or cpus


def merge_options(defaults: list[str], overrides: list[str]) -> list[str]:
    names = {option.partition("=")[0] for option in overrides}
    return [option for option in defaults if option.partition("=")[0] not in names] + overrides


class NodeMachine(GatewayMachine):
    def get_gateway_arguments(self) -> list[str]:
        return ["--threads=2", f"--shared-mb-per-s={self.fleet.get_shared_mb_per_s()}",
                f"--bandwidth-coordinator={self.fleet.get_rig_urls('coordinator')[0]}",
                f"--request-log={self.rig.directory / 'requests.tsv'}"]

    def get_nodes(self, run_name: str) -> dict[int, BackgroundProcess]:
        return {port: BackgroundProcess(self.get_run_directory(run_name) / f"node-{port}")
                for port in self.fleet.get_node_ports()}

    def start_store(self) -> None:
        super().start_store()
        print(self.send_request(f"{self.gateway_url}/_rig/replicas", "POST", REPLICA_TIMEOUT_S))

    def start_nodes(self, run_name: str) -> None:
        run = self.fleet.runs[run_name]
        for thread_id in os.listdir(f"/proc/{self.rig.get_pid()}/task"):
            with contextlib.suppress(ProcessLookupError):  # The thread of a listing has exited.
                os.sched_setaffinity(int(thread_id), select_cpus(run.gateway_cpus))
        for port, node in self.get_nodes(run_name).items():
            node.start_process(
                [Path(self.fleet.builds[run.build]).resolve() / "bin" / "coldpage", "serve",
                 f"--listen={self.listen_address}:{port}", f"--advertise=http://{self.host}:{port}",
                 f"--node-id={format_node_id(run_name, self.host, port)}",
                 f"--zone=zone{self.fleet.get_zone(self.host)}",
                 f"--cache-dir={self.directory / 'caches' / str(port)}",
                 *merge_options(NODE_ARGUMENTS, run.node_arguments)],
                select_cpus(run.node_cpus), self.build_environment(run.build))
        urls = [f"http://{self.host}:{port}" for port in self.fleet.get_node_ports()]
        for url, node in zip(urls, self.get_nodes(run_name).values()):
            wait_until(lambda: self.try_request(f"{url}/admin/preload/stop", "POST"),
                       START_TIMEOUT_S, f"{url}; see {node.directory / 'log'}")
        self.wait_for_members(run_name, urls)

    def measure_run(self, run_name: str, start_time: int) -> None:
        nodes = self.get_nodes(run_name).values()
        pids = [pid for node in nodes if (pid := node.get_pid())]
        if len(pids) < len(nodes):
            print(f"only {len(pids)} of {len(nodes)} nodes are running")
        threading.Thread(target=self.apply_faults, args=[run_name, start_time], daemon=True).start()
        self.sample_run(run_name, start_time, {"node": pids})

    def apply_faults(self, run_name: str, start_time: int) -> None:
        run = self.fleet.runs[run_name]
        if run.fault == "external" or self.fleet.get_zone(self.host) != run.failed_zone:
            return
        failure_signal = signal.SIGKILL if run.fault == "kill" else signal.SIGSTOP
        for case in self.fleet.build_timeline(run):
            for time_s, signal_number in ((case.fault_start_s, failure_signal),
                                          (case.fault_end_s, signal.SIGCONT)):
                if time_s is not None:
                    sleep_until(start_time + time_s)
                    for node in self.get_nodes(run_name).values():
                        node.send_signal(signal_number)

    def finish_run(self, run_name: str, output_directory: Path) -> None:
        nodes = self.get_nodes(run_name)
        for port, node in nodes.items():
            if metrics := self.try_request(f"http://{self.host}:{port}/metrics"):
                (node.directory / "metrics.txt").write_text(metrics)
        stop_gracefully(list(nodes.values()))
        shutil.rmtree(self.directory / "caches", ignore_errors=True)
        super().finish_run(run_name, output_directory)

    def stop_processes(self) -> None:
        stop_gracefully([BackgroundProcess(path) for path in self.directory.glob("runs/*/node-*")])
        super().stop_processes()
