#!/usr/bin/env python3
"""Performs one machine's part of a step, and exits. All machines take the same arguments."""

import argparse
import os
import resource
import sys
import time
from pathlib import Path

from client_machines import CheckerMachine, LoadMachine
from fleet_config import Fleet, read_fleet
from fleet_machine import Machine
from node_machine import NodeMachine

MACHINE_TYPES: dict[str, type[Machine]] = {
    "coordinator": Machine, "shard": Machine, "load": LoadMachine, "checker": CheckerMachine,
    "node": NodeMachine}


def print_timeline(fleet: Fleet, run_name: str) -> None:
    run = fleet.runs[run_name]
    print(f"{run_name}: {fleet.compute_duration_s(run)} s")
    for case in fleet.build_timeline(run):
        fault = "" if case.fault_start_s is None else (
            f"; zone {run.failed_zone} fails from {case.fault_start_s} to {case.fault_end_s} s")
        print(f"  {case.name}: {case.load.tenant_count} wakes from {case.start_s} s{fault}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("configuration", type=Path, help="a JSON file; see README.md")
    parser.add_argument("host", help="of this machine, as in the configuration")
    steps = parser.add_subparsers(dest="step", required=True)
    steps.add_parser("start-store", help="start the rig; a node machine also loads the replicas")
    steps.add_parser("import-templates", help="generate the templates, and import them")
    for name, description in (("show-timeline", "print the times of the cases and faults"),
                              ("create-tenants", "write the traces, and fork their tenants")):
        steps.add_parser(name, help=description).add_argument("run_names", nargs="+")
    start = steps.add_parser("start-nodes", help="start a new fleet, and warm it up")
    measure = steps.add_parser("measure-run", help="replay, inject faults, record and check")
    finish = steps.add_parser("finish-run", help="stop the nodes, and archive the records")
    for step in (start, measure, finish):
        step.add_argument("run_name")
    measure.add_argument("--start-at", type=int, required=True, help="Unix time")
    finish.add_argument("--output-directory", type=Path, required=True)
    steps.add_parser("stop-processes", help="stop the nodes and the rig")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    if not os.environ.get("COLDPAGE_TOKEN"):
        sys.exit("COLDPAGE_TOKEN must be set, to the same value on all machines")
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # One for each thread.
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    fleet = read_fleet(args.configuration)
    machine = MACHINE_TYPES[fleet.get_role(args.host)](fleet, args.host)
    match args.step:
        case "show-timeline":
            for run_name in args.run_names:
                print_timeline(fleet, run_name)
        case "start-store":
            machine.start_store()
        case "import-templates":
            machine.import_templates()
        case "create-tenants":
            for run_name in args.run_names:
                machine.create_tenants(run_name)
        case "start-nodes":
            machine.start_nodes(args.run_name)
        case "measure-run":
            if args.start_at < time.time():
                sys.exit(f"--start-at {args.start_at} is before the time {time.time():.0f}")
            machine.measure_run(args.run_name, args.start_at)
        case "finish-run":
            machine.finish_run(args.run_name, args.output_directory)
        case "stop-processes":
            machine.stop_processes()


if __name__ == "__main__":
    main()
