"""Once a shell has run a fork's `export` line, its source's line no longer leads back: writes go to the source, and `backup` silently copies the fork.

Kind: loss
Promise: O1, a backup "holds every write that was acknowledged before it began"; forks.md, on which cluster the commands go to
Takes: plain use
Shows: always. Not in 0.9.0, whose `backup` took `.windlass` whatever was exported.
Trigger: In the source's folder, an operator runs the `export` line that a fork prints, tries something there, and then runs the line that the source
    printed. `windlass write` and `query` now go to the source. `windlass backup` follows, into a new place. In the control the fork's line is left out.
Expected: The backup has the rows that the same shell has just written, or the command is refused.
Got: Status 0, and a backup of the fork. It lacks the new rows.
Cause: `welcome` in src/up/mod.rs adds `WINDLASS_CLUSTER_DIR` only to a fork's line, so the source's leaves it set. `WhichBucket::store` in src/bucket.rs
    holds the folder against `WINDLASS_STORE`, but not against `WINDLASS_URL`, which `backup` does not read. No command says which bucket it has taken.
Fix: Print the variable in every cluster's line. Refuse a folder from the variable while `WINDLASS_URL` is no node of it, since older lines are still about.
Siblings: `verify` calls a damaged source sound, `repair` mends the fork, and `catalog` shows the fork's. A plain `windlass up` opens the fork in place of the source.
"""

import os
import re
import shlex
import subprocess

from cluster import product
from finding import CONTROL, conclude
from forks_rig import SECOND, START, count, folder, fork, must, need, put_rows, said, small


def run_export_line(words: str) -> None:
    line = re.search(r"^ *export (.*)$", words, re.MULTILINE)
    need(line, "an export line")
    shell.update(word.split("=", 1) for word in shlex.split(line[1]))


def typed(*words: str, given: str = "") -> int:
    done = subprocess.run([product(), *words], env=shell, cwd=source.folder, input=given, capture_output=True, text=True, timeout=120)
    print(f"$ windlass {words[0]}: status {done.returncode}\n{said(done)}")
    return done.returncode


shell = dict(os.environ)
with small("--grace", "0s") as source, folder() as place:
    put_rows(source, "plant", 0, 100)
    with fork(source) as trial:
        if not CONTROL:
            run_export_line((trial.folder / "up.log").read_text())
        run_export_line((source.folder / "up.log").read_text())
        lines = "\n".join(f"t v={n}i {START + n * SECOND}" for n in range(100, 150))
        need(typed("write", "--db", "plant", given=lines) == 0 and count(source, "plant") == 150, "a write to the source")
        status = typed("backup", str(place / "nightly"))
    need(status == 0 or not CONTROL, "a backup")
    if status == 0:
        must(source, "restore", place / "nightly", "--db", "plant", "--as", "copy")
    rows = count(source, "copy") if status == 0 else None
conclude(status == 0 and rows != 150, f"the backup exits with {status}, and has {rows} of the 150 acknowledged rows")
