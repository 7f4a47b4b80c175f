"""An InfluxQL `DELETE` that runs while a period is shortened, or a field is dropped, succeeds and erases only a part. The rest returns with the undo.

Kind: wrong
Promise: E2, docs/reference/influxql.md ("A statement that erases does all that it says, or nothing", and it erases the rows that can be brought back too)
Takes: plain use, two requests at once
Shows: always, within a few rounds. In 0.5.0 too
Trigger: 100 tables have a row of 20 days. `DELETE` of that series and a period of 9 days for the database are sent at about the same time, and both
    succeed. The period is undone. The control sends them in turn, in either order.
Expected: the series is gone from every table, as it is in either order.
Got: it is back in some of them.
Cause: crates/influxql/src/erase/filters.rs, `row_filters`. `may_hide_rows` goes by the statement's first catalog, while each scan for the series goes by
    its owner's newer one, and so finds nothing. `erase` in request.rs works the statement out again only if a whole database was dropped meanwhile.
Siblings: a field's drop in place of the period, for the rows that have no other field.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import SECOND, need, rig

TABLES, ROUNDS, OLD = [f"t{at}" for at in range(100)], 20 if CONTROL else 150, (int(time.time()) - 20 * 86400) * SECOND

with rig() as it, ThreadPoolExecutor(1 if CONTROL else 2) as pool:

    def retain(db: str, period: str = "9d") -> bool:
        return it.call("PUT", "/api/v3/configure/database", body={"db": db, "retention_period": period})[0] == 200

    def delete(db: str) -> bool:
        return not it.influxql(db, "DELETE FROM /^t/ WHERE s = 'a'")

    def send(request, db: str) -> bool:
        time.sleep(random.uniform(0, 0.01))
        return request(db)

    for number in range(ROUNDS):
        db = f"plant{number}"
        it.write(db, [f"{table},s=a v=1i {OLD}" for table in TABLES])
        succeeded = all(list(pool.map(send, random.sample([retain, delete], 2), [db] * 2)))
        need(retain(db, "forever"), "the undo")
        if left := succeeded and sum(it.count(db, table) for table in TABLES):
            break

conclude(bool(left), f"in round {number + 1}, the deleted series was back in {int(left)} of {len(TABLES)} tables")
