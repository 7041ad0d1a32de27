#!/usr/bin/env python3
"""Checks the output directory of record.py. Labels are promise IDs.

Exit status: 0 if every check held, 1 otherwise.
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

ACKNOWLEDGED = ("accepted", "duplicate")
UNKNOWN = ("unknown", "outcome_unknown", "internal_error")
CLOSED = ("completed", "failed", "cancelled")
check_counts = Counter()
violations = defaultdict(list)


def check_condition(label, condition, *details):
    check_counts[label] += 1
    if not condition:
        violations[label].append(details)


def select_kind(records, kind):
    return [record for record in records if record["kind"] == kind]


def list_sent_events(run):
    return [event for event in run["events"] if not event["name"].startswith("mailrun:child:")]


def check_sends(run, records):
    events = {event["referenceId"]: event for event in run["events"]}
    check_condition("P2", len(events) == len(run["events"]), run["runId"])
    check_condition("SEND-2 gaps", [event["sequence"] for event in run["events"]] == list(range(1, run["eventCount"] + 1)), run["runId"])
    sends = select_kind(records, "send")
    attempts = defaultdict(list)
    for send in sends:
        attempts[send["reference"]].append(send)
    first_start, first_acknowledgement = {}, {}
    for reference, group in attempts.items():
        event = events.get(reference)
        acknowledged = [send for send in group if send["answer"] in ACKNOWLEDGED]
        check_condition("P2 accepted once", sum(send["answer"] == "accepted" for send in group) <= 1, group)
        for send in acknowledged:
            check_condition("P1", event and event["sequence"] == send["sequence"], send, event)
            if event:
                check_condition("SEND-4", send["conflict"] == (send["name"] != event["name"]), send, event)
                check_condition("TIME-1", event["acceptedAt"] <= send["end"] + 1, send, event)
        if event:
            causes = [send for send in group if send["answer"] in ACKNOWLEDGED + UNKNOWN and send["name"] == event["name"]]
            check_condition("SEND-1", causes, event, group)
            first_start[reference] = min(send["start"] for send in causes or group)
            first_acknowledgement[reference] = min((send["end"] for send in acknowledged), default=float("inf"))
            for send in group:
                if send["answer"] in ("run_closed", "event_closed"):
                    check_condition("CLIENT-5", send["answer"] == "event_closed" and send["name"] != event["name"]
                                    and send["start"] <= first_acknowledgement[reference], send, event)
    latest_start, last_order = 0, {}
    for event in run["events"]:
        reference = event["referenceId"]
        if reference in first_start:
            check_condition("SEND-2 order", latest_start <= first_acknowledgement[reference], run["runId"], event)
            latest_start = max(latest_start, first_start[reference])
            send = attempts[reference][0]
            if send["order"] and send["answer"] in ACKNOWLEDGED:
                check_condition("CLIENT-2", last_order.get(send["process"], 0) < send["order"], send, last_order.get(send["process"]))
                last_order[send["process"]] = send["order"]
    if run["workflow"] in ("sink", "churn"):
        return first_acknowledgement
    exists_time = min([record["end"] for record in records if record.get("answer") in ("started", *ACKNOWLEDGED)], default=float("inf"))
    for record in records:
        answer = record.get("answer")
        if answer in ("run_closed", "cancel_requested", "terminated") or record.get("status") in CLOSED:
            check_condition("P3", latest_start <= record["end"], record)
        if answer == "run_not_found" or record.get("eventCount") == -1:
            check_condition("READ-1 not found", record["start"] <= exists_time, record)
        if answer == "terminated":
            check_condition("END-9", run["terminated"] and run["status"] == "cancelled", record)
    reads = select_kind(records, "read")
    for read in reads:
        minimum = max([send["sequence"] for send in sends if send["answer"] in ACKNOWLEDGED and send["end"] < read["start"]]
                      + [other["eventCount"] for other in reads if other["end"] < read["start"]], default=-1)
        check_condition("READ-1 count", minimum <= read["eventCount"] <= run["eventCount"], read)
        if read["status"] in CLOSED or any(other["status"] in CLOSED and other["end"] < read["start"] for other in reads):
            check_condition("READ-1 status", read["status"] == run["status"], read)
    return first_acknowledgement


def check_waits(run, records):
    """Compares what handlers saw with the mailbox, and returns the sequences that they read."""
    by_index = defaultdict(list)
    for wait in select_kind(records, "wait"):
        by_index[wait["index"]].append(wait)
    read_sequences = []
    for _, observations in sorted(by_index.items()):
        wait = min(observations, key=lambda observation: observation["end"])
        check_condition("P4", all(other["sequences"] == wait["sequences"] for other in observations), observations)
        unread = [event for event in run["events"] if event["name"] in wait["names"].split(",") and event["sequence"] not in read_sequences]
        check_condition("P5", wait["sequences"] == [event["sequence"] for event in unread[:len(wait["sequences"])]], wait)
        read_sequences += wait["sequences"]
        if not wait["sequences"]:
            previous = [other["end"] for other in by_index.get(wait["index"] - 1, [])]
            opened_after = min(previous or [record["start"] for record in select_kind(records, "start")] or [0])
            check_condition("P6 duration", wait["end"] >= opened_after + wait["timeout"], wait, opened_after)
            if wait["closes"]:
                check_condition("WAIT-5", not unread, wait, unread)
    for drain in select_kind(records, "drain")[:1]:
        check_condition("END-10", sorted(read_sequences + drain["sequences"]) == [event["sequence"] for event in list_sent_events(run)], drain)
        read_sequences += drain["sequences"]
    return by_index, read_sequences


def check_history(run, observations, first_acknowledgement, timeouts, holds):
    index = 3 * bool(any(index < 3 for index in observations) and run.get("input") == 3)
    read_sequences = [sequence for earlier in range(index) for sequence in observations[earlier][0]["sequences"]]
    for entry in run["history"]:
        if entry["type"] != "wait" or not set(entry["names"]) & {"a", "b"}:
            continue
        sequences = [event["sequence"] for event in entry.get("events", [])]
        for wait in observations.get(index, [])[:1]:
            check_condition("P4 history", wait["sequences"] == sequences, wait, entry)
        if entry["outcome"] == "timeout":
            for wait in observations.get(index, []):
                if wait["timeout"]:
                    check_condition("P6 deadline", wait["end"] >= entry["deadline"], wait, entry)
            for event in run["events"]:
                if event["name"] in entry["names"] and event["sequence"] not in read_sequences and entry["deadline"] - entry["openedAt"] > 0:
                    check_condition("P6 event wins", min(event["acceptedAt"], first_acknowledgement.get(event["referenceId"], float("inf")))
                                    >= entry["deadline"], run["runId"], entry, event)
            handler_time = min((wait["end"] for wait in observations.get(index, [])), default=entry["recordedAt"])
            for hold in holds:
                check_condition("WAIT-11", not (hold["isConfirmed"] and hold["heldTime"] < entry["recordedAt"] < handler_time < hold["releaseTime"]), hold, entry)
            timeouts.append((max([entry["deadline"]] + [hold["end"] for hold in holds]), entry["recordedAt"], handler_time, run["runId"]))
        elif sequences and not holds:
            check_condition("WAIT-3", entry["events"][0]["acceptedAt"] < max(entry["deadline"], entry["openedAt"] + 1), run["runId"], entry)
        read_sequences += sequences
        index += 1


def check_effects(run, records, sinks, step_keys, worker_faults):
    steps = defaultdict(list)
    for step in select_kind(records, "step"):
        steps[step["index"]].append(step)
        check_condition("STEP-2 distinct", step_keys.setdefault(step["key"], (step["run"], step["index"])) == (step["run"], step["index"]), step)
    for group in steps.values():
        check_condition("STEP-2 stable", len({step["key"] for step in group}) == 1, group)
        if group[0]["atMostOnce"]:
            check_condition("STEP-8", len(group) == 1, group)
        check_condition("STEP-3", len(group) == 1 or any(
            fault["worker"] == step["process"] and fault["fault"] != "stop-worker" and -8000 < step["end"] - fault["end"] < 10_000
            for fault in worker_faults for step in group), group[-1], group[:-1])
    for failure in {failure["index"]: failure for failure in reversed(select_kind(records, "step_failed"))}.values():
        check_condition("STEP-8 unknown", any(-8000 < failure["end"] - fault["end"] < 20_000 for fault in worker_faults), failure)
    for entry in run["history"]:
        if entry["type"] == "step" and "result" in entry:
            check_condition("STEP-1", entry["result"] in [step["nonce"] for step in steps[int(entry["name"][4:])]], run["runId"], entry)
    for transfer in select_kind(records, "transfer"):
        check_condition("CHILD-1 send", sinks[f"{transfer['run']}/{transfer['index']}"]
                        == ([(transfer["sink"], transfer["sequence"])] if transfer["sequence"] else []), transfer)
    for child in select_kind(records, "child"):
        check_condition("CHILD-1 child", child["isCorrect"], child)
    check_condition("HTTP-2", not select_kind(records, "wrong_payload"), run["runId"])


def check_chain(run, records):
    """Compares the checksums that the steps saw, and the run's result, with the recorded step results."""
    entries = [entry for entry in run["history"] if entry["type"] == "step" and "result" in entry]
    results = {int(entry["name"][4:]): int(entry["result"], 16) for entry in entries}
    check_condition("STEP-1 one result", len(results) == len(entries), run["runId"])
    # The handler gets no result of a round in which an at-most-once step ended as unknown.
    failed_rounds = {int(entry["name"][4:]) // 3 for entry in run["history"] if entry["type"] == "step" and int(entry["name"][4:]) not in results}
    check_condition("STEP-8 recorded", failed_rounds == {failure["index"] for failure in select_kind(records, "step_failed")}, run["runId"])

    def compute_checksum(round_count):
        return sum(result * (index // 3 + 1) for index, result in results.items() if index // 3 < round_count and index // 3 not in failed_rounds)

    for step in select_kind(records, "step"):
        check_condition("STEP-1 durable", step["checksum"] == compute_checksum(step["index"] // 3), step)
    check_condition("END-2 chain", run["status"] == "completed" and run["result"] == compute_checksum(float("inf")), run["runId"], run["status"])


def check_resends(run, records, sinks):
    by_source = defaultdict(list)
    for resend in select_kind(records, "resend"):
        by_source[resend["source"]].append(resend)
    for source, group in by_source.items():
        event, copies = run["events"][source - 1], sinks[f"resent/{run['runId']}/{source}"]
        recorded_copies = [(event["resentToRunId"], event.get("resentSequence"))] if event.get("resentToRunId") else []
        check_condition("DEAD-6", copies == recorded_copies, run["runId"], event, copies)
        for resend in group:
            if resend["result"] in ACKNOWLEDGED:
                check_condition("DEAD-6 answer", copies == [(resend["target"], resend["sequence"])], resend, copies)
            elif resend["result"] == "acknowledged":
                check_condition("DEAD-5 acknowledged", event.get("acknowledged") or copies, resend, event)
        for target, _ in copies:
            check_condition("DEAD-7", any(resend["target"] == target and resend["result"] in ACKNOWLEDGED + UNKNOWN for resend in group), group)


def check_close(run, records, read_sequences):
    check_condition("END-2", run["status"] in CLOSED, run["runId"], run["status"], run["openWait"])
    if run["status"] == "cancelled":
        requests = select_kind(records, "terminate" if run["terminated"] else "cancel")
        check_condition("HTTP-4", any(request["answer"] in ("terminated", "cancel_requested", *UNKNOWN) for request in requests), run["runId"], requests)
    if run["status"] == "failed":
        check_condition("HANDLER-1", run["failure"]["message"] == "planned failure", run["runId"], run["failure"]["message"])
    if run["status"] in CLOSED and not run["terminated"]:
        for event in list_sent_events(run):
            if event["sequence"] in read_sequences:
                expected = ["read", "dead_letter"] if run["status"] == "failed" else ["read"]
            else:
                expected = ["dead_letter" if run["workflow"] == "plain" else "discarded" if event["name"] == "noise" else "forwarded"]
            check_condition("DEAD-1", event["state"] in expected, run["runId"], event, expected)
    forwarded = [event["referenceId"] for event in run["events"] if event["state"] == "forwarded"]
    if forwarded:
        check_condition("CHILD-7", (run.get("followUp") or {}).get("result") == forwarded, run["runId"], forwarded, run.get("followUp"))


def check_delays(faults, timeouts, sends):
    """Prints the longest delays of each fault, and checks P7 against the end of the latest fault."""
    for deadline, recorded_time, _, run_id in timeouts:
        recovery_time = max([deadline] + [fault["end"] for fault in faults if fault["start"] <= recorded_time])
        check_condition("P7", recorded_time - recovery_time <= 5000, run_id, deadline, recorded_time - deadline)
    for fault, next_start in zip(faults, [fault["start"] for fault in faults[1:]] + [float("inf")]):
        period = [timeout for timeout in timeouts if fault["start"] <= timeout[0] < next_start]
        period_sends = [send for send in sends if fault["start"] <= send["start"] < next_start]
        print(f"{fault['start'] // 1000 % 10000} {fault['fault']:46} fault {fault['end'] - fault['start']:5}"
              f" decided {max((timeout[1] - timeout[0] for timeout in period), default=0):5}"
              f" handler {max((timeout[2] - timeout[0] for timeout in period), default=0):5}"
              f" send {max((send['end'] - send['start'] for send in period_sends if send['process'].startswith('load')), default=0):5} ms")


def main():
    directory = Path(sys.argv[1])
    final = json.loads((directory / "final.json").read_text())
    all_records = sorted((json.loads(line) for path in directory.glob("*.jsonl") for line in path.open() if line.endswith("\n")),
                         key=lambda record: record["end"])
    by_run, sinks, step_keys, timeouts = defaultdict(list), defaultdict(list), {}, []
    for record in all_records:
        by_run[record.get("run")].append(record)
    runs = {run_id: run for run_id, run in final["runs"].items() if run}
    for run in runs.values():
        for event in run["events"]:
            sinks[event["name"]].append((run["runId"], event["sequence"]))
    for run_id in final["runs"]:
        run, records = runs.get(run_id), by_run[run_id]
        if not run:
            check_condition("P1 start", not any(record.get("answer") in ("started", "already_exists", *ACKNOWLEDGED) for record in records), run_id)
            continue
        check_condition("SEND-1 start", not any(record["answer"] == "refused" for record in select_kind(records, "start")), run_id)
        first_acknowledgement = check_sends(run, records)
        if run["workflow"] == "churn":
            reads = select_kind(records, "churn")
            check_condition("CHILD-8", all(read["sequence"] == read["position"] for read in reads), run_id)
            check_condition("END-2 churn", len({read["sequence"] for read in reads}) == run["eventCount"], run_id)
            check_condition("HTTP-2", not select_kind(records, "wrong_payload"), run_id)
        elif run["workflow"] == "chain":
            check_chain(run, records)
            check_effects(run, records, sinks, step_keys, select_kind(by_run[None], "worker_fault"))
        elif run["workflow"] != "sink":
            observations, read_sequences = check_waits(run, records)
            check_history(run, observations, first_acknowledgement, timeouts, select_kind(records, "hold"))
            check_effects(run, records, sinks, step_keys, select_kind(by_run[None], "worker_fault"))
            check_resends(run, records, sinks)
            check_close(run, records, read_sequences)
    listed_runs = Counter(run["runId"] for run in final["listedRuns"])
    for run_id in runs:
        check_condition("READ-2", listed_runs[run_id] == 1, run_id)
    starts = [start for start in select_kind(all_records, "start") if start["answer"] == "started" and start["run"] in runs]
    for listing in select_kind(by_run[None], "listing"):
        counts = Counter(listing["runIds"])
        missing_ids = [start["run"] for start in starts if start["end"] < listing["start"]
                       and runs[start["run"]]["workflow"] == listing["workflow"] and start["run"] not in counts]
        check_condition("READ-2 under load", not missing_ids and len(counts) == len(listing["runIds"]),
                        listing["start"], missing_ids[:5], counts.most_common(1))
    expected_letters = Counter((run_id, event["sequence"]) for run_id, run in runs.items() for event in run["events"]
                               if event["state"] == "dead_letter" and not event.get("acknowledged") and not event.get("resentToRunId"))
    listed_letters = Counter((letter["runId"], letter["sequence"]) for letter in final["deadLetters"])
    check_condition("DEAD-5", expected_letters == listed_letters, expected_letters - listed_letters, listed_letters - expected_letters)
    check_condition("END-2 all closed", not final["openRuns"], len(final["openRuns"]), final["openRuns"][:3])
    check_condition("cluster recovers", not select_kind(by_run[None], "unhealthy"))
    sends = select_kind(all_records, "send")
    check_delays(select_kind(by_run[None], "fault"), timeouts, sends)
    print("runs", len(runs), "answers", dict(Counter(send["answer"] for send in sends)))
    print("exits", [(record["end"] // 1000 % 10000, record["node"], record["status"]) for record in select_kind(by_run[None], "exit")])
    print("checks", sum(check_counts.values()), dict(check_counts) if "--verbose" in sys.argv else "")
    for label, details in violations.items():
        print(f"VIOLATION {label}: {len(details)} of {check_counts[label]}")
        for detail in details[:: max(1, len(details) // 3)][:4]:
            print("   ", str(detail)[:700])
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
