"""An InfluxQL request goes on deleting rows and dropping databases for many seconds after its token was revoked.

Kind: loss
Promise: T4, T5, Q18
Takes: plain use
Shows: always
Trigger: with S3's latency, a named operator sends `DELETE FROM m WHERE s =~ /./; DROP DATABASE other` on 200 series. Once the first rows have
    gone the token is revoked, to stop it. In the control the token is revoked before the request.
Expected: "A query that is already running ends within a second": nothing more is erased from 1.5 s after the revocation.
Got: about 170 more series are deleted, for good, from 1.5 s to 12 s after the revocation, and then `other` is dropped. The request gets 200.
Cause: crates/influxql/src/request.rs:152 commits the changes one by one outside `job.run`, so it never sees that the job was ended, and statements
    that manage (line 145) have no job at all. crates/server/src/routes/legacy.rs:118 (`check_operator`) goes by the token as it was when the request began.
Siblings: `queries kill` prints "killed" for such a DELETE, which then erases all the rest and gets 200. It also runs on past --query-timeout. Both were seen.
"""

import threading
import time

from cluster import up
from finding import CONTROL, conclude
from rig import User, need, token, until

SERIES = 200

with up("--nodes", "1", "--store-latency", "50,15") as cluster:
    operator = User(cluster)
    need(operator.write("plant", "\n".join(f"m,s=s{n} v=1 1" for n in range(SERIES))) == 204, "the write")
    need(operator.write("other", "m v=1 1") == 204, "the write")
    admin, answer = token(cluster, "admin", "--operator"), []

    def left() -> int:
        for _ in range(100):
            status, rows = operator.sql("plant", "SELECT count(*) AS n FROM m")
            if status == 200:
                return rows[0]["n"]
        raise RuntimeError("no count")

    def revoke() -> None:
        need(operator.call("DELETE", "/api/v3/configure/token", token_name="admin")[0] == 200, "the revocation")

    request = threading.Thread(
        target=lambda: answer.append(admin.call("POST", "/query", seconds=70, db="plant", q="DELETE FROM m WHERE s =~ /./; DROP DATABASE other"))
    )
    if CONTROL:
        revoke()
        request.start()
    else:
        request.start()
        until("the deletion to begin", lambda: any("delete" in row["action"] for row in operator.sql("other", "SELECT action FROM system.audit")[1]) or answer)
        revoke()
    revoked = time.monotonic()
    time.sleep(1.5)
    had_other, is_over = "other" in operator.databases(), bool(answer)
    done = sum("delete" in row["action"] for row in operator.sql("plant", "SELECT action FROM system.audit")[1])
    request.join()
    took = time.monotonic() - revoked
    later = sum("delete" in row["action"] for row in operator.sql("plant", "SELECT action FROM system.audit")[1]) - done
    dropped = had_other and "other" not in operator.databases()
    conclude(
        later > 0 or dropped,
        f"from 1.5 s to {took:.0f} s after the revocation: {later} more deletions, other database dropped: {dropped}; {left()} of {SERIES} rows are left, status {answer[0][0]}",
    )
