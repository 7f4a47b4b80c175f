# A client could keep its query's text out of the access log

A tester of the log found the first two ways, and a second tester the third.

| Way | Cause | Fix |
|---|---|---|
| 2,000 bytes of padding | Each text was cut | A query is kept whole, up to the 1 MiB that can run |
| `PASSWORD '` in a comment | Whatever followed it was hidden | Only a text that has `CREATE USER` or the like as a statement is hidden, and that is refused whole |
| `CREATE DATABASE plant; SELECT …` in InfluxQL | The change's line stood for the request, and had no text. The read had no line at all | The text is noted as soon as it is parsed |

Taking comments out before the cut was rejected, since a long alias pads as well. So was finding passwords with a lexer: SQL and InfluxQL end strings at different places.

The cost is that a long query makes a long line. Once 8 MiB of entries wait, queries are cut as before, so that they crowd out no entry. A client that floods the log can still get that, and
the line then shows it. A password after a quoted name in a script that is sent whole to `/api/v3/query_sql` is no longer hidden.

Tests: `a_client_can_forge_no_line_and_no_address_and_leaks_no_secret`, and those in `access_log/entry.rs`.
