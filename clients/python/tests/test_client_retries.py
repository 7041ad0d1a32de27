"""The client against a scripted server, which can lose answers."""

import json
import socket
import threading
from collections.abc import Callable, Iterator
from http.client import HTTPConnection, HTTPResponse
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from mailrun import Client, EventKey, OutcomeUnknownError, PayloadDecodeError, RequestRefusedError

EVENT = EventKey("x", int)
LOST = (0, {})
DUPLICATE = (200, {"outcome": "duplicate", "sequence": 1, "conflict": False})


def create_problem(status: int, code: str) -> tuple[int, dict[str, object]]:
    return status, {"code": code, "detail": "text"}


class ScriptedServer(HTTPServer):
    """Gives `answers` in order, and then repeats the last."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.answers: list[tuple[int, object]] = []
        self.requests: list[tuple[str, str | None]] = []


class ScriptedHandler(BaseHTTPRequestHandler):
    server: ScriptedServer

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        answers, requests = self.server.answers, self.server.requests
        status, document = answers[min(len(requests), len(answers) - 1)]
        requests.append((self.path, self.headers["Authorization"]))
        if status:
            self.send_response(status)
            self.send_header("Retry-After", "3600")
            self.end_headers()
            is_text = isinstance(document, bytes)
            self.wfile.write(document if is_text else json.dumps(document).encode())

    def do_GET(self) -> None:
        self.do_POST()


@pytest.fixture
def server() -> Iterator[ScriptedServer]:
    with ScriptedServer() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def refusing_url() -> Iterator[str]:
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{unlistening_socket.getsockname()[1]}"


def test_client_port_is_refused_without_an_unknown_outcome() -> None:
    def send_preamble(listener: socket.socket) -> None:
        with listener.accept()[0] as connection:
            connection.sendall(b"MRUN\0\0\0\1")
            connection.shutdown(socket.SHUT_WR)
            while connection.recv(4096):
                pass

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=send_preamble, args=(listener,), daemon=True).start()
        client = Client(f"http://127.0.0.1:{listener.getsockname()[1]}")
        with pytest.raises(RequestRefusedError, match="use the HTTP port"):
            client.send("r", EVENT, 1)


def test_retries_keep_the_generated_reference_id(server: ScriptedServer, refusing_url: str) -> None:
    server.answers = [LOST, create_problem(503, "outcome_unknown"), (502, "proxy"), DUPLICATE]
    result = Client([refusing_url, server.url], request_timeout=90).send("r", EVENT, 1)
    expected_path = f"/v1/runs/r/events/x?referenceId={result.reference_id}"
    assert [path for path, _ in server.requests] == [expected_path] * 4
    assert result.outcome == "duplicate"


@pytest.mark.parametrize(
    "first",
    [LOST, create_problem(500, "internal_error"), (504, "proxy"), create_problem(504, "timeout")],
)
@pytest.mark.parametrize(
    "last",
    [
        create_problem(404, "run_not_found"),
        create_problem(429, "overloaded"),
        create_problem(409, "run_closed"),
        create_problem(409, "event_closed"),
    ],
)
@pytest.mark.parametrize("method", [Client.send, Client.send_to_key])
def test_refusal_does_not_hide_an_unknown_attempt(
    server: ScriptedServer,
    first: tuple[int, object],
    last: tuple[int, object],
    method: Callable[..., object],
) -> None:
    server.answers = [first, last]
    with pytest.raises(OutcomeUnknownError) as raised:
        method(Client(server.url, request_timeout=90), "r", EVENT, 1, reference_id="evt")
    assert raised.value.reference_id == "evt"
    assert len(server.requests) == 2


@pytest.mark.parametrize("code", ["run_closed", "event_closed", "other"])
def test_definite_refusal(server: ScriptedServer, code: str) -> None:
    server.answers = [create_problem(503, "unavailable"), create_problem(409, code)]
    with pytest.raises(RequestRefusedError) as raised:
        Client(server.url, request_timeout=90).send("r", EVENT, 1)
    assert (raised.value.code, raised.value.is_retryable) == (code, False)


def test_unreachable_node_is_a_retryable_refusal(refusing_url: str) -> None:
    with pytest.raises(RequestRefusedError) as raised:
        Client(refusing_url, request_timeout=0.1).send("r", EVENT, 1)
    assert (raised.value.code, raised.value.is_retryable) == ("unavailable", True)


@pytest.mark.parametrize(
    ("last", "expected"),
    [
        ((200, {"outcome": "duplicate", "replyState": "replied", "reply": 2}), ("replied", 2)),
        (create_problem(404, "run_not_found"), ("pending", None)),
    ],
)
def test_request_waits_again_after_a_failover(
    server: ScriptedServer, last: tuple[int, object], expected: object
) -> None:
    server.answers = [(202, {"outcome": "accepted", "sequence": 1, "replyState": "pending"}), last]
    reply = Client(server.url).request("r", EVENT, 1, int, timeout=90)
    assert (reply.state, reply.value) == expected
    assert reply.send.outcome == "accepted"


def test_listing_follows_empty_pages(server: ScriptedServer) -> None:
    run = {"runId": "r", "workflow": "w", "status": "running", "startedAt": 0, "closedAt": None}
    server.answers = [
        (200, {"runs": [], "nextPageToken": "t"}),
        LOST,
        (200, {"runs": [run], "nextPageToken": None}),
    ]
    assert [run.run_id for run in Client(server.url).list_runs(waiting_for="x")] == ["r"]
    assert server.requests[-1][0] == "/v1/runs?waitingFor=x&pageSize=1000&pageToken=t"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_token_file_as_editors_save_it(
    server: ScriptedServer, encoding: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "token").write_bytes("secret\r\n".encode(encoding))
    monkeypatch.setenv("MAILRUN_TOKEN_FILE", str(tmp_path / "token"))
    server.answers = [DUPLICATE]
    Client(server.url).send("r", EVENT, 1)
    assert server.requests[0][1] == "Bearer secret"


def test_bad_arguments_send_nothing(server: ScriptedServer) -> None:
    client = Client(server.url)
    with pytest.raises(ValueError, match="run_id must have 1 to 512 bytes"):
        client.describe("")
    with pytest.raises(ValueError, match="reference_id"):
        client.send("r", EVENT, 1, reference_id="")
    with pytest.raises(RequestRefusedError, match="payload_too_large"):
        client.send("r", EventKey("x", bytes), bytes(2**20 + 1))
    with pytest.raises(TypeError, match="label is not one of"):
        client.count_runs(label="a")
    with pytest.raises(ValueError, match="http"):
        Client("127.0.0.1:1")
    assert server.requests == []


def test_empty_token_file_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "token").write_text("\n")
    monkeypatch.setenv("MAILRUN_TOKEN_FILE", str(tmp_path / "token"))
    with pytest.raises(ValueError, match="token, the MAILRUN_TOKEN_FILE, is empty"):
        Client()


@pytest.mark.parametrize("result_type", [int | None, object, bytes, None])
def test_erased_result_is_an_error(server: ScriptedServer, result_type: object) -> None:
    server.answers = [(200, {"status": "completed", "result": None, "erasedAt": 1})]
    with pytest.raises(PayloadDecodeError, match="has been erased"):
        Client(server.url).await_result("r", result_type, timeout=0)


def test_result_is_decoded_from_its_own_text(server: ScriptedServer) -> None:
    result = b' {"a": 1e3, "a": "\\u00e4"}\n'
    server.answers = [(200, b'{"input":{"result":1},"result":%s,"status":"completed"}' % result)]
    assert Client(server.url).await_result("r", bytes, timeout=0) == result
    with pytest.raises(PayloadDecodeError, match="a key twice"):
        Client(server.url).await_result("r", dict, timeout=0)


def test_request_learns_the_outcome_before_it_waits_long(server: ScriptedServer) -> None:
    send = {"outcome": "accepted", "sequence": 1}
    server.answers = [(202, send | {"replyState": state}) for state in ("pending", "none")]
    assert Client(server.url).request("r", EVENT, 1, int, timeout=300).state == "none"
    waits = [int(path.rpartition("replyWaitMs=")[2]) for path, _ in server.requests]
    assert waits[0] <= 1000
    assert waits[1] <= 10_000


def test_unusable_url_is_skipped(server: ScriptedServer) -> None:
    server.answers = [(404, "proxy"), DUPLICATE]
    client = Client([f"{server.url}/wrong", server.url])
    assert [client.send("r", EVENT, 1).outcome for _ in range(2)] == ["duplicate"] * 2
    assert [path[:4] for path, _ in server.requests] == ["/wro", "/v1/", "/v1/"]


@pytest.mark.parametrize("failure", [LOST, create_problem(503, "not_initialized")])
def test_next_address_of_a_host_is_tried(
    server: ScriptedServer, failure: tuple[int, object], monkeypatch: pytest.MonkeyPatch
) -> None:
    connected_addresses = []
    connect = socket.create_connection
    resolve = socket.getaddrinfo

    def resolve_name(host: str, *arguments: object, **options: object) -> list[tuple[object, ...]]:
        if host != "nodes":
            return resolve(host, *arguments, **options)
        return [(0, 0, 0, "", (address, 0)) for address in ("first", "second")]

    def connect_to_server(address: tuple[str, int], *arguments: object) -> socket.socket:
        connected_addresses.append(address[0])
        return connect(("127.0.0.1", server.server_port), *arguments)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    monkeypatch.setattr(socket, "create_connection", connect_to_server)
    server.answers = [failure, DUPLICATE]
    client = Client("http://nodes", request_timeout=90)
    assert [client.send("r", EVENT, 1).outcome for _ in range(2)] == ["duplicate"] * 2
    assert connected_addresses == ["first", "second", "second"]


def test_timeout_doubles_for_a_slow_request(
    server: ScriptedServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    get_response = HTTPConnection.getresponse

    def respond_after_15_seconds(connection: HTTPConnection) -> HTTPResponse:
        timeout_seconds, response = connection.sock.gettimeout(), get_response(connection)
        if timeout_seconds < 15:
            assert len(server.requests) < 3
            raise TimeoutError
        return response

    monkeypatch.setattr(HTTPConnection, "getresponse", respond_after_15_seconds)
    server.answers = [(200, {"count": 7})]
    assert Client(server.url, request_timeout=90).count_runs() == 7


def test_timeout_applies_to_each_chunk_of_an_upload(
    server: ScriptedServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = HTTPConnection.send

    def send_100_kb_a_second(connection: HTTPConnection, data: bytes) -> None:
        assert len(data) / 100_000 < connection.sock.gettimeout()
        send(connection, data)

    monkeypatch.setattr(HTTPConnection, "send", send_100_kb_a_second)
    server.answers = [DUPLICATE]
    client = Client(server.url, request_timeout=90)
    assert client.send("r", EventKey("x", bytes), bytes(2**20)).outcome == "duplicate"
