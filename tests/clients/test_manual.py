"""The manual's commands and queries work as it shows them."""

import contextlib
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import command_reference
import pytest
from local_cluster import Cluster, reserved_ports

DOCS = command_reference.ROOT / "docs"
BINARY = Path(os.environ["WINDLASS_BINARY"]).absolute()
# With the binary on the path, and none of the variables that would name another cluster.
ENVIRONMENT = {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
TIMEOUT_S = 300


def blocks(page: str) -> list[tuple[str, str]]:
    return re.findall(r"(?ms)^```(\w+)\n(.*?)^```", (DOCS / page).read_text())


@contextlib.contextmanager
def running(up: str, folder: Path) -> Iterator[None]:
    with (
        reserved_ports() as port,
        subprocess.Popen(
            [*up.split(), "--port", str(port)],
            cwd=folder,
            env=ENVIRONMENT,
            stdout=subprocess.PIPE,
            text=True,
        ) as process,
    ):
        try:
            assert any(line.startswith("ready") for line in process.stdout or [])
            yield
        finally:
            process.terminate()
            process.communicate()


def shows(printed: str, shown: str) -> bool:
    """In what the page shows, `…` stands for any text."""
    pattern = ".*".join(map(re.escape, shown.split("…")))
    return re.fullmatch(pattern, printed, re.DOTALL) is not None


def test_the_tutorial(tmp_path: Path) -> None:
    (_, install), (_, up), *steps = blocks("start/tutorial.md")
    assert install.startswith("cargo install")
    compared = 0
    with running(up, tmp_path):
        for (kind, script), (next_kind, shown) in zip(
            steps, [*steps[1:], ("", "")], strict=True
        ):
            if kind == "text":
                continue
            assert kind == "sh"
            # The judge compares latencies, which a busy machine spoils. tests/cluster/rolls.rs tests it.
            script = script.replace("upgrade roll", "upgrade roll --no-judge")
            done = subprocess.run(
                ["bash", "-euo", "pipefail", "-c", script],
                cwd=tmp_path,
                env=ENVIRONMENT,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=TIMEOUT_S,
                check=False,
            )
            has_output = next_kind == "text"
            is_refused = has_output and "\nerror: " in shown
            assert done.returncode == int(is_refused), (script, done.stdout)
            assert not has_output or shows(done.stdout, shown), (script, done.stdout)
            compared += has_output
    assert compared == sum(kind == "text" for kind, _ in steps) > 0


@pytest.fixture(scope="module")
def demo(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("demo")
    with running("windlass up --demo", folder):
        yield Cluster(folder / ".windlass")


@pytest.mark.parametrize(
    "page",
    ["use/sql.md", "use/assets.md", "start/from-pi.md", "start/from-timescaledb.md"],
)
def test_the_queries_of_the_demo_give_rows(demo: Cluster, page: str) -> None:
    examples = [text for kind, text in blocks(page) if kind == "sql"]
    assert examples
    for statement in ";\n".join(examples).split(";\n"):
        reply = demo.configure("POST", "/api/v3/query_sql", db="windfarm", q=statement)
        assert reply.json(), statement


def test_the_reference_of_commands_agrees_with_the_help() -> None:
    assert command_reference.PAGE.read_text() == command_reference.page(str(BINARY)), (
        "run tests/clients/command_reference.py"
    )


def test_the_reference_of_commands_leaves_out_no_flag() -> None:
    page = command_reference.PAGE.read_text()
    shared = page.partition("\n## Shared flags")[2]
    sections = re.findall(r"(?ms)^#+ ([a-z ]+)\n(.*?)(?=^#)", page)
    assert len(sections) > 50
    for name, section in sections:
        text = subprocess.check_output([BINARY, *name.split(), "-h"], text=True)
        flags = set(re.findall(r"(?m)^ {2,6}(?:-\w, )?(--[\w-]+)", text)) - {"--help"}
        listed = re.findall(r"(?m)^\| `(?:-\w, )?(--[\w-]+)", section + shared)
        assert "Commands:" in text or flags <= set(listed), name
