"""A PostgreSQL server of the tests' own, to compare with."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def started_postgres() -> Iterator[str]:
    """Gives its connection string. It listens only in a folder of its own."""
    programs = Path(
        os.environ.get("POSTGRES_BIN")
        or max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent
    )
    # It refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as folder:
        if user:
            shutil.chown(folder, user)

        def run(program: str, *arguments: str) -> None:
            command = [str(programs / program), "-D", "data", *arguments]
            subprocess.run(command, cwd=folder, user=user, check=True)

        run("initdb", "-U", "me", "-A", "trust", "-E", "UTF8", "--no-locale", "-N")
        options = f"-k {folder} -h '' -F -c TimeZone=UTC"
        run("pg_ctl", "-l", "log", "-o", options, "start")
        try:
            yield f"postgresql://me@/postgres?host={folder}"
        finally:
            run("pg_ctl", "-m", "immediate", "stop")
