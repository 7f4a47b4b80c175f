"""A subquery takes the outer row's `TIMESTAMP` for an instant if a `TIMESTAMPTZ` has the same name elsewhere in the statement, so a `DELETE` takes other rows.

Kind: loss
Promise: `AT TIME ZONE` of a time without a zone is "the instant at which the zone's clocks show that", "in every clause, and through views,
    subqueries, arrays and structs" (docs/reference/times.md)
Takes: plain use
Shows: always. 0.9.0 is right in all but the last case, since it knew no stored instants.
Trigger: two tables have a column `began`, one in local time and one of instants, and two parts of a statement give them the same alias.
    The controls give the second another alias.
Expected: an alias in another subquery, branch or view changes nothing.
Cause: `Outer::of` in crates/sql/src/mend/local/origins.rs gathers the kinds of all the statement's columns in one set, by qualified name and
    with no regard to scope. A name that is an instant anywhere is then one in every reference to an outer row.
Fix: look an outer column up in the inputs of the step that has the subquery, and then outwards.
Siblings: what is made of dates beside a time of the same name, and a subquery or `WITH` query that is named like the table which it reads.
"""

from dialect_rig import START, post, sql
from finding import CONTROL, conclude

OTHER = "o" if CONTROL else "e"
TABLES = [
    "CREATE TABLE visit (id TEXT PRIMARY KEY, began TIMESTAMP)",
    "INSERT INTO visit VALUES ('had an alarm', '2025-03-01 01:00'), ('had none', '2025-03-01 00:00')",
    "CREATE TABLE job (id TEXT PRIMARY KEY, began TIMESTAMPTZ)",
    "INSERT INTO job VALUES ('j1', '2020-01-01 00:00Z')",
    f"CREATE VIEW jobs AS SELECT {OTHER}.id FROM job {OTHER}",
]
# The alarm is at midnight in UTC, which is 01:00 in Berlin.
ALARMED = "EXISTS (SELECT 1 FROM alarm WHERE alarm.time = e.began AT TIME ZONE 'Europe/Berlin')"
VISITS = f"SELECT id FROM visit e WHERE {ALARMED}"
CHANGE = f"DELETE FROM visit e WHERE NOT {ALARMED} AND id NOT IN (SELECT {OTHER}.id FROM job {OTHER})"
QUERIES = {
    "branch": f"{VISITS} UNION ALL SELECT id FROM job {OTHER} WHERE id = ''",
    "view": f"{VISITS} AND id NOT IN (SELECT id FROM jobs)",
    "cast": f"{VISITS} UNION ALL SELECT id FROM (SELECT id, began::timestamptz AS began FROM job) {OTHER} WHERE id = ''",
}

with sql.one_node("--", "--memory", "1GiB") as cluster:
    sql.write(cluster, [f"alarm n=1i {START}"])
    for statement in TABLES:
        post(cluster, statement)
    answers = {name: sql.ask(cluster, query) for name, query in QUERIES.items()}
    post(cluster, CHANGE)
    answers = {"left by DELETE": sql.ask(cluster, "SELECT id FROM visit")} | answers
wrong = {name: rows for name, rows in answers.items() if rows != [("had an alarm",)]}
conclude(bool(wrong), f"{len(wrong)} of {len(answers)} are not the visit that had an alarm: {wrong}")
