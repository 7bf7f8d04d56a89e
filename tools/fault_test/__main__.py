"""Records what clients see while nodes fail, and checks the record against each promise."""

import argparse
import contextlib
import resource
import shutil
import signal
import sys
import threading
from pathlib import Path
from typing import Sequence

from fault_test import (audit, availability, backups, checker, deletions, extension_workload,
                        history_reads, keyed_workload, lifecycle, report, script_workload,
                        websocket_client, workload)
from fault_test.local_clients import CliClient
from fault_test.local_run import LocalRun
from fault_test.observations import Violation
from fault_test.record import Recorder, read_records
from fault_test.schema import Tenants
from fault_test.script_client import CliScriptClient
from fault_test.testbed import READER_GRACE_SECONDS, RESTORE_WINDOW_SECONDS

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
ROLE_DESCRIPTIONS = {
    "nodes": "HTTP clients",
    "scripts": "several transactions in a request",
    "autocommit": "many autocommit writes in a request",
    "queued": "deferred transactions that read before they write",
    "websocket": "transactions and scripts over WebSocket",
    "keyed": "writes with idempotency keys",
    "history": "reads by time",
    "local": "the CLI and the extension",
    "extension": "the extension, without reopening",
    "lifecycle": "lifecycle commands, in at most one process",
    "deletions": "delete, undelete and purge, in at most one process",
    "backup": "backups and their reads, in at most one process",
}


def check_record(arguments: argparse.Namespace, other_violations: Sequence[Violation] = ()) -> int:
    operations, faults = read_records([arguments.directory])
    options = checker.CheckOptions(arguments.max_clock_skew_ms / 1000, arguments.reader_grace_s,
                                   arguments.restore_window_s)
    violations = [*other_violations, *checker.find_violations(operations, options)]
    recoveries = availability.measure_recoveries(operations, faults)
    violations += availability.find_missed_targets(operations, recoveries)
    commit_count = report.count_commits(operations)
    if commit_count < arguments.min_commits:
        violations.append(Violation("volume", "", f"{commit_count} commits are fewer than "
                                                  f"--min-commits {arguments.min_commits}"))
    report.print_operations(operations)
    report.print_recoveries(recoveries)
    report.print_exemptions(faults)
    print(f"\n{len(operations)} operations, {commit_count} commits, {len(faults)} faults")
    report.print_violations(violations)
    return 1 if violations else 0


def run_local_test(arguments: argparse.Namespace) -> int:
    if arguments.directory.exists() and any(arguments.directory.iterdir()):
        sys.exit(f"{arguments.directory} is not empty")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # For the proxies.
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    with contextlib.ExitStack() as stack:
        violations = LocalRun(stack, arguments).run_phases()
    exit_code = check_record(arguments, violations)
    if exit_code == 0:  # A failed run keeps its store for diagnosis.
        shutil.rmtree(arguments.directory / "store")
    return exit_code


def run_load(arguments: argparse.Namespace) -> int:
    tenants = Tenants(arguments.prefix, arguments.tenants)
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGALRM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    signal.alarm(arguments.duration_s)
    extension_workers = extension_workload.make_extension_workers(
        arguments.build_directory, tenants, arguments.lease_node_id)
    workers: Sequence[workload.Runnable]
    if arguments.role == "nodes":
        workers = workload.make_node_workers(arguments.node, tenants, arguments.clients)
    elif arguments.role == "scripts":
        workers = script_workload.make_script_workers(arguments.node, tenants, arguments.clients)
    elif arguments.role == "autocommit":
        workers = script_workload.make_autocommit_workers(arguments.node, tenants)
    elif arguments.role == "queued":
        workers = workload.make_queued_workers(arguments.node, tenants)
    elif arguments.role == "websocket":
        workers = websocket_client.make_websocket_workers(arguments.node, tenants)
    elif arguments.role == "deletions":
        workers = deletions.make_deletion_workers(arguments.build_directory, arguments.node,
                                                  tenants)
    elif arguments.role == "backup":
        if not arguments.backup_store:
            sys.exit("--role backup requires --backup-store")
        workers = [backups.BackupWorker(arguments.build_directory, arguments.backup_store, [
            *tenants.get_hot(), *tenants.get_plain()[:4], *tenants.get_shared(),
            *tenants.get_replaced(), *tenants.get_undeleted()])]
    elif arguments.role == "extension":
        workers = extension_workers
    elif arguments.role == "keyed":
        workers = keyed_workload.make_keyed_workers(arguments.node, tenants)
    elif arguments.role == "history":
        workers = history_reads.make_history_workers(arguments.build_directory, arguments.node,
                                                     tenants)
    elif arguments.role == "local":
        workers = [*workload.make_local_workers(arguments.build_directory, tenants,
                                                arguments.lease_node_id),
                   script_workload.CliScriptWorker(CliScriptClient(arguments.build_directory),
                                                   tenants.get_shared()),
                   *extension_workers]
    else:
        workers = lifecycle.make_lifecycle_workers(arguments.build_directory, arguments.node,
                                                   tenants, arguments.retention.split())
    workload.run_workers(workers, Recorder(arguments.directory), stop_event)
    return 0


def visit_tenants(arguments: argparse.Namespace) -> int:
    tenants = Tenants(arguments.prefix, arguments.tenants)
    arguments.visit(CliClient(arguments.build_directory), Recorder(arguments.directory),
                    tenants.get_loaded())
    return 0


def add_check_options(parser: argparse.ArgumentParser, min_commit_count: int,
                      defaults: checker.CheckOptions) -> None:
    parser.add_argument("--min-commits", type=int, default=min_commit_count,
                        help="fewer acknowledged commits fail the test")
    parser.add_argument("--max-clock-skew-ms", type=float, default=0,
                        help="between the machines that wrote the records")
    parser.add_argument("--reader-grace-s", type=float, default=defaults.reader_grace_seconds,
                        help="the nodes' --reader-grace-period")
    parser.add_argument("--restore-window-s", type=float, default=defaults.restore_window_seconds,
                        help="the nodes' --restore-window")


def add_run_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--nodes", type=int, default=6, help="node processes")
    parser.add_argument("--clients", type=int, default=240, help="concurrent clients")
    parser.add_argument("--script-clients", type=int, default=48,
                        help="further clients, which send several transactions in one request")
    parser.add_argument("--isolated-rounds", type=int, default=6,
                        help="pairs of one kill and one pause; 0 also omits the rolling restarts")
    parser.add_argument("--faults", type=int, default=280, help="overlapping faults")
    parser.add_argument("--idle-s", type=float, default=32,
                        help="minimum time without a request before the idle tenants wake")
    parser.add_argument("--burst-s", type=float, default=8, help="duration of the overload")
    parser.add_argument("--busy-machine", action="store_true",
                        help="do not require that preload, hydration and refusals occur, or that "
                             "nodes with a low memory limit serve")
    parser.add_argument("--seed", type=int, default=1, help="of the order of the faults")
    parser.add_argument("--encrypt", action="store_true",
                        help="use a master key, start with half of the tenants plain, and rotate "
                             "all keys throughout")
    parser.add_argument("--previous-build-directory", type=Path,
                        help="start on this release, 0.3.0 or 0.4.0; upgrade, roll back and "
                             "upgrade, and after 0.3.0 finalize")
    add_check_options(parser, 100_000,
                      checker.CheckOptions(0, READER_GRACE_SECONDS, RESTORE_WINDOW_SECONDS))


def add_load_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--node", nargs="+", required=True, metavar="URL")
    parser.add_argument("--role", default="nodes",
                        choices=list(ROLE_DESCRIPTIONS),
                        help="; ".join(map(": ".join, ROLE_DESCRIPTIONS.items())))
    parser.add_argument("--backup-store", metavar="URL", help="for the role backup")
    parser.add_argument("--clients", type=int, default=80, help="for the roles nodes and scripts")
    parser.add_argument("--lease-node-id", help="for the role local: hold an embedded lease")
    parser.add_argument("--retention", default="", help="options for `gc` and `compact`")
    parser.add_argument("--duration-s", type=int, default=0, help="0 runs until SIGTERM")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fault_test.sh", description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name: str, description: str, **defaults: object) -> argparse.ArgumentParser:
        command = subparsers.add_parser(name, help=description, description=description,
                                        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(**defaults)
        command.add_argument("directory", type=Path, help="of the record")
        if name != "check":
            command.add_argument("--build-directory", type=Path, help="of the binaries",
                                 default=REPOSITORY_DIRECTORY / "build")
            command.add_argument("--prefix", default="tenant", help="of the tenants' names")
            command.add_argument("--tenants", type=int, default=100, help="with uneven traffic")
        return command

    add_run_options(add_command("run", "Run the whole test locally", function=run_local_test))
    add_command("setup", "Import the tenants into COLDPAGE_STORE", function=visit_tenants,
                visit=audit.create_tenants)
    add_load_options(add_command("load", "Record load on running nodes", function=run_load))
    add_command("audit", "Record a cold read and `verify` of every tenant", function=visit_tenants,
                visit=audit.audit_tenants)
    add_check_options(add_command("check", "Check all records in the directory",
                                  function=check_record), 1, checker.CheckOptions())
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.function(parsed_arguments))
