"""A crash fails the attempt even if its program catches it, as ROOT's prompt does."""

import shutil
import subprocess

import pytest

from carousel.protocol.shell import SCRIPT
from tests.support.expected_failures import known

# A library that goes back to its caller after a fault, as ROOT's does to the prompt.
LIBRARY = """
#include <setjmp.h>
#include <signal.h>
static sigjmp_buf prompt;
static void back(int number) { siglongjmp(prompt, 1); }
void *run(void *nothing) {
    signal(SIGSEGV, back);
    if (!sigsetjmp(prompt, 1)) *(volatile int *)8 = 1;
    return 0;
}
"""
PROGRAM = """
#include <pthread.h>
#include <signal.h>
void *run(void *);
int main(int count, char **words) {
    pthread_t thread;
    for (char *step = words[1]; *step; step++) {
        if (*step == 't') pthread_create(&thread, 0, run, 0), pthread_join(thread, 0);
        else if (*step == 'x') return 129;
        else if (*step == 'd') signal(SIGSEGV, SIG_DFL), *(volatile int *)8 = 1;
        else run(0);
    }
}
"""


@pytest.fixture
def build(tmp_path):
    def build(program="root.exe", library="libCore.so.6.40"):
        gcc = "gcc", "-pthread", "-x", "c", "-", "-x", "none", "-o"
        library, program = tmp_path / library, tmp_path / program
        subprocess.run([*gcc, library, "-shared", "-fPIC"], input=LIBRARY, text=True, check=True)
        subprocess.run([*gcc, program, library], input=PROGRAM, text=True, check=True)
        return program

    return build


@pytest.mark.parametrize(
    "lines", ["ROOT s", "ROOT t", "ROOT sss; echo", "ROOT s | cat", "ROOT sx || :"]
)
async def test_a_crash_that_roots_prompt_catches_fails_the_attempt(bench, build, lines):
    why = await bench.fail(SCRIPT, f"echo; {lines.replace('ROOT', str(build()))}", ">", "x")
    assert why.outcome == "failed" and why.cause.startswith("a process got signal 11")
    assert '"root.exe:SEGV"' in why.log_tail


async def test_the_line_that_the_failure_prints_excuses_it(bench, build):
    assert await bench.run(SCRIPT, f"{build()} s; echo", ">", "x", may_fail=["root.exe:SEGV"])


async def test_so_does_one_that_any_other_program_catches(bench, build):
    why = await bench.fail(SCRIPT, f"{build('probe', 'libjvm.so')} stst; echo", ">", "x")
    assert "probe caught signal 11" in why.log_tail


async def test_java_may_catch_faults_but_not_die_of_one(bench, build):
    assert await bench.run(SCRIPT, f"{build('java')} stst; echo", ">", "x")
    why = await bench.fail(SCRIPT, f"{build('java')} sd | cat; echo", ">", "x")
    assert "java was ended by signal 11" in why.log_tail


@known("journal/bugs/grep-that-matters-is-excused.md")
async def test_a_crash_that_a_native_library_of_java_catches_fails_the_attempt(bench, build):
    assert await bench.lacks(SCRIPT, f"{build('java', 'libreco.so')} s; echo", ">", "x")


@pytest.mark.skipif(not shutil.which("java"), reason="Java is not installed")
async def test_real_java_commits(bench):
    assert await bench.run(SCRIPT, "java -Xmx64m --version", ">", "x")
