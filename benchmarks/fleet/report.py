"""Prints the results of a run as Markdown."""

import collections
import math
import re
from collections.abc import Iterable, Iterator

from fleet.machine import Outcome
from fleet.results import Hardware, Phase, find_hardware, get_quantile
from harness.history.checkers import check_history, summarize_history
from harness.history.operation import Operation

FAULT_MARGINS = (1, 3)  # Seconds before and after a fault whose calls count for it.
MAX_LISTED_COUNT = 3
MIN_LISTED_RATE = 0.5
REQUEST_METRIC_PATTERN = r"((?:messages|mutations|queries)_\w+|read_barriers|\w+_errors)_total"
# The header, counter and factor of each column of the table of resources.
RESOURCE_COLUMNS = [
    ("Computing, %", "busy_seconds", 100),
    ("Stolen, %", "stolen_seconds", 100),
    ("QuorumFS, cores", "process_seconds", 1),
    ("Event loops, cores", "loop_seconds", 1),
    ("Sent, MB/s", "sent_bytes", 1e-6),
    ("Received, MB/s", "received_bytes", 1e-6),
    ("Packets sent/s", "sent_packets", 1),
    ("Disk busy, %", "disk_seconds", 100),
]

Row = list[str]


def format_number(value: float) -> str:
    if math.isnan(value):
        return "-"
    return f"{value:,.{0 if value >= 99.5 else 1 if value >= 1 else 2}f}"


def format_numbers(*values: float) -> str:
    return "; ".join(map(format_number, values))


def format_spread(values: Iterable[float]) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    values = list(values)
    return format_numbers(*(get_quantile(values, fraction) for fraction in (0.5, 0.9, 1)))


def print_table(title: str, header: Row, rows: Iterable[Row]) -> None:
    if rows := list(rows):
        print(f"## {title}\n")
        for row in [header, ["---"] * len(header), *rows]:
            print(f"| {' | '.join(row)} |")
        print()


def describe_last_machines(phase: Phase) -> str:
    """Compares the machines that finished last with the median one."""

    def get_end_seconds(outcome: Outcome) -> float:
        return float(max(command["seconds"] for command in outcome["commands"]))

    def describe_machine(name: str, outcome: Outcome) -> str:
        busy, stolen = (phase.compute_rate(outcome, f"{key}_seconds") for key in ("busy", "stolen"))
        seconds = format_number(get_end_seconds(outcome))
        return f"{name}: {seconds} s, {busy:.0%} computing, {stolen:.0%} stolen"

    outcomes = sorted(
        (each for each in phase.outcomes if each.get("commands")), key=get_end_seconds
    )
    last_outcomes = outcomes[len(outcomes) // 2 + 1 :][-MAX_LISTED_COUNT:]
    descriptions = [describe_machine(each["machine"], each) for each in reversed(last_outcomes)]
    return ". ".join([*descriptions, describe_machine("Median", outcomes[len(outcomes) // 2])])


def make_command_row(phase: Phase, hardware: Hardware | None) -> Row:
    seconds = [command["seconds"] for command in phase.commands]
    cpu_seconds = sum(command.get("cpu_seconds", math.nan) for command in phase.commands)
    return [
        phase.label,
        str(len(seconds)),
        format_spread(seconds),
        format_number(hardware.compute_limit(phase.commands) if hardware else math.nan),
        format_number(100 * cpu_seconds / sum(seconds)),
        str(len(phase.list_errors())),
        str(phase.count_takeovers()),
        describe_last_machines(phase),
    ]


def make_load_row(phase: Phase) -> Row:
    def format_latencies(section: str, name: str) -> str:
        entries = [load[section][name] for load in phase.loads if name in load[section]]
        median = get_quantile((entry["p50_ms"] for entry in entries), 0.5)
        return f"{format_number(median)} / {format_spread(entry['p99_ms'] for entry in entries)}"

    return [
        phase.label,
        format_number(sum(load["ops_per_second"] for load in phase.loads)),
        format_latencies("latency", "reads"),
        format_latencies("latency", "mutations"),
        format_latencies("latency_by_operation", "edit"),
        format_spread(find_slowest_ms(load, -math.inf, math.inf) for load in phase.loads),
        str(sum(load["errors"] for load in phase.loads)),
        str(phase.count_takeovers()),
    ]


def find_slowest_ms(load: Outcome, start_time: float, end_time: float) -> float:
    """Returns the highest latency of the small operations that were due in the interval."""
    start_ms, end_ms = ((time - load["start_time"]) * 1000 for time in (start_time, end_time))
    latencies = (latency for time_ms, latency in load["timeline"] if start_ms <= time_ms <= end_ms)
    return float(max(latencies, default=0))


def list_fault_rows(phase: Phase) -> Iterator[Row]:
    targets = collections.defaultdict(list)
    for outcome in phase.outcomes:
        for fault in outcome.get("faults", []):
            targets[fault["start_time"], fault["end_time"], fault["name"]].append(
                outcome["machine"]
            )
    for (start_time, end_time, name), machines in sorted(targets.items()):
        interval = start_time - FAULT_MARGINS[0], end_time + FAULT_MARGINS[1]
        yield [
            phase.label,
            name,
            machines[0] if len(machines) == 1 else f"{len(machines)} nodes",
            format_number(end_time - start_time),
            format_spread(find_slowest_ms(load, *interval) for load in phase.loads),
        ]


def describe_waits(phase: Phase, outcomes: list[Outcome]) -> str:
    samples = [sample for outcome in outcomes for sample in phase.list_samples(outcome)]
    if round_trips := [each["round_trip"] * 1000 for each in samples if "round_trip" in each]:
        return f"round trip {format_spread(round_trips)}"
    waits = []
    for name, plural_name in (("mutation", "mutations"), ("query", "queries")):
        if (rate := phase.sum_rates(outcomes, f"{plural_name}_total")) >= MIN_LISTED_RATE:
            mean_ms = 1000 * phase.sum_rates(outcomes, f"{name}_seconds_total") / rate
            waits.append(f"{name} {format_number(mean_ms)}")
    return ", ".join(waits)


def list_resource_rows(phase: Phase) -> Iterator[Row]:
    masters = sorted(
        phase.list_outcomes("master"),
        key=lambda each: [sample.get("is_sequencer") for sample in each["samples"]].count(1),
    )
    clients = phase.list_outcomes("client")
    groups = {
        "clients": [each for each in clients if each.get("commands")] or clients,
        "sequencer": masters[-1:],
        "other masters": masters[:-1],
        "read nodes": phase.list_outcomes("slave", "cache"),
    }
    for name, outcomes in ((name, each) for name, each in groups.items() if each):
        cells = []
        for _, counter, factor in RESOURCE_COLUMNS:
            rates = [phase.compute_rate(outcome, counter) * factor for outcome in outcomes]
            fractions = (0.5, 1)[: len(rates)]
            cells.append(format_numbers(*(get_quantile(rates, each) for each in fractions)))
        yield [phase.label, name, *cells, describe_waits(phase, outcomes)]


def list_request_rows(phase: Phase) -> Iterator[Row]:
    for group, roles in (("masters", ["master"]), ("read nodes", ["slave", "cache"])):
        outcomes = phase.list_outcomes(*roles)
        names = {name for outcome in outcomes for each in outcome["samples"] for name in each}
        rates = collections.Counter[str]()
        for match in filter(None, (re.fullmatch(REQUEST_METRIC_PATTERN, name) for name in names)):
            if (rate := phase.sum_rates(outcomes, match[0])) >= MIN_LISTED_RATE:
                rates[match[1]] = round(rate)
        if outcomes:
            kinds = ", ".join(f"{name} {rate:,}" for name, rate in rates.most_common())
            totals = (
                phase.sum_rates(outcomes, f"{each}_total") for each in ("queries", "mutations")
            )
            yield [phase.label, group, format_numbers(*totals), kinds]


def check_histories(phases: list[Phase]) -> list[str]:
    """Prints a summary of each history, and returns its violations and failed calls."""
    errors = []
    outcomes = []
    for phase in phases:
        outcomes += [outcome for outcome in phase.outcomes if "history" in outcome]
        if not any("ends_history" in outcome for outcome in phase.outcomes):
            continue
        history = [Operation(**fields) for outcome in outcomes for fields in outcome["history"]]
        history.sort(key=lambda operation: operation.start_time)
        uncertainty = 2 * max((outcome["clock_error"] for outcome in outcomes), default=0)
        violations = check_history(history, uncertainty)
        print(f"## History of {phase.label}\n\n{summarize_history(history)}")
        print(f"clock_uncertainty={uncertainty:.4f}s violation_count={len(violations)}\n")
        errors += violations + [f"failed call: {each}" for each in history if not each.has_result]
        outcomes = []
    return errors


def print_report(phases: list[Phase]) -> bool:
    """Returns whether the run had no error."""
    if hardware := find_hardware(phases):
        latencies = hardware.round_trip * 1e3, hardware.flush * 1e3
        rates = hardware.stream / 1e6, hardware.upload / 1e6, hardware.download / 1e6
        header = ["Round trip, ms", "Flush, ms", "One stream, MB/s", "Into one master, MB/s"]
        header.append("Out of all read nodes, MB/s")
        print_table("Hardware", header, [list(map(format_number, (*latencies, *rates)))])

    header = ["Phase", "Mounts", "Half; 90%; last, s", "Limit, s", "Command computing, %", "Errors"]
    header += ["Takeovers", "The last machines"]
    rows = (make_command_row(phase, hardware) for phase in phases if phase.commands)
    print_table("Commands", header, rows)

    header = ["Phase", "Ops/s", "Reads", "Mutations", "Edits", "Slowest", "Errors", "Takeovers"]
    title = "Latency in ms: p50 of the median machine / p99 of the median; 90%; worst machine"
    print_table(title, header, (make_load_row(phase) for phase in phases if phase.loads))

    header = ["Phase", "Fault", "Target", "Seconds", "Slowest call, ms: median; 90%; worst machine"]
    print_table("Faults", header, (row for phase in phases for row in list_fault_rows(phase)))

    timed_phases = [phase for phase in phases if phase.seconds]
    header = ["Phase", "Machines", *(column[0] for column in RESOURCE_COLUMNS), "Waiting, ms"]
    rows = (row for phase in timed_phases for row in list_resource_rows(phase))
    print_table("Resources up to the 90%: the median; the busiest machine", header, rows)

    header = ["Phase", "Nodes", "Queries; mutations", "By kind"]
    rows = (row for phase in timed_phases for row in list_request_rows(phase))
    print_table("Requests per second up to the 90%", header, rows)

    errors = [(phase.label, phase.list_errors()) for phase in phases]
    errors.append(("history", check_histories(phases)))
    for label, messages in (entry for entry in errors if entry[1]):
        print(f"## {len(messages)} errors in {label}\n", *messages[:MAX_LISTED_COUNT], "", sep="\n")
    return not any(messages for _, messages in errors)
