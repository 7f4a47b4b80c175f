# A time that JDBC bound was moved by its machine's offset

- **Found by** the author of PostgreSQL's protocol, rereading it before any release had it.
- **It showed** as missing rows: on a machine in Oslo, `time <= ?` with a `LocalDateTime` compared with a time an hour earlier.
- **Cause.** JDBC adds its zone to the text, since PostgreSQL passes over a `timestamp`'s offset. The engine applied it.
- **Fix.** The offset is cut off. A time whose type JDBC leaves open is described as `timestamptz`, so that it stays an instant. It costs a search of that text.
- **Test.** `tests/clients/postgres/test_jdbc.py` runs the driver in Oslo's zone.
