#!/usr/bin/env python3
"""Runs the faults of record.py with reused run IDs, and writes a record for check_storms.py.

Pass a short retention with --node-option. The fault storm+NAME injects NAME at the deadline of STORM_SIZE waits.
"""

import os
import subprocess
import time

import record
from record import JAVA_HOME, MAILRUN_HOME, SOURCE_DIRECTORY, get_time_ms, list_items

STORM_SIZE = int(os.environ.get("STORM_SIZE", "50000"))


class StormCluster(record.Cluster):
    def start_process(self, name, command, group=None, **variables):
        return super().start_process(name, ["StormApplication" if part == "Application" else part for part in command], group, **variables)

    def inject_fault(self, fault):
        if fault == "none":
            time.sleep(5)
        elif fault == "hold":
            for action in ("hold", "release") * 2:
                self.call_api("POST", f"/v1/cluster/timeouts/{action}", {})
                time.sleep(self.random.random() * 2)
        else:
            return super().inject_fault(fault)
        return fault

    def record_history(self):
        subprocess.run([JAVA_HOME / "bin" / "javac", "-proc:none", "-d", ".", "-cp", f"{MAILRUN_HOME}/lib/*",
                        *SOURCE_DIRECTORY.glob("*.java")], check=True)
        self.form_cluster()
        end_time = get_time_ms() + self.options.seconds * 1000
        senders, faults = [self.start_java("load", end_time)], []
        time.sleep(8)
        while get_time_ms() < end_time - 10_000:
            faults = faults or self.random.sample(self.options.faults, len(self.options.faults))
            prefix, _, fault = faults.pop().rpartition("+")
            if prefix:
                senders.append(self.start_java("storm", STORM_SIZE, get_time_ms() + 12_000))
                time.sleep(self.random.uniform(11, 12.5))
            start = get_time_ms()
            description = self.inject_fault(fault)
            self.write_record("fault", start=start, fault=f"{prefix} {description}")
            self.wait_until_healthy(45)
            time.sleep(self.options.gap)
        for sender in senders:
            sender.wait()
        for _ in range(40):
            open_runs = [run for status in ("running", "parked") for run in list_items(list(self.nodes), f"/v1/runs?status={status}", "runs")
                         if run["workflow"] not in record.ENDLESS_WORKFLOWS]
            time.sleep(1.5)
            if not open_runs:
                break
        self.write_record("final", openRuns=open_runs, deadLetters=list_items(list(self.nodes), "/v1/dead-letters", "deadLetters"))


if __name__ == "__main__":
    record.Cluster = StormCluster
    record.main()
