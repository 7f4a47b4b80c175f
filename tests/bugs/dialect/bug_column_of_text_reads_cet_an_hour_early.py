"""A column of text that a query casts to a time reads CET, EET, MET and WET an hour early in summer.

Kind: wrong
Promise: such an abbreviation has one offset all year, as in PostgreSQL, and as where the same text is written or saved
Takes: plain use
Shows: always, on 0.8.1 and 0.9.0.
Trigger: the text `2025-07-01 10:00:00 CET` is a field's value. The controls spell its offset out.
Expected: 09:00 in UTC.
Cause: crates/sql/src/mend/abbreviations.rs mended only text in quotes. Arrow takes each of the four for the name of a region.
Fix: put the offset in the place of the name wherever text becomes a time, also when the query runs.
Siblings: `TRY_CAST`, `to_timestamp`, a comparison with a time, computed text, a choice, a join and an array.
"""

from dialect_rig import START, Case, judge

NINE = 1_751_360_400
ZONES = {"CET": (10, "+01:00"), "MET": (10, "+01:00"), "EET": (11, "+02:00"), "WET": (9, "+00:00")}
LINES = [
    f'log,zone={zone} named="2025-07-01 {hour:02}:00:00 {zone}",spelled="2025-07-01 {hour:02}:00:00 {offset}" {START}' for zone, (hour, offset) in ZONES.items()
]
TIMES = {
    "cast": "{}::timestamp",
    "instant": "{}::timestamptz",
    "try_cast": "TRY_CAST({} AS TIMESTAMP)",
    "to_timestamp": "to_timestamp({})",
    "to_timestamp_seconds": "to_timestamp_seconds({})",
    "computed": "trim({} || ' ')::timestamp",
    "choice": "CASE WHEN zone = '' THEN time ELSE {} END",
    "array": "(ARRAY[{}]::timestamp[])[1]",
    "subquery": "(SELECT max({}) FROM log)::timestamp",
}
QUERIES = {name: f"SELECT extract(epoch FROM {time}) FROM log" for name, time in TIMES.items()} | {
    "to_unixtime": "SELECT to_unixtime({}) FROM log",
    "comparison": f"SELECT {NINE} FROM log WHERE {{}} = TIMESTAMP '2025-07-01 09:00:00'",
    "join": f"SELECT {NINE} FROM log JOIN (SELECT TIMESTAMP '2025-07-01 09:00:00' AS at) ON at = {{}}",
}
cases = [Case(name, sql.format("named"), sql.format("spelled"), [(NINE,)] * len(ZONES)) for name, sql in QUERIES.items()]
PATTERN = "SELECT extract(epoch FROM to_timestamp({}, '%Y-%m-%d %H:%M:%S {}')) FROM log"
cases.append(Case("pattern", PATTERN.format("named", "%Z"), PATTERN.format("spelled", "%:z"), [(NINE,)] * len(ZONES)))
judge(LINES, cases)
