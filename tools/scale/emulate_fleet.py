#!/usr/bin/env python3
"""Performs all steps of a fleet whose hosts are loopback addresses, with processes as machines."""

import argparse
import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

from fleet_config import read_fleet


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("configuration", type=Path)
    parser.add_argument("output_directory", type=Path, help="for the archives of the runs")
    parser.add_argument("--start-delay-s", type=int, default=5, help="for loading a trace")
    args = parser.parse_args()
    fleet = read_fleet(args.configuration)
    hosts = [host for role_hosts in fleet.hosts.values() for host in role_hosts]
    if not all(host.startswith("127.") for host in hosts):
        sys.exit(f"the hosts {hosts} must be loopback addresses")
    os.environ["COLDPAGE_TOKEN"] = secrets.token_hex()

    def run_step(step_hosts: list[str], *arguments: str) -> bool:
        print(time.strftime("%T"), *arguments, flush=True)
        processes = [subprocess.Popen([sys.executable, Path(__file__).with_name("fleet.py"),
                                       args.configuration, host, *arguments])
                     for host in step_hosts]
        return not any([process.wait() for process in processes])

    def require_step(step_hosts: list[str], *arguments: str) -> None:
        if not run_step(step_hosts, *arguments):
            sys.exit(f"the step {arguments} failed")

    store_hosts = [host for host in hosts if host not in fleet.hosts["node"]]
    try:
        require_step(store_hosts, "start-store")
        require_step(fleet.hosts["load"][:1], "import-templates")  # All share its directory.
        require_step(store_hosts, "create-tenants", *fleet.runs)
        require_step(fleet.hosts["node"], "start-store")
        for run_name in fleet.runs:
            require_step(hosts, "start-nodes", run_name)
            # A fault makes some writes fail. time_table.py reports them.
            run_step(hosts, "measure-run", run_name,
                     f"--start-at={int(time.time()) + 1 + args.start_delay_s}")
            require_step(hosts, "finish-run", run_name,
                         f"--output-directory={args.output_directory}")
    finally:
        run_step(fleet.hosts["node"], "stop-processes")
        run_step(store_hosts, "stop-processes")


if __name__ == "__main__":
    main()
