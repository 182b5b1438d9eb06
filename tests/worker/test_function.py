"""A campaign's `function`, in a Python process that lives on for many tasks."""

import asyncio
import atexit
import os
import signal
import subprocess
import sys
import textwrap
from unittest.mock import Mock

import pytest

from carousel.errors import BadInput
from carousel.protocol import template
from carousel.protocol.shell import FUNCTION
from carousel.protocol.worker import Resources
from carousel.worker import fullness, function_host
from carousel.worker.outcomes import NoResult
from tests.support.bench import line_to_add
from tests.support.payloads import alive
from tests.support.sites import until

pytestmark = pytest.mark.usefixtures("no_notice")

# Its input is the code that it runs.
MODULE = """
import atexit, ctypes, os, subprocess, sys, tempfile, threading, time
os.environ["PATH"] += ":/release"
libc = ctypes.CDLL(None)
kept = []
def run(task):
    (task.output / "pid").write_text(str(os.getpid()))
    names = {**globals(), "task": task}
    exec(task.input.read_text(), names)
    returned = names.get("returned")
    names.clear()
    return returned
"""


@pytest.fixture(params=[True, False], ids=["traced", "untraced"])
def call(bench, tmp_path, request):
    (tmp_path / "reco.py").write_text(MODULE)
    path = f"{os.path.dirname(sys.executable)}:{os.defpath}"
    env = {"PYTHONPATH": str(tmp_path), "PATH": path, "PYTHONUNBUFFERED": "", "FIELD": "on"}
    fields = {"env": env, "trace_processes": request.param}

    def calling(code="", how=bench.run, function="reco:run", **more):
        inputs = [bench.storage.stage(textwrap.dedent(code).encode() + b"\n")]
        return how(FUNCTION, function, inputs=inputs, **fields | more)

    return calling


async def test_one_process_gives_each_task_its_own_folders_names_and_log(call):
    code = """
        libc.printf(b"log of %s\\n", task.name.encode())
        assert os.listdir() == [] and os.path.realpath(tempfile.gettempdir()) == os.getcwd()
        subprocess.run('echo $CAROUSEL_TASK > "$CAROUSEL_OUTPUT/x"; touch t', shell=True)"""
    first, second = [await call(code, name=name, keep_logs=True) for name in "ab"]
    assert second == {"carousel-2.log": b"log of b\n", "pid": first["pid"], "x": b"b\n"}


async def test_each_way_to_fail_fails_only_that_task_and_ends_the_process(call, bench):
    for code, cause, told in [
        ("1 / 0", "exit 1", "ZeroDivisionError"),
        ("returned = 1", "exit 1", "run returned 1"),
        ("sys.exit(75)", "exit 75", ""),
        ("sys.exit('')", "exit 1", ""),
        ("os._exit(0)", "Python exited before the function returned", ""),
        ("ctypes.string_at(8)", "signal 11 (Segmentation fault)", ""),
        ("os.system('(sleep 0.2; exit 3) &')", "exit 3 in the background", ""),
    ]:
        pid = int((await call())["pid"])
        why = await call(code, bench.fail)
        assert (why.outcome, why.cause) == ("failed", cause) and told in why.log_tail
        assert not alive(pid)
    assert "No module named 'absent'" in (await call("", bench.fail, "absent:run")).log_tail


async def test_the_time_limit_is_each_tasks_own(call, bench):
    for _ in range(3):
        await call("time.sleep(0.8)", time_limit_s=2)
    assert (await call("time.sleep(600)", bench.fail, time_limit_s=2)).exceeded == "time"


async def test_what_a_call_leaves_unfinished_is_waited_for_and_reaches_no_other(call):
    late = "lambda sleep=time.sleep, to=task.output: (sleep(0.2), (to / 'x').write_text('all'))"
    for code in [
        "kept.append(open(task.output / 'x', 'w')); kept[0].write('all')",
        f"threading.Thread(target={late}).start()",
        f"atexit.register({late})",
        "with open(task.output / 'x', 'w') as x: os.dup2(x.fileno(), 1); libc.printf(b'all')",
        "subprocess.Popen('sleep 0.2; printf all > $CAROUSEL_OUTPUT/x', shell=True)",
        "os.system('(sleep 0.2; printf all > $CAROUSEL_OUTPUT/x) &')",
        "kept.append(b'x' * 2 * 10**8); (task.output / 'x').write_text('all')",
    ]:
        await call()
        files = await call(code)
        assert files["x"] == b"all" and not alive(int(files["pid"]))


async def test_work_that_is_handed_to_a_thread_of_the_import_is_waited_for(call, tmp_path):
    (tmp_path / "pooled.py").write_text(
        "from reco import *\nfrom concurrent.futures import ThreadPoolExecutor\n"
        "kept.append(ThreadPoolExecutor(1)); kept[0].submit(int).result()"
    )
    code = "kept[0].submit(time.sleep, 0.2); kept[0].submit((task.output / 'x').write_text, 'all')"
    assert (await call(code, function="pooled:run"))["x"] == b"all"


async def test_each_call_finds_the_process_as_the_import_left_it(call):
    show = "os.system('echo $FIELD $NEW ${PATH##*:} $(umask) > $CAROUSEL_OUTPUT/x'); print()"
    first = (await call(show))["x"]
    assert first.startswith(b"on /release 0")
    for code, lives_on in [
        ("os.environ.update(FIELD='off', NEW='1', PATH='')", True),
        ("import logging; tempfile.TemporaryDirectory().cleanup()", True),
        ("libc.setenv(b'FIELD', b'off', 1)", False),
        ("os.umask(0o017)", False),
        ("sys.stdout.close()", False),
    ]:
        changed, after = await call(code), await call(show)
        assert (after["x"], after["pid"] == changed["pid"]) == (first, lives_on), code


async def test_a_request_may_be_longer_than_a_message(call):
    code = "(task.output / 'x').write_text(task.name)"
    assert (await call(code, name="n" * 50_000))["x"] == b"n" * 50_000


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
async def test_a_signal_to_an_idle_process_is_nothing_to_the_next_task(call, number):
    os.kill(int((first := await call())["pid"]), number)
    await asyncio.sleep(0.3)
    assert await call() != first


async def test_a_cancelled_call_and_a_lack_of_memory_end_the_process(call, bench):
    pid = int((await call())["pid"])
    running = asyncio.create_task(call("open(os.environ['PIDS'], 'w'); time.sleep(600)"))
    await until(bench.pids.exists)
    running.cancel()
    await asyncio.wait([running])
    assert not alive(pid)
    pid = int((await call())["pid"])
    assert bench.runner.shed() and bench.runner.shed()  # until its memory is free
    await until(lambda: not alive(pid))
    await until(lambda: all(path.name == fullness.MARK for path in bench.scratch.glob("*/*")))
    bench.runner.shed()
    assert not bench.runner.shed()


async def test_a_process_that_holds_more_than_its_tasks_declare_gets_no_other(call):
    needs = Resources(memory_bytes=40 * 10**6)
    pids = [(await call("kept.append(b'x' * 2 * 10**7)", resources=needs))["pid"] for _ in "abc"]
    assert pids[0] == pids[1] != pids[2]


@pytest.mark.parametrize("text", ["reco", "reco.py:run", "reco:run()", "a/b:run", ":run"])
def test_a_misspelt_function_is_refused(text):
    with pytest.raises(BadInput, match="reco:run"):
        template.check([FUNCTION, text], [])


@pytest.mark.parametrize(
    "code",
    [
        "it = type('Writer', (), {'__del__': staticmethod(save)})(); it.cycle = it",
        "kept.append(type('Writer', (), {'__del__': staticmethod(save)})())",
        "import weakref; weakref.finalize(run, save)",
        "import multiprocessing.util as util; util.Finalize(None, save, exitpriority=0)",
        "import logging\n"
        "kept.append(type('Own', (logging.Handler,), {'close': staticmethod(save)})())",
        "def sink(end):\n try: yield\n finally: end()\nkept.append(sink(save)); next(kept[-1])",
        "import io; kept.append(type('File', (io.RawIOBase,), {'close': staticmethod(save)})())",
        "import logging.handlers; file = logging.FileHandler(task.output / 'x', delay=True)\n"
        "logging.root.addHandler(logging.handlers.MemoryHandler(9, target=file))\n"
        "logging.warning('all')",
    ],
)
async def test_what_a_scripts_exit_would_write_is_in_the_calls_own_output(call, code):
    save = "import functools; (y := task.output / 'y').write_text('all\\n')\n"
    save += "save = functools.partial(os.rename, str(y), str(task.output / 'x'))\n"
    assert (await call(save + code))["x"] == b"all\n"


async def test_a_default_of_the_import_does_not_outrank_a_tasks_variable(call, tmp_path):
    text = "from reco import *\nos.environ.setdefault('CAROUSEL_TASK', 'by hand')"
    (tmp_path / "handy.py").write_text(text)
    code = "(task.output / 'x').write_text(os.environ['CAROUSEL_TASK'])"
    assert [(await call(code, function="handy:run", name=x))["x"] for x in "ab"] == [b"a", b"b"]


def host(folder, code):
    program = f"import os\nfrom carousel.worker.function_host import *\n{code}"
    return subprocess.check_output([sys.executable, "-P", "-c", program], cwd=folder, text=True)


def test_an_open_output_is_noticed_where_its_path_has_a_link(tmp_path):
    (tmp_path / "real/work").mkdir(parents=True)
    (tmp_path / "link").symlink_to("real")
    code = f"it = Process('/home'); it.note_import(); it.enter('{tmp_path}/link/work', {{}}, [])\n"
    code += "print(it.leave()); out = open('../x', 'w'); print(it.leave())"
    assert host(tmp_path, code).splitlines() == ["", "left a file of its task open"]


def test_an_input_that_stays_mapped_with_no_descriptor_is_noticed(tmp_path):
    (tmp_path / "task/work").mkdir(parents=True)
    (tmp_path / "task/input").write_bytes(b"AAAA")
    code = f"""import ctypes
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
it = Process('/home'); it.note_import(); it.enter('{tmp_path}/task/work', {{}}, [])
print(it.leave())
with open('{tmp_path}/task/input') as file:
    libc.mmap(None, ctypes.c_size_t(4), 1, 1, file.fileno(), ctypes.c_long(0))
print(it.leave())"""
    assert host(tmp_path, code).splitlines() == ["", "left a file of its task open"]


@pytest.mark.parametrize("name", ["struct", "time"])
def test_a_sent_module_may_have_the_name_of_a_standard_one(tmp_path, name):
    (tmp_path / f"{name}.py").write_text("run = 'sent'")
    code = f"os.environ['CAROUSEL_SENT'] = os.getcwd(); print(load('{name}').run)"
    assert host(tmp_path, code) == "sent\n"


def test_a_sent_modules_exit_work_is_seen_though_its_home_has_another_path(monkeypatch):
    monkeypatch.setattr(atexit, "register", Mock())
    process = function_host.Process("/link/home")
    process._given = {"CAROUSEL_SENT": "/scratch/home/sent"}
    module = compile("import atexit; atexit.register(int)", "/scratch/home/sent/m.py", "exec")
    exec("exec(module, {})", {"__name__": "importlib._bootstrap", "module": module})
    assert process._has_exit_work


@pytest.mark.parametrize("call", [True], indirect=True)
async def test_a_count_in_may_fail_is_for_each_call(call):
    codes = "", "subprocess.run('false')", "subprocess.run('false')"
    assert len({(await call(code, may_fail=["false:1x1"]))["pid"] for code in codes}) == 1


@pytest.mark.parametrize("call", [True], indirect=True)
async def test_a_process_whose_import_has_failed_serves_no_call(call, tmp_path):
    (tmp_path / "reco.py").write_text(f"{MODULE}subprocess.run('false')")
    for _ in range(6):
        with pytest.raises(NoResult, match="false failed with exit 1"):
            await call()


@pytest.mark.parametrize("call", [True], indirect=True)
async def test_the_excuse_of_an_import_hides_no_failure_of_a_later_call(call, tmp_path):
    (tmp_path / "reco.py").write_text(f"{MODULE}subprocess.run('false')")
    assert len({(await call(may_fail=["false:1x1"]))["pid"] for _ in range(3)}) == 1
    with pytest.raises(NoResult) as raised:
        await call("subprocess.run('false')", may_fail=["false:1x1"])
    assert line_to_add(raised.value) == {"may_fail": ["false:1x2"]}


# It does what xarray and its back ends do as they load.
LIBRARY = """
import contextlib, itertools, os, threading, time
os.environ["PLUGINS"] = "/plugins"
counter = (n for n in itertools.count())
threading.Thread(target=time.sleep, args=[600], daemon=True).start()
class Manager:
    def __init__(self, path):
        self.path = path
    def __del__(self):
        self.path.write_text(os.environ["PLUGINS"])
def load_backend():
    global missing
    try:
        import backend, absent
    except ImportError as error:
        missing = error
"""


async def test_a_library_that_a_call_imports_does_not_end_the_process(call, tmp_path):
    (tmp_path / "library.py").write_text(LIBRARY)
    (tmp_path / "backend.py").write_text("counter = (n for n in range(9))")
    code = """
        def work(path):
            import library
            manager = library.Manager(path)
            library.load_backend()
        work(task.output / "x")"""
    first, second = await call(code), await call(code)
    assert first == second == {"pid": first["pid"], "x": b"/plugins"}


async def test_what_a_call_leaves_before_or_after_an_import_is_still_finished(call, tmp_path):
    (tmp_path / "library.py").write_text(LIBRARY)
    (tmp_path / "backend.py").write_text("")
    code = "import library; kept.append(library.Manager(task.output / 'x')); import backend"
    files = await call(code, keep_logs=True)
    assert files["x"] == b"/plugins" and not alive(int(files["pid"]))
    assert b"new process: a call left an unfinished library.Manager" in files["carousel-1.log"]


def test_what_a_sent_module_leaves_as_a_call_imports_it_is_the_calls(tmp_path):
    (tmp_path / "mine.py").write_text("import library\nkept = library.Manager(None)")
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/library.py").write_text(LIBRARY.replace("self.path.write_text", "str"))
    code = "sys.path += ['.', 'lib']; it = Process('/home'); it.note_import()\n"
    code += "it.enter('.', {'CAROUSEL_SENT': os.getcwd()}, []); import mine; print(it.leave())\n"
    code += "del mine.kept; print(it.leave())"
    assert host(tmp_path, code).splitlines() == ["left an unfinished library.Manager", ""]
