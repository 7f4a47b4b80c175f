"""`windlass up -- --token SECRET` starts the cluster, and then stops it again with "the token is not valid for this cluster".

Kind: outage
Promise: U1; `up` passes what follows `--` to every `windlass serve`
Takes: plain use
Shows: always
Trigger: The nodes are given a token of the user's choice. The control gives them none.
Expected: As on release 0.5.0, `up` says "ready" and runs on.
Got: It exits with 1.
Cause: src/up/supervisor.rs:59 asks for the cluster's ID with the token that `up` made, which the flag has replaced, and takes a failure for fatal.
Siblings: Any other failure of that one request stops the cluster too.
"""

import subprocess
import tempfile
from pathlib import Path

from cluster import PORT, product, wait_for
from finding import CONTROL, conclude

with tempfile.TemporaryDirectory() as folder:
    said, token = Path(folder, "up.log"), [] if CONTROL else ["--token", "a-token-of-my-own-0123456789"]
    with said.open("w") as log:
        argv = [product(), "up", "--port", str(PORT), "--nodes", "1", "--", "--grace", "0s", *token]
        up = subprocess.Popen(argv, cwd=folder, stdout=log, stderr=log)
    try:
        wait_for("'ready' or an exit", lambda: "\nready" in "\n" + said.read_text() or up.poll() is not None, 180)
        status, text = up.poll(), said.read_text()
    finally:
        up.terminate()
        up.wait()
conclude(status is not None, "it runs" if status is None else f"it exited with {status}: {text.strip()}")
