"""Compares a Python worker with a Java worker, alternately, on a cluster at the default ports.

Usage: MAILRUN_HOME=DIRECTORY python3 measure_cost.py WORKER_CPUS
"""

import os
import statistics
import subprocess
import sys
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path

import mailrun


@dataclass
class Plan:
    event_count: int = field(default=0, metadata={"json": "eventCount"})
    step_count: int = field(default=0, metadata={"json": "stepCount"})
    interleaved: bool = False


@dataclass
class Item:
    id: str
    cents: int


ITEM = mailrun.EventKey("item", Item)


def execute_plan(context: mailrun.WorkflowContext, plan: Plan) -> int:
    """Returns the nanoseconds of the replay that follows the sleep."""
    start_nanos = time.monotonic_ns()
    for _ in range(plan.event_count):
        item = context.wait_for(ITEM).payload()
        if plan.interleaved:
            context.step("copy", Item, lambda _, item=item: item)
    for _ in range(plan.step_count):
        context.step("create", Item, lambda step: Item(step.idempotency_key, 950))
    elapsed_nanos = time.monotonic_ns() - start_nanos
    if not plan.interleaved:
        context.sleep(0.02)
    return elapsed_nanos


def read_cpu_seconds(root_pid: int) -> list[float]:
    """Returns the CPU time of a process, followed by that of its child."""
    seconds = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = path.read_bytes().rpartition(b")")[2].split()
        except OSError:
            continue
        if root_pid in (int(path.parent.name), int(fields[1])):
            ticks = int(fields[11]) + int(fields[12])
            seconds[int(fields[1]) == root_pid] = ticks / os.sysconf("SC_CLK_TCK")
    return [seconds[False], seconds.get(True, 0)]


def execute_runs(client: mailrun.Client, workflow: str, plan: Plan, run_count: int) -> list[int]:
    run_ids = [str(uuid.uuid4()) for _ in range(run_count)]
    for run_id in run_ids:
        client.start(run_id, workflow, plan)
    for index in range(plan.event_count):
        for run_id in run_ids:
            client.send(run_id, ITEM, Item(run_id, index))
    return [client.await_result(run_id, int, timeout=300) for run_id in run_ids]


def measure_worker(client: mailrun.Client, workflow: str, pid: int) -> str:
    def measure_cpu(plan: Plan, run_count: int) -> str:
        count = run_count * (plan.step_count or plan.event_count)
        before, start_time = read_cpu_seconds(pid), time.monotonic()
        execute_runs(client, workflow, plan, run_count)
        rate = count / (time.monotonic() - start_time)
        pairs = zip(before, read_cpu_seconds(pid), strict=True)
        return " + ".join(f"{(b - a) / count * 1e6:.0f}" for a, b in pairs) + f" µs at {rate:.0f}/s"

    def measure_replay(plan: Plan) -> str:
        nanos = [execute_runs(client, workflow, plan, 1)[0] for _ in range(3)]
        return f"{statistics.median(nanos) / (plan.step_count or plan.event_count) / 1000:.1f} µs"

    return (
        f"CPU a step {measure_cpu(Plan(step_count=100), 128)}; "
        f"CPU an event and step {measure_cpu(Plan(event_count=3, interleaved=True), 300)}; "
        f"replayed step {measure_replay(Plan(step_count=200))}; "
        f"replayed event {measure_replay(Plan(event_count=100))}"
    )


def compare_workers(worker_cpus: str) -> None:
    library = Path(os.environ["MAILRUN_HOME"], "lib")
    java_home = subprocess.check_output([library / "find-jdk"], text=True).strip()
    java_source = Path(__file__).with_name("CostWorker.java")
    commands = {
        "cost-java": [f"{java_home}/bin/java", "-XX:+UseG1GC", "-cp", f"{library}/*", java_source],
        "cost-python": [sys.executable, __file__, "--worker"],
    }
    workers = {
        name: subprocess.Popen(["taskset", "-c", worker_cpus, *command, name])
        for name, command in commands.items()
    }
    try:
        with mailrun.Client() as client:
            for label in ["warm-up", "warm-up", "1", "2", "3"]:
                for name, worker in workers.items():
                    print(label, name, measure_worker(client, name, worker.pid), flush=True)
    finally:
        for worker in workers.values():
            worker.terminate()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["--worker", workflow_name]:
            definition = mailrun.WorkflowDefinition(workflow_name, Plan, execute_plan)
            mailrun.Worker([definition], max_cached_handlers=0).run()
        case [cpus]:
            compare_workers(cpus)
        case _:
            sys.exit(__doc__)
