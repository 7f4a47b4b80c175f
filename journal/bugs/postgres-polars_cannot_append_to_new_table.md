# polars could not append to a new table through PostgreSQL's port

Found by a tester who followed the guide to frames. Before an append, polars asks ADBC for the table's columns, and creates the table only if that is refused as not found. Here any name
has an OID, so the answer was an empty list, and the append failed with `Column "time" does not exist`.

That one query of ADBC now plans a read of its table first. Making every cast to `regclass` fail for a missing table would be closer to
PostgreSQL, but the cast is a macro that lists no tables.

Test: `test_pandas_and_polars_write_and_read_by_their_own_calls`.
