"""A workflow whose handler each test supplies, and workers in processes of their own."""

import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from conformance import wait_for_match

import mailrun
from mailrun import Client, EventKey, WorkflowContext

TIMEOUT = 90
Handler = Callable[[WorkflowContext], object]
Runner = Callable[[Handler], str]
handlers_by_run_id: dict[str, Handler] = {}
SIGNAL = EventKey("signal", None)


@mailrun.workflow(f"python-test-{os.getpid()}", discard_unread=[SIGNAL])
def dispatching_workflow(context: WorkflowContext, _: None) -> object:
    return handlers_by_run_id[context.run_id](context)


def await_state(client: Client, run_id: str, **pattern: object) -> None:
    wait_for_match(
        pattern, lambda: vars(client.describe(run_id)) | {"started_at": 0, "closed_at": 0}
    )


def start_script(tmp_path: Path, source: str) -> subprocess.Popen[str]:
    (tmp_path / "host.py").write_text(source)
    command = [sys.executable, str(tmp_path / "host.py"), tmp_path.name + str(os.getpid())]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
