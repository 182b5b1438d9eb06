"""Hooks and logs, on three coordinators."""

import json
import shutil
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from carousel.client import Client
from carousel.protocol import commands as c
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

PATIENCE_S = 120
ONE = {"files": ["/raw/f000.dat"]}
COPY = ["cp", "{input}", "{output}/out"]
BAD_INPUT = 2


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("notices"))
    write_files(folder / "raw", 3, 1_000)
    shell.init("--time-scale", 5_000, "--coordinators", 3 if shutil.which("etcd") else 1)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
        yield shell


@pytest.fixture
def webhook():
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            notice = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status = server.status
            (server.taken if status == 200 else server.refused).append(notice)
            server.headers = self.headers
            server.may_answer.wait()
            self.send_response(status)
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.status, server.taken, server.refused = 200, [], []
        server.may_answer, server.url = (
            threading.Event(),
            f"http://127.0.0.1:{server.server_port}/hush",
        )
        server.may_answer.set()
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.may_answer.set()
        server.shutdown()


def wait(condition):
    return eventually(condition, PATIENCE_S)


def fail_over(carousel) -> None:
    members = carousel.client.status().coordinators
    carousel.local.kill(next(member.name for member in members if member.role == "leader"))
    carousel.local.start()
    carousel.local.wait_ready()


def drained(carousel) -> bool:
    return not any(hook.waiting for hook in carousel.client.hooks())


def test_an_alarm_and_an_end_are_each_told_once_across_failovers(carousel, webhook):
    (carousel.folder / "blocked").touch()
    carousel("submit", carousel.campaign("reco", COPY, ONE, destination={"url": "blocked"}))
    carousel("notify", "add", "chat", "--campaign", "reco", "--url", webhook.url)
    carousel("notify", "add", "file", "--campaign", "reco", "--", "sh", "-c", "cat >> ../told")
    wait(lambda: webhook.taken and drained(carousel))
    fail_over(carousel)
    wait(lambda: any("deliveries of reco" in alarm for alarm in carousel.client.status().alarms))
    carousel("notify", "test", "chat")
    wait(lambda: len(webhook.taken) == 2 and drained(carousel))
    (carousel.folder / "blocked").unlink()
    wait(lambda: len(webhook.taken) == 3 and drained(carousel))
    wait(lambda: len(webhook.taken) == 4 and drained(carousel))
    fail_over(carousel)
    carousel("notify", "test", "chat")
    wait(lambda: len(webhook.taken) >= 5 and drained(carousel))

    events = ["alarm_raised", "test", "campaign_ended", "alarm_cleared", "test"]
    assert [notice["event"] for notice in webhook.taken] == events
    assert webhook.taken[0]["alarm"]["kind"] == "delivery_failing" and webhook.taken[2]["complete"]
    assert "Authorization" not in webhook.headers
    told = map(json.loads, (carousel.folder / "told").read_text().splitlines())
    assert [notice["event"] for notice in told] == [event for event in events if event != "test"]


def test_a_notice_that_was_on_its_way_at_a_failover_is_marked_as_a_repeat(carousel, webhook):
    carousel.client.command(c.SetHook(name="slow", url=webhook.url, on=["ends"]))
    webhook.may_answer.clear()
    carousel("submit", carousel.campaign("quick", COPY, ONE))
    wait(lambda: webhook.taken)
    fail_over(carousel)
    webhook.may_answer.set()
    wait(lambda: drained(carousel))
    first, second = webhook.taken
    assert (first["campaign"], first["maybe_repeat"]) == ("quick", False)
    assert second == first | {"maybe_repeat": True}
    carousel("notify", "remove", "slow")


def test_a_hook_that_fails_is_named_and_gets_what_it_missed(carousel, webhook):
    webhook.status = 500
    hooks = {
        "web": ["--url", webhook.url],
        "run": ["--", "sh", "-c", "echo no $0 >&2; exit 3", "/hush"],
    }
    for name, words in (hooks | {"gone": ["--", "no-such-program"]}).items():
        carousel("notify", "add", name, "--only", "ends", *words)
        carousel("notify", "test", name)
    for cause in ("answers 500", "status 3, and the leader's log", "no program no-such-program"):
        wait(lambda cause=cause: cause in "".join(carousel.client.status().alarms))
    assert "hush" not in carousel("status") + carousel("notify", "list") + carousel("decisions")
    logs = "".join(path.read_text() for path in carousel.folder.glob("cluster/logs/c*.log"))
    assert '"said":"no /***"' in logs and "hush" not in logs
    webhook.status = 200
    carousel("notify", "add", "run", "--only", "ends", "--url", webhook.url)
    carousel("notify", "remove", "gone")
    wait(lambda: drained(carousel) and "hook" not in "".join(carousel.client.status().alarms))
    assert sorted(notice["text"].partition(" [")[0][-3:] for notice in webhook.taken) == [
        "run",
        "web",
    ]
    for name in hooks:
        carousel("notify", "remove", name)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ([], "either"),
        (["--url", "chat.example.org"], "http://"),
        (["--url", "http://127.0.0.1:1", "--", "true"], "either"),
        (["--campaign", "nope", "--", "true"], "no campaign"),
    ],
)
def test_a_bad_hook_is_refused(carousel, words, cause):
    assert cause in carousel("notify", "add", "bad", *words, status=BAD_INPUT)
    assert "bad" not in [hook.name for hook in carousel.client.hooks()]


def test_a_log_can_be_seen_while_its_task_runs_and_after_it_has_committed(carousel):
    go = carousel.folder / "go"
    script = f"echo begun; until [ -e {go} ]; do sleep .1; done; echo ended >&2"
    command = ["sh", "-c", f"{script}; head -c 9000000 /dev/zero > {{output}}/a"]
    carousel("submit", carousel.campaign("talk", command, ONE, keep_logs=True))
    wait(lambda: carousel.client.task_log("talk", "0").text == "begun\n")
    fail_over(carousel)
    wait(lambda: carousel.client.task_log("talk", "0").source == "running")
    assert carousel.run("logs", "talk", "0").stdout == "begun\n"
    go.touch()
    carousel("wait", "talk")
    assert carousel.run("logs", "talk", "0").stdout == "begun\nended\n"
    carousel("outputs", "talk", "--fetch", "talk")
    assert [p.read_text() for p in carousel.folder.glob("talk/0/*.log")] == ["begun\nended\n"]


def test_a_long_log_keeps_both_its_ends(carousel):
    command = ["sh", "-c", "seq 2000000; echo x > {output}/a"]
    carousel("submit", carousel.campaign("long", command, ONE, keep_logs=True), "--wait")
    text = carousel.client.task_log("long", "0").text
    assert text.startswith("1\n2\n") and text.endswith("\n2000000\n") and "left out here" in text
    assert len(text) < 4_200_000


def test_a_log_is_no_output_and_is_kept_only_if_asked_for(carousel):
    chatty = carousel.campaign("chatty", ["echo", "hello"], ONE, keep_logs=True, retries=0)
    carousel("submit", chatty, "--wait", status=3)
    log = carousel.client.task_log("chatty", "0")
    assert log.source == "failed" and "empty output" in log.note and "hello" in log.text
    carousel("submit", carousel.campaign("plain", COPY, ONE), "--wait")
    assert "keep_logs" in carousel("logs", "plain", "0", status=1)
    carousel("logs", "plain", "7", status=BAD_INPUT)


def test_logs_can_be_kept_from_now_on_and_a_second_step_does_not_read_them(carousel):
    carousel("limit", "--drives", 0)
    command = ["sh", "-c", "echo hello; echo result > {output}/a"]
    carousel("submit", carousel.campaign("first", command, {"files": ["/raw/f002.dat"]}))
    carousel("amend", "first", "--keep-logs")
    carousel("limit", "--lift")
    merge, parent = ["cat", "{inputs}", ">", "all"], {"outputs_of": "first", "files_per_task": 5}
    carousel("submit", carousel.campaign("merge", merge, parent), "--wait")
    assert carousel.client.task_log("first", "0").text == "hello\n"
    carousel("outputs", "merge", "--fetch", "merged", "--path", "{file}")
    assert (carousel.folder / "merged/all").read_text() == "result\n"


def test_a_webhook_is_reached_through_its_proxy(carousel, webhook):
    add = "notify", "add", "far", "--only", "ends", "--url", "http://chat.invalid/in", "--proxy"
    carousel(*add, "proxy:3128", status=BAD_INPUT)
    carousel(*add, webhook.url.removesuffix("/hush"))
    carousel("notify", "test", "far")
    wait(lambda: webhook.taken)
    carousel("notify", "remove", "far")
    assert webhook.headers["Host"] == "chat.invalid"
