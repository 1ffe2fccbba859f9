"""An operator restores, clones, wipes and upgrades nodes under recorded load.

The operator trusts `quorumfs status`, and erases as many disks as it says the cluster can lose.
"""

import concurrent.futures
import contextlib
import errno
import itertools
import json
import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command, wait_until
from harness.clock import restart_with_settable_clocks, set_clock_error
from harness.disk import (
    LoopDisk,
    erase_disk,
    erase_runtime_directories,
    get_data_directory,
    move_to_loop_disks,
)
from harness.load import Load, Recorder, run_checked_load
from harness.network import (
    MASTERS,
    NODES,
    SPARE_HOST,
    SUBNETS,
    RoutedCluster,
    get_client_host,
    run_ip_commands,
    run_twin,
)
from harness.process import has_exited
from harness.release import use_release

pytestmark = pytest.mark.slow

MIB = 2**20
BACKLOG_SIZE = 12 * MIB
BACKLOG_RATE = "40mbit"


def write_large_file(cluster: Cluster, name: str) -> None:
    path = cluster.directory / f"{name}.expected"
    path.write_bytes(os.urandom(BACKLOG_SIZE))
    cluster.run_client_command("cp", path, f"quorumfs:/{name}")


def check_large_files(cluster: Cluster) -> None:
    for path in cluster.directory.glob("*.expected"):
        cluster.run_client_command("cp", f"quorumfs:/{path.stem}", cluster.directory / "actual")
        run_command("cmp", path, cluster.directory / "actual")


def wipe_when_status_allows(cluster: Cluster, names: list[str]) -> None:
    """Gives each of `names` an empty disk, at the first moment at which that is said to be safe."""

    def get_tolerated_count() -> int:
        output = cluster.run_client_command("status", "--json", check=False).stdout
        return int(json.loads(output)["tolerated_failure_count"])

    while names:
        count = wait_until(get_tolerated_count, "status says that a master may fail")
        victims, names = names[:count], names[count:]
        cluster.kill_nodes(*victims)
        for name in victims:
            erase_disk(cluster, name)
        for name in victims:
            cluster.start_node(name)


def copy_running_directory(source: Path, destination: Path) -> None:
    """Files may vanish meanwhile."""
    run_command("cp", "-a", "--sparse=always", source, destination, check=False)


def list_files(directory: Path) -> set[Path]:
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


def restore_files(directory: Path, older: Path, is_selected: Callable[[Path], bool]) -> None:
    for path in filter(is_selected, sorted(list_files(directory) | list_files(older))):
        (directory / path).unlink(missing_ok=True)
        if (older / path).exists():
            (older / path).rename(directory / path)


def restore_everything(directory: Path, older: Path) -> None:
    restore_files(directory, older, lambda _: True)


def restore_all_but_the_log(directory: Path, older: Path) -> None:
    restore_files(directory, older, lambda path: path.parts[0] != "log")


def restore_chunks(directory: Path, older: Path) -> None:
    restore_files(directory, older, lambda path: path.parts[0] == "chunks")


def restore_random_files(directory: Path, older: Path) -> None:
    restore_files(directory, older, lambda _: random.random() < 0.5)


def delete_segments(directory: Path, _older: Path) -> None:
    for path in (directory / "chunks").glob(16 * "[0-9a-f]" + "*"):
        path.unlink()


def tear_segments(directory: Path, older: Path) -> None:
    """As a copy would that read the first half of each file early, and the rest late."""
    for path in (directory / "chunks").glob(16 * "[0-9a-f]" + "*"):
        source = older / "chunks" / path.name
        size = max(4096, path.stat().st_blocks * 256 // 4096 * 4096)
        with path.open("r+b") as file:
            if source.exists():
                with source.open("rb") as source_file:
                    file.write(source_file.read(size))
            file.write(bytes(size - file.tell()))


DiskChange = Callable[[Path, Path], None]
DISK_CHANGES: dict[str, list[DiskChange]] = {
    "rollbacks": [restore_everything, restore_all_but_the_log, restore_random_files],
    "segments": [tear_segments, delete_segments, restore_chunks],
}


@pytest.mark.parametrize("group", DISK_CHANGES)
def test_disks_are_wiped_as_soon_as_status_allows(
    routed_cluster: RoutedCluster, group: str, round_count: int
) -> None:
    """Three masters hold a file. One loses it unnoticed, and the operator wipes the other two."""
    cluster = routed_cluster
    older = cluster.directory / "older"
    with run_checked_load(cluster, allows_errors=True) as load:
        cluster.stop_node("slave-1")  # Its copy would hide a loss.
        for index, change_disk in enumerate(DISK_CHANGES[group] * round_count):
            victim, *others = random.sample(MASTERS, len(MASTERS))
            holders, absent = others[:2], others[2:]
            reboots = index % 2 == 0
            print(f"change={change_disk.__name__} victim={victim} holders={holders} {reboots=}")
            directory = get_data_directory(cluster, victim)
            copy_running_directory(directory, older)
            cluster.kill_nodes(*absent)
            write_large_file(cluster, f"large-{index}")
            if index % 3 == 1:
                time.sleep(2.5)  # The victim records that it holds the file.
            cluster.kill_nodes(victim, *holders)  # The holders forget what they knew of its disk.
            change_disk(directory, older)
            shutil.rmtree(older)
            if reboots:
                erase_runtime_directories(cluster, victim)
            for name in (victim, *absent):
                cluster.limit_inbound_rate(name, BACKLOG_RATE)
            for name in MASTERS:
                cluster.start_node(name)
            wipe_when_status_allows(cluster, holders)
            for name in (victim, *absent):
                cluster.remove_rate_limit(name)
            cluster.wait_until_serving(*MASTERS)
            check_large_files(cluster)
        load.wait_for_progress()
        cluster.recover_nodes("slave-1")


@pytest.mark.parametrize("is_clone", [False, True], ids=["empty", "clone"])
def test_replaced_master_resumes_beside_one_that_missed_the_replacement(
    routed_cluster: RoutedCluster, is_clone: bool
) -> None:
    """master-1 is cut off while master-2 is replaced. master-3 knows, but then restarts."""
    cluster = routed_cluster
    for path in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):  # Of the router's namespace.
        path.write_text("0")
    address = f"{SUBNETS['master-2']}.2"
    old_hosts = ["master-1", "master-3", *map(get_client_host, MASTERS[:3])]
    new_hosts = [host for host in SUBNETS if host not in [*old_hosts, "master-2"]]
    with contextlib.ExitStack() as twin, run_checked_load(
        cluster, allows_errors=True, uses_open_files=True
    ) as load:
        while (sequencer := cluster.wait_for_sequencer()) != "master-2":
            cluster.kill_nodes(sequencer)
            cluster.recover_nodes(sequencer)
        cluster.isolate_nodes("master-1")
        cluster.pause_node("master-2")
        twin.enter_context(run_twin(cluster, "master-2", copies_data=is_clone))
        run_ip_commands(f"route add {address}/32 via {SUBNETS[SPARE_HOST]}.2")
        cluster.wait_until_serving("master-2")

        cluster.kill_nodes("master-3")
        run_ip_commands(
            f"route add {address}/32 dev veth1 table 100",
            *(f"rule add from {SUBNETS[host]}.2 to {address} lookup 100" for host in old_hosts),
        )
        links = list(itertools.product(old_hosts, new_hosts))
        cluster.drop_packets([*links, *((new, old) for old, new in links)])
        split_time = time.time()
        cluster.resume_node("master-2")
        cluster.start_node("master-3")
        load.wait_for_progress("mount-master-5", "library-master-4")
        time.sleep(3)
        for name in ("mount-master-1", "library-master-2", "mount-master-3"):
            operations = load.recorders[name].read_operations(split_time)
            assert not [each for each in operations if each.has_result and each.is_mutation]

        cluster.kill_nodes("master-2")
        run_ip_commands("route flush table 100")
        cluster.heal_network()


def test_clients_stay_with_their_volume_while_masters_run_on_wrong_disks(
    start_cluster: ClusterFactory, round_count: int
) -> None:
    """After a power cut, three masters find their tokens but not their disks."""
    earlier, cluster = start_cluster(masters=1, caches=0), start_cluster(client_timeout="2s")
    write_large_file(earlier, "earlier")
    earlier.stop_all_nodes()
    with run_checked_load(cluster, allows_errors=True, uses_open_files=True) as load:
        for index in range(round_count):
            victims = [*random.sample(MASTERS, 3), "slave-1"]
            directories = [get_data_directory(cluster, name) for name in victims]
            cluster.kill_nodes(*NODES)
            outage_time = time.time()
            erase_runtime_directories(cluster, *NODES)
            for directory in directories:
                directory.rename(directory.with_name("unmounted"))
            for directory in directories[:3]:
                directory.with_name("bootstrap-token").write_text("\n".join([*MASTERS, ""]))
            run_command("cp", "-a", get_data_directory(earlier, "slave-1"), directories[3])
            for name in random.sample(NODES, len(NODES)) if index % 2 else victims:
                cluster.start_node(name)
            if index % 2 == 0:  # The three form a new volume before the others start.
                cluster.wait_until_serving(*victims[:3])
                for name in set(NODES) - set(victims):
                    cluster.start_node(name)
            time.sleep(4)
            assert cluster.run_client_command("status", "--wait=1s", check=False).returncode != 0
            assert cluster.get_statuses()["slave-1"].state != "serving"
            for recorder in load.recorders.values():
                operations = recorder.read_operations(outage_time)
                assert not [op for op in operations if op.is_acknowledged and op.kind != "snapshot"]

            for name, directory in zip(victims, directories):
                cluster.stop_node(name)
                shutil.rmtree(directory)
                directory.with_name("unmounted").rename(directory)
                directory.with_name("bootstrap-token").unlink(missing_ok=True)
            cluster.recover_nodes(*victims)
            load.wait_for_progress()


@pytest.mark.needs_root
def test_masters_restart_during_stalled_log_writes_and_clock_steps(
    cluster: Cluster, request: pytest.FixtureRequest, round_count: int
) -> None:
    """Two logs are on a loop device in a frozen filesystem, so their writes outlive SIGKILL."""
    if not Path("/dev/loop-control").exists():
        pytest.skip("needs loop devices")
    victims, others = MASTERS[:2], MASTERS[2:]
    (cluster.directory / "outer" / "inner").mkdir(parents=True)
    outer = LoopDisk(cluster.directory / "outer")
    request.addfinalizer(outer.close)
    inner = LoopDisk(outer.path / "inner")
    request.addfinalizer(inner.close)
    for name in victims:
        cluster.stop_node(name)
        (inner.path / name).mkdir()
        shutil.move(get_data_directory(cluster, name) / "log", inner.path / name)
        config_path = cluster.directory / "nodes" / name / "node.toml"
        config_path.write_text(f'log_directory = "{inner.path / name}"\n{config_path.read_text()}')
    cluster.recover_nodes(*victims)
    restart_with_settable_clocks(cluster)
    clock_file = cluster.mount_node().path / "clock"
    times = []

    def write_clock_file() -> None:
        start_time = time.time()
        clock_file.write_text("data")
        times.append(clock_file.stat().st_mtime_ns)
        assert start_time - 2 < times[-1] / 1e9 < time.time() + 2

    with run_checked_load(cluster, allows_errors=True) as load:
        for seconds in round_count * [30 * 86400, -3600]:
            wrong_name = min(cluster.rank_masters(), key=lambda name: name in victims)
            set_clock_error(cluster, wrong_name, seconds)
            with outer.stall_writes():
                write_clock_file()
                pids = [cluster.get_pid(name) for name in victims]
                for pid in pids:
                    os.kill(pid, signal.SIGKILL)
                time.sleep(1)
                for name in (name for name, pid in zip(victims, pids) if has_exited(pid)):
                    cluster.start_node(name)
                write_clock_file()
                load.wait_for_progress()
            wait_until(lambda: all(map(has_exited, pids)), "the killed masters have exited")
            for name in (name for name in victims if not cluster.get_statuses()[name].pid):
                cluster.start_node(name)
            cluster.wait_until_serving()
            # The two logs and the wrong clock are now the only quorum.
            for name in set(others) - {wrong_name}:
                cluster.pause_node(name)
            write_clock_file()
            load.wait_for_progress()
            cluster.kill_nodes(*victims)
            cluster.recover_nodes(*victims)
            for name in set(others) - {wrong_name}:
                cluster.resume_node(name)
            set_clock_error(cluster, wrong_name, 0)
    assert times == sorted(set(times))


def fill_directory(directory: Path) -> None:
    try:
        directory.mkdir(parents=True)
        for index in itertools.count():
            size = MIB if index % 8 == 0 else 1000
            (directory / f"{index:x>200}").write_bytes(os.urandom(size))
    except OSError as error:
        assert error.errno == errno.ENOSPC


def try_large_write(path: Path) -> bool:
    try:
        path.write_bytes(os.urandom(BACKLOG_SIZE))
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


@pytest.mark.needs_root
def test_volume_fills_up_and_masters_restart_before_it_is_emptied(
    start_cluster: ClusterFactory, round_count: int
) -> None:
    if not Path("/dev/loop-control").exists():
        pytest.skip("needs loop devices")
    cluster = start_cluster(log_size="4MiB")
    with (
        move_to_loop_disks(cluster, (96 + 32 * round_count) * MIB),
        run_checked_load(cluster, allows_errors=True, creates_snapshots=False) as load,
        concurrent.futures.ThreadPoolExecutor(8) as executor,
    ):
        load.allows_enospc = True
        root = cluster.mount_node().path / "filler"
        for _ in range(round_count):
            write_large_file(cluster, "large")
            cluster.run_client_command("snapshot", "create", "full")
            list(executor.map(fill_directory, [root / str(index) for index in range(8)]))
            load.wait_for_refusal("library-master-2")
            victims = cluster.rank_masters()[:3]
            cluster.kill_nodes(*victims)
            cluster.recover_nodes(*victims)
            list(executor.map(os.chmod, root.glob("*/*"), itertools.repeat(0o600)))
            list(executor.map(shutil.rmtree, root.iterdir()))
            cluster.run_client_command("snapshot", "delete", "full")
            wait_until(lambda: try_large_write(root / "large"), "the space has returned")
            (root / "large").unlink()
            load.wait_for_progress()


@pytest.mark.needs_release
def test_release_is_killed_under_load_and_upgraded(start_cluster: ClusterFactory) -> None:
    """Two masters are behind, and the others are wiped as soon as `status` allows it."""
    with use_release("0.1.0"):
        cluster = start_cluster(client_timeout="3s")
        load = Load(cluster)
        load.prepare_history()
        # One mount, because that release lets the io_uring renames of two mounts both succeed.
        mount = cluster.mount_node("master-1")
        recorder = Recorder(
            load.directory / "release.jsonl", "record", "--mount", mount.path, "--workers=8"
        )
        load.recorders["release"] = recorder
        with contextlib.closing(load):
            load.wait_for_progress()
            cluster.kill_nodes("master-4", "master-5", "slave-1")
            write_large_file(cluster, "large")
            load.wait_for_progress()
            cluster.kill_nodes("master-1", "master-2", "master-3", "cache-1")
            recorder.process.terminate()
            recorder.wait_for_exit()
        mount.unmount()
    erase_disk(cluster, "slave-1")
    for name in MASTERS:
        cluster.start_node(name)
    wipe_when_status_allows(cluster, ["master-1"])
    cluster.recover_nodes("cache-1", "slave-1")
    with run_checked_load(cluster, allows_errors=True, uses_open_files=True) as load:
        wipe_when_status_allows(cluster, ["master-2"])
        cluster.wait_until_serving()
        cluster.run_client_command("upgrade", "finalize")
        load.wait_for_progress()
        wipe_when_status_allows(cluster, ["master-3"])
    check_large_files(cluster)
