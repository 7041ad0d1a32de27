"""The sidecar keeps an event only while the handler refers to it."""

from worker_support import SIGNAL, TIMEOUT, Runner

from mailrun import Client, WorkflowContext


def test_only_unreachable_events_are_released(client: Client, start_run: Runner) -> None:
    def read_events(context: WorkflowContext) -> list[str]:
        kept = context.wait_for(SIGNAL)
        dropped_reference = dict(context.wait_for(SIGNAL)._reference)
        context.current_time()
        outcomes = []
        for reference in (kept._reference, dropped_reference):
            try:
                context._execution.call("readPayload", **reference)
                outcomes.append("kept")
            except ValueError:
                outcomes.append("released")
        return outcomes

    run_id = start_run(read_events)
    for _ in range(2):
        client.send(run_id, SIGNAL, {})

    assert client.await_result(run_id, list[str], timeout=TIMEOUT) == ["kept", "released"]
