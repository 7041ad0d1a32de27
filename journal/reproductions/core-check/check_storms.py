#!/usr/bin/env python3
"""Checks the output directory of record_storms.py. --plant adds violations to the loaded record.

Exit status: 0 if every check held, 1 otherwise.
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from check import check_condition, check_counts, select_kind, violations


def group_records(records, kind, *fields):
    groups = defaultdict(list)
    for record in select_kind(records, kind):
        groups[tuple(record[field] for field in fields)].append(record)
    return groups


def plant_violations(records):
    read = next(record for record in select_kind(records, "read") if record["run"].startswith("reader"))
    outcome = next(record for record in select_kind(records, "outcome") if record["isTimeout"])
    send = {"kind": "send", "run": "planted", "end": 0, "sequence": 1}
    records += [{**send, "token": "planted", "answer": "accepted"}, {**send, "token": read["token"], "answer": "run_closed"},
                {**read, "instance": 0, "sequence": 2}, {**outcome, "end": outcome["deadline"] - 1},
                {**outcome, "isTimeout": False}, {"kind": "start", "run": "planted"}]


def main():
    records = sorted((json.loads(line) for path in Path(sys.argv[1]).glob("*.jsonl") for line in path.open() if line.endswith("\n")),
                     key=lambda record: record["end"])
    if "--plant" in sys.argv:
        plant_violations(records)
    reads, outcomes = group_records(records, "read", "token"), group_records(records, "outcome", "run")
    for token, sends in group_records(records, "send", "token").items():
        source = "child" if token[0].endswith("child") else token[0].split("-")[0].rstrip("0123456789")
        copies = {(read["run"], read["instance"], read["sequence"]) for read in reads[token]}
        check_condition(f"P2 {source}", len(copies) <= 1, sends[0], copies)
        for send in sends:
            if send["answer"] == "accepted":
                check_condition(f"P1 {source}", any("follow-up" in run_id or sequence == send["sequence"] for run_id, _, sequence in copies), send, copies)
            elif send["answer"] != "unknown":
                check_condition(f"SEND-1 {source}", not copies, send, copies)
    for instance, group in group_records(records, "read", "run", "instance").items():
        sequences = sorted(sequence for sequence, _ in {(read["sequence"], read["token"]) for read in group})
        check_condition("P5", sequences == list(range(1, len(sequences) + 1)), instance, sequences)
    for group in outcomes.values():
        check_condition("P4", len({(outcome["isTimeout"], outcome["instance"]) for outcome in group}) == 1, group)
        check_condition("P6", all(outcome["end"] >= outcome["deadline"] for outcome in group if outcome["isTimeout"]), group)
    for run_id in group_records(records, "start", "run"):
        check_condition("END-2", run_id in outcomes, run_id)
    final = select_kind(records, "final")[0]
    check_condition("END-2 all closed", not final["openRuns"], len(final["openRuns"]), final["openRuns"][:2])
    check_condition("DEAD-1", not final["deadLetters"], len(final["deadLetters"]), final["deadLetters"][:2])
    check_condition("cluster recovers", not select_kind(records, "unhealthy"))
    faults = select_kind(records, "fault")
    timeouts = [group[0] for group in outcomes.values() if group[0]["isTimeout"] and group[0]["instance"] < group[0]["deadline"]]
    for timeout in timeouts:
        if timeout["run"].startswith("probe"):
            recovery_time = max([timeout["deadline"]] + [fault["end"] for fault in faults if fault["start"] <= timeout["end"] and "none" not in fault["fault"]])
            check_condition("WAIT-10", timeout["end"] - recovery_time <= 5000, timeout)
    for fault in faults:
        delays = {prefix: max((timeout["end"] - timeout["deadline"] for timeout in timeouts if timeout["run"].startswith(prefix)
                               and fault["start"] - 1000 <= timeout["deadline"] <= fault["end"] + 2000), default=0) for prefix in ("probe", "storm")}
        print(f"{fault['start'] // 1000 % 10000} {fault['fault']:46} fault {fault['end'] - fault['start']:5} ms, handler delays {delays}")
    print("waits", len(outcomes), "answers", dict(Counter(send["answer"] for send in select_kind(records, "send"))))
    print("exits", select_kind(records, "exit"), "checks", sum(check_counts.values()))
    for label, details in violations.items():
        print(f"VIOLATION {label}: {len(details)} of {check_counts[label]}")
        for detail in details[:: max(1, len(details) // 3)][:4]:
            print("   ", str(detail)[:900])
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
