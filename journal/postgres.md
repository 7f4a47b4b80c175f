# PostgreSQL's protocol

## The problem

psql, psycopg and JDBC could not connect, which shut out the tools that are built on them. The wire format is the small part. Tools also read
`pg_catalog`, in SQL that DataFusion cannot plan, and some drivers ask for each parameter's type before they send a value.

## How much of `pgwire`

Only its messages. In 0.45, its server buffers up to 1 GiB for one message of a client that has signed in, takes a bare `TcpStream`, and
has no way to close a connection between two exchanges. Limits, drains and revocations each need that loop. Its decoder also replaces bytes that are not UTF-8, so
those are refused first. Rows are written by column into one buffer for each batch, since its `DataRow` takes a buffer for each row.

## pg_catalog

| Option | Verdict |
|---|---|
| `datafusion-pg-catalog` 0.19 | It needs DataFusion 55, and Windlass has 56 |
| A DataFusion session of its own, with tables in memory | Not built. It would lack the engine's guards on memory and time |
| A small interpreter for catalog queries | Not built. Correlated subqueries would be easy, but it is a second SQL engine |
| Views and macros in SQL, written out in the query | Chosen. Rights, limits, parameters and Describe are the engine's, and a new table is a few lines of SQL |

What made it work is pruning. Most of what the engine cannot plan is about indexes, defaults and policies, whose tables are empty here,
and a `SELECT` that needs a row of an empty table has none. With that, psql's `\d`, JDBC's metadata and 52 of 69 tests passed at the first run.
The rest took five rewrites, such as `LIKE … ESCAPE` and a lookup by key as an aggregate. Only one query is recognised and replaced whole: asyncpg's
recursive lookup of an array's type. The price is that `pg_constraint` must stay empty, so primary keys show only in `information_schema`.

A table's OID must be the same in the next query and at another node. A position in the list of names would shift as tables are created, and
`\d` would show another table's columns. So it is a 31-bit hash of the name. Two of 55,000 names share one as often as not, so each catalog query
first asks for such names, and numbers them apart.

## Types and times

`time` is `timestamp`. As `timestamptz` it would be easier on Java, but `AT TIME ZONE` would mean the opposite of what that type promises,
and `date_trunc` would have to obey the session's zone. For the same reason a zone other than UTC is refused.

A wrong guess was that a time's text could go to the engine as it came. JDBC adds its machine's offset to a `LocalDateTime`, which PostgreSQL passes over and the
engine does not.

The engine plans with values in place, so DataFusion cannot say what type a placeholder has. Calling each one `text` would make asyncpg
refuse numbers and times. So types come from the syntax tree and the tables' columns, and only for a client that describes its statement. Other
clients' queries are planned once, when the portal is described.

A write can add a column between Describe and Execute. Refusing, as PostgreSQL does, could go on for as long as columns keep coming. Keeping the old
columns for good would hide new ones from a cached `SELECT *`. So the first run keeps them, and later ones are refused.

## Speed

One run of `tests/clients/time_interfaces.py`, on a debug build and a busy machine, so only the ratios say anything. A release build has not been timed.

| | One row, p50 ms | A million rows, million values a second |
|---|---|---|
| HTTP, JSON | 2.44 | 8 (5 to 9) |
| HTTP, CSV | 2.28 | 4 (4 to 5) |
| Flight | 3.86 | 28 (23 to 32) |
| PostgreSQL, text | 1.84 | 9 (8 to 10) |
| PostgreSQL, binary | 1.70 | 16 (15 to 21) |
