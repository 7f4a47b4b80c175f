# Flight, InfluxQL and untrusted SQL

## Flight keeps no state

During a rolling upgrade the second call of a query may reach another node, or the same one restarted. So a ticket is the
query itself, in the JSON that InfluxDB's clients already send, and binding parameters returns a new handle.

`GetFlightInfo` gives no schema. Giving one would cost every Grafana panel a second read of the catalog tail and a second
plan. It could also be wrong by the time of `DoGet`, when `SELECT *` meets a new column.

The first version kept bound parameters in the handle as an Arrow stream, to preserve their types. They were changed to JSON
on a wrong guess, that Arrow's reader allocates whatever length the bytes claim; it does not. JSON stayed because it leaves one
form of parameter for HTTP and Flight alike. Times become strings, which SQL compares with times anyway.

The real JavaScript client found what the written contract lacked: `queryPoints` tells tags from fields by column metadata,
and without it returned every tag as a field.

## The slowest interface

On a million rows of 12 columns Flight sent 70 to 110 million values a second, JSON 14, CSV 8 and the aligned table 2. Arrow's
table printer builds a string and a cell for each value, and the table is what `windlass query` prints by default. Appending to
one buffer brought it to 7. The same change took CSV only to 9, so the guess that its writer was the cost was mostly wrong, and CSV went back to Arrow's writer.
Each text format is encoded on one thread.

## InfluxQL is translated to SQL

An evaluator of its own would have repeated gap filling, time zones, push-down and the limits. As SQL text, `fill` is gap
filling, `derivative` is a window function, and a limit on each series is `row_number()`. The cost is the general route's
millisecond or two, and that subqueries and `top` are left out.

## Limits that the parser does not give

- The parser bounds nesting, but reads `1+1+1+…` in a loop into a tree as deep as it is long, and even dropping a tree
  recurses. So depth is bounded on the tokens, before a tree exists, and deep queries are parsed on threads with large stacks.
- Each use of a `WITH` query is planned anew, so 40 that each join the one before to itself make 2⁴⁰ nodes, in a planner that
  cannot be interrupted. References are counted with that weight.
- A function's result is outside DataFusion's memory accounting. The nine that make much from little are wrapped in a size
  estimate. Doubling a string through nested subqueries still gets round it; [query-memory.md](query-memory.md) closes that.
- Parameters replace tokens, not text or plan nodes. They cannot become syntax, they work wherever a literal does, and
  neither route needs to know of them.
- The planner is given our tables and functions through its narrowest interface, not a session. With no file formats, object
  stores or variables in reach, there is no list of dangerous statements to keep complete.
