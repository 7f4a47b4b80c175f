"""Steps and states get 400 over a join to every hour, and over one to a filtered register that has all their codes. 0.8.0 answers them.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Trigger: such joins. The controls have none. Joins that do leave something out are tried too, and must be right or refused.
Cause: crates/sql/src/courses refused them by their form, since only the rows show whether they leave something out.
"""

import rig
from rig import HOUR, START, Case

LINES = [f"t,id=a,site=n code={code}i,kw={10 + code} {START + hour * HOUR}" for hour, code in ((0, 0), (3, 1), (9, 0), (10, 2))]
HOURS = "FROM generate_series(0, 23) g"
TABLES = [
    "CREATE TABLE hours (hour BIGINT PRIMARY KEY)",
    f"INSERT INTO hours SELECT value {HOURS}",
    "CREATE TABLE shifts (site TEXT, hour BIGINT, PRIMARY KEY (site, hour))",
    f"INSERT INTO shifts SELECT site, value {HOURS}, (VALUES ('n'), ('s')) s (site)",
    "CREATE TABLE codes (code BIGINT PRIMARY KEY, name TEXT, in_use BOOLEAN)",
    "INSERT INTO codes VALUES (0, 'Run', true), (1, 'Stop', true), (2, 'Fault', true), (3, 'Test', false)",
    "CREATE VIEW dated AS SELECT *, date_part('hour', time) AS hour FROM t",
]
QUERY = "SELECT {} FROM dated {} WHERE time >= '2025-03-01' AND time < '2025-03-02' GROUP BY id".format
STATE, STEP = "duration_in(code, 0) / 3600", "integral(kw, interval '1 hour', method => 'step')"
WHOLE = ["JOIN hours USING (hour)", "JOIN shifts USING (site, hour)"]
CASES = [Case(f"{call} {join}", QUERY(call, join), QUERY(call, ""), [(value,)]) for call, value in ((STATE, 4), (STEP, 274)) for join in WHOLE]
for call in (STATE, "duration_in(name, 'Run') / 3600"):
    CASES.append(Case(call, QUERY(call, "JOIN (SELECT * FROM codes WHERE in_use) c USING (code)"), QUERY(STATE, ""), [(4,)]))
for hour, value in (1, 264), (23, 262):
    for rows, keys in (f"hours WHERE hour <> {hour}", "hour"), (f"shifts WHERE hour <> {hour} OR site = 's'", "site, hour"):
        control = QUERY(STEP, "").replace("WHERE", f"WHERE hour <> {hour} AND")
        CASES.append(Case(rows, QUERY(STEP, f"JOIN (SELECT * FROM {rows}) p USING ({keys})"), control, [(value,)], may_refuse=True))
SHORT = "integral(kw, interval '1 hour', max_gap => interval '4 hours')"
CASES.append(Case("an hour in a long gap", QUERY(SHORT, "JOIN (SELECT * FROM hours WHERE hour <> 5) p USING (hour)"), QUERY(SHORT, ""), [(42.5,)]))
rig.judge(LINES, CASES, TABLES)
