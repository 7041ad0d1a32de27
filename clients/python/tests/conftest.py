"""Tests with `cluster` or `client` use the node of MAILRUN_URL, and the sidecar of MAILRUN_HOME.

PythonPackageTest in tools/python-tests provides both.
"""

import os
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
from conformance import send_request, wait_for_match
from worker_support import TIMEOUT, Handler, Runner, dispatching_workflow, handlers_by_run_id

import mailrun
from mailrun import Client, Worker

os.environ["PYTHONPATH"] = str(Path(mailrun.__file__).parent.parent)


@pytest.fixture(scope="session")
def cluster() -> None:
    if "MAILRUN_URL" not in os.environ:
        pytest.fail("MAILRUN_URL must name a node for this test")

    def initialize_cluster() -> object:
        send_request("POST", "/v1/cluster/init", '{"nodeCount": 1, "partitionCount": 1}')
        return send_request("GET", "/v1/runs/absent")

    wait_for_match({"code": "run_not_found"}, initialize_cluster)


@pytest.fixture
def client(cluster: None) -> Iterator[mailrun.Client]:
    with mailrun.Client(request_timeout=90) as client:
        yield client


@pytest.fixture
def run_id() -> str:
    """It has characters that a URL must escape."""
    return f"ä/b ?+%#{uuid.uuid4()}"


@pytest.fixture(scope="module")
def worker(cluster: None) -> Iterator[Worker]:
    with Worker([dispatching_workflow]) as worker:
        assert worker.await_attached(TIMEOUT)
        yield worker


@pytest.fixture
def start_run(worker: Worker, client: Client, run_id: str) -> Runner:
    def start_handler(handler: Handler) -> str:
        handlers_by_run_id[run_id] = handler
        assert client.start(run_id, dispatching_workflow.name, labels={"test": run_id}).is_new
        return run_id

    return start_handler
