"""`verify --backup` calls a sound backup damaged if a scheduled `backup` into that place finishes meanwhile.

Kind: wrong
Promise: docs/operate/backup.md: "An interrupted run leaves the last finished backup whole", and "A folder is locked"; docs/operate/damage.md, "Checking"
Takes: plain use: two scheduled commands that overlap
Shows: always. 0.8.0 has it too
Trigger: Under writes, `backup` and `verify --backup` each run again and again. In the control they take turns. A right answer is "sound", or a refusal that
    does not call the backup damaged.
Cause: `Backup::open` in crates/backup/src/lib.rs reads the index once, and takes no lock. `Run::finish` in take.rs then replaces or removes the objects that it names.
Siblings: `restore --db` beside a backup waits a minute, and fails with "its owner has not finished taking it over". By reading, a whole restore fails too.
"""

import os
import threading
import time

from finding import CONTROL, conclude
from rig import folder, must, said, small

with small("--flush-interval", "1s") as cluster, folder() as place:
    done, turn = threading.Event(), threading.Lock()

    def write() -> None:
        while not done.wait(0.002):
            cluster.write("plant", f't v="{os.urandom(4000).hex()}" {time.time_ns()}')

    def back_up() -> None:
        while not done.wait(0.05):
            with turn if CONTROL else threading.Lock():
                cluster.command("backup", place)

    threads = [threading.Thread(target=it, daemon=True) for it in (write, back_up)]
    must(cluster, "backup", place)
    for thread in threads:
        thread.start()
    deadline, answer = time.monotonic() + 30, ""
    while "damaged" not in answer and time.monotonic() < deadline:
        with turn:
            answer = said(cluster.command("verify", "--backup", place))
        time.sleep(0.01)
    done.set()
    for thread in threads:
        thread.join()
    must(cluster, "verify", "--backup", place)
conclude("damaged" in answer, f"`verify --backup` says: {answer.splitlines()[-1]}")
