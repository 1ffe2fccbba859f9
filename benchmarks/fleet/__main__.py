"""Runs the main job on many mounts, and shows where the time goes.

Run it as root, as `scripts/benchmark fleet`. `local` needs one machine. For several, call `prepare`
once, `run` on each machine, and `report` on their merged output directories.
"""

import argparse
import contextlib
import resource
import signal
import sys
import tempfile
from pathlib import Path

from fleet import local
from fleet.fault_job import FaultsJob
from fleet.jobs import describe_jobs, parse_job
from fleet.layout import assign_roles, create_layout, load_layout
from fleet.machine import Machine
from fleet.report import print_report
from fleet.results import load_phases
from harness.command import BINARY

# A master of the full-size cluster takes about this many messages per second for each mount.
MASTER_MESSAGES_PER_MOUNT = 8


def run_prepare(arguments: argparse.Namespace) -> None:
    hosts = assign_roles(arguments.masters, arguments.read_nodes, arguments.clients)
    create_layout(arguments.deployment, hosts, dict(arguments.settings))


def run_jobs(arguments: argparse.Namespace) -> None:
    layout = load_layout(arguments.deployment)
    host = layout.find_host(arguments.machine)
    machine = Machine(layout, host, arguments.state_directory, arguments.output_directory)
    options = ["-o", arguments.mount_options] if arguments.mount_options else []
    with machine.join_run(arguments.mounts, options):
        for machine.job_label, job in arguments.jobs:
            job.run_phases(machine)


def run_report(arguments: argparse.Namespace) -> None:
    phases = load_phases(arguments.output_directory)
    if not phases:
        raise ValueError(f"no results in output_directory={arguments.output_directory}")
    if not print_report(phases):
        sys.exit(1)


def run_local(arguments: argparse.Namespace) -> None:
    if not arguments.link_emulator.exists():
        raise ValueError(f"{arguments.link_emulator} does not exist: scripts/test builds it")
    message_rate = arguments.master_message_rate
    if message_rate is None:
        message_rate = MASTER_MESSAGES_PER_MOUNT * arguments.mounts
    counts = arguments.read_nodes, arguments.clients
    link_settings = arguments.link_emulator, arguments.round_trip_ms, message_rate
    has_faults = any(isinstance(job, FaultsJob) for _, job in arguments.jobs)
    with contextlib.ExitStack() as cleanup:
        if not arguments.output_directory:
            directory = tempfile.TemporaryDirectory(dir=arguments.scratch_directory)
            arguments.output_directory = Path(cleanup.enter_context(directory))
        run_arguments = [f"--output-directory={arguments.output_directory}"]
        run_arguments += [
            f"--mounts={arguments.mounts}",
            f"--mount-options={arguments.mount_options}",
        ]
        run_arguments += [text for text, _ in arguments.jobs]
        settings = dict(arguments.settings)
        with (
            local.open_local_layout(arguments.scratch_directory, *counts, settings) as layout,
            local.emulate_links(layout, *link_settings) as namespaces,
        ):
            statuses = local.run_machines(layout, namespaces, run_arguments, has_faults)
        run_report(arguments)
    if any(statuses):
        sys.exit(f"machines have failed: exit_statuses={statuses}")


def parse_setting(text: str) -> tuple[str, str]:
    key, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected KEY=VALUE: setting={text}")
    return key, value


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected at least 1: count={text}")
    return int(text)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def build_parser() -> argparse.ArgumentParser:
    jobs = argparse.ArgumentParser(add_help=False)
    jobs.add_argument("jobs", type=parse_job, nargs="+", metavar="JOB")
    jobs.add_argument("--mounts", type=parse_count, required=True, help="of all clients together")
    jobs.add_argument(
        "--mount-options", default="", help="as for `mount -o`; %%m is the mount point"
    )
    settings = argparse.ArgumentParser(add_help=False)
    settings.add_argument(
        "--setting",
        type=parse_setting,
        action="append",
        default=[],
        dest="settings",
        metavar="KEY=VALUE",
        help="of cluster.toml, for every node",
    )

    parser = argparse.ArgumentParser(prog="scripts/benchmark fleet", description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")

    def add_command(
        name: str, summary: str, *parents: argparse.ArgumentParser
    ) -> argparse.ArgumentParser:
        return commands.add_parser(
            name,
            help=summary,
            parents=parents,
            epilog=describe_jobs() if jobs in parents else None,
            formatter_class=argparse.RawDescriptionHelpFormatter,
        )

    command = add_command("local", "run the jobs on this machine, and report", jobs, settings)
    command.add_argument("--clients", type=parse_count, default=6, help="emulated machines")
    command.add_argument("--read-nodes", type=int, default=2)
    command.add_argument("--round-trip-ms", type=float, default=2.3)
    command.add_argument(
        "--master-message-rate",
        type=int,
        help="messages per second that a master takes from mounts and read nodes; 0 for no limit; "
        f"default: {MASTER_MESSAGES_PER_MOUNT} for each mount",
    )
    command.add_argument("--link-emulator", type=Path, default=BINARY.with_name("link_emulator"))
    command.add_argument("--scratch-directory", type=parse_path, default="/var/tmp")
    command.add_argument("--output-directory", type=parse_path, help="keeps results and logs")
    command.set_defaults(run=run_local)

    command = add_command("prepare", "create the deployment for several machines", settings)
    command.add_argument("--deployment", type=parse_path, required=True, help="a new directory")
    command.add_argument("--masters", nargs="+", required=True, metavar="ADDRESS")
    command.add_argument("--read-nodes", nargs="*", default=[], metavar="ADDRESS")
    command.add_argument("--clients", nargs="+", required=True, metavar="ADDRESS")
    command.set_defaults(run=run_prepare)

    command = add_command("run", "run one machine's part of the jobs", jobs)
    command.add_argument("--deployment", type=parse_path, required=True)
    command.add_argument("--machine", required=True, help="its address, or a name like client-1")
    command.add_argument("--state-directory", type=parse_path, required=True, help="for the data")
    command.add_argument("--output-directory", type=parse_path, required=True)
    command.set_defaults(run=run_jobs)

    command = add_command("report", "print the tables of a run")
    command.add_argument("output_directory", type=Path, help="is searched recursively")
    command.set_defaults(run=run_report)
    return parser


def main() -> None:
    arguments = build_parser().parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    try:
        arguments.run(arguments)
    except (ValueError, OSError) as error:
        sys.exit(f"fleet: {error}")


if __name__ == "__main__":
    main()
