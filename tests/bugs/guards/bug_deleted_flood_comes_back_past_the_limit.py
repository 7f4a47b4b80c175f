"""A flood of series that was deleted comes back whole, past a limit of a fifth of its size, if its sender is still running.

Kind: other
Promise: E14 ("A line that would pass a limit gets a 400"). crates/limits/README.md excepts series that come back only "while the keepers are
    apart", and here all nodes are sound.
Takes: plain use
Shows: always. So does 0.9.0.
Trigger: A sender has put 500 bad series beside 10 sound ones. The operator sets a limit of 100 and deletes the bad ones with `delete --has-tag`.
    The sender's next request has the same 500. The control first has a probe of new series refused, whole, which makes a keeper count.
Expected: The database has at most 100 series. It has 510, and as stored series they go on taking rows for good.
Cause: crates/limits/src/series/ledger.rs, `judge`, lets in all that the book has, and only notes them by `renew` if the book is of an earlier
    edition. That is safe only while the book is within the limit. The next census begins up to 2 s later, and 5 s after the last.
Fix: while a book that is not fresh has more than the limit, have a write wait for the census, or take what it has as new.
Siblings: series that expire in a database that is above its limit; a limit that is lowered; `undelete` or `undrop` past the limit, and a delete then.
"""

from cluster import up, wait_for
from finding import CONTROL, conclude
from guards_rig import SMALL, call, order, save

LIMIT = 100
FLOOD = "\n".join(f"t,id=0,msg=m{at} v=1" for at in range(5 * LIMIT))
PROBE = "\n".join(f"t,id=probe{at} v=1" for at in range(LIMIT))

with up("--nodes", "3", "--", *SMALL) as cluster:
    save(cluster, "plant", "\n".join(f"t,id={at} v=1" for at in range(10)))
    save(cluster, "plant", FLOOD)
    order(cluster, "database", "limit", "plant", "--series", str(LIMIT))
    order(cluster, "delete", "--db", "plant", "t", "--has-tag", "msg")
    if CONTROL:
        path = "/api/v3/write_lp?db=plant&accept_partial=false"
        wait_for("a count", lambda: call(cluster.nodes[0].url, cluster.token, "POST", path, PROBE)[0] == 400)
    wait_for("an answer that is final", lambda: cluster.write("plant", FLOOD) in (204, 400))
    stored = cluster.query("plant", "SELECT count(*) AS n FROM (SELECT DISTINCT id, msg FROM t)")[1][0]["n"]
conclude(stored > LIMIT, f"{stored} series under a limit of {LIMIT}")
