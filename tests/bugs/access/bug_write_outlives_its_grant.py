"""A departed tenant's write that is under way during the drop brings the database back, or lands in the next tenant's.

Kind: leak
Promise: T7, T2, E2, E4
Takes: plain use
Shows: always
Trigger: (1) four senders write in a loop with a scoped token while the operator drops their database, five times over. (2) One write's body
    arrives slowly: after the drop, and after the next tenant has begun. In the control the writes have ended before each drop.
Expected: a write either comes before the drop and goes with it, or comes after and gets 403, since the drop took its grant in the same commit.
Got: (1) in most of the 5 drops the database is back at once, with the old tenant's rows, so `undrop` gets 409 and the next tenant reads them.
    (2) 204, and the next tenant's row 222 is overwritten with the old tenant's 111.
Cause: crates/server/src/routes/write.rs:71 checks the grant once, by name, before the body is read. From then on the write is only a name, and
    crates/ingest/src/receiver.rs:231 and :247 resolve it again after a drop, and create the database anew, without asking whether the token still may.
Siblings: `SELECT INTO` checks its target once and then writes by name for up to two minutes (crates/influxql/src/request.rs:175).
    `DROP DATABASE` drops `db/week` and `db` in separate commits (crates/influxql/src/manage.rs:42), and between them the grant on `db` creates `db/week` again.
"""

import itertools
import threading
import time

from cluster import up
from finding import CONTROL, conclude
from rig import User, need, reply_on, run, token, until

DROPS = 5

with up("--nodes", "2") as cluster:
    operator, back = User(cluster), 0
    for number in range(DROPS):
        db = f"plant{number}"
        last, stop, saved = token(cluster, f"last{number}", "--write", db), threading.Event(), []

        def sender(node: int) -> None:
            for n in itertools.islice(itertools.count(1), 100_000):
                if stop.is_set() or last.at(node).write(db, f"m v=111 {n}") == 403:
                    return
                saved.append(n)

        senders = [threading.Thread(target=sender, args=(n % 2,)) for n in range(4)]
        [it.start() for it in senders]
        until("the senders to write", lambda: len(saved) > 40)
        if CONTROL:
            stop.set()
            [it.join() for it in senders]
        need(f"last{number}" in run(cluster, "database", "drop", db), "the drop names the token")
        time.sleep(0.5)
        stop.set()
        [it.join() for it in senders]
        need(last.write(db, "m v=1 1") == 403, "the token has lost its grant")
        back += bool(token(cluster, f"next{number}", "--read", db).values(db))

    last, body = token(cluster, "last", "--write", "mill"), b"m v=111 1"
    need(last.write("mill", "m v=1 1") == 204, "the first tenant's write")
    slow = last.begin("POST", "/api/v3/write_lp", len(body), db="mill", precision="ns")
    slow.sendall(body[:4])
    time.sleep(0.3)

    def finish() -> int:
        slow.sendall(body[4:])
        return reply_on(slow).status

    status = finish() if CONTROL else None
    run(cluster, "database", "drop", "mill")
    following = token(cluster, "next", "--read", "mill", "--write", "mill")
    need(following.write("mill", "m v=222 1") == 204, "the next tenant's write")
    status = status or finish()
    shown = following.values("mill")
    conclude(
        back > 0 or shown != [222],
        f"{back} of {DROPS} dropped databases came back with old rows; the slow write got {status}, and the next tenant reads {shown}",
    )
