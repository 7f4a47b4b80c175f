# Binary COPY saved a column's raw bits, and refused sound ones

Found by a tester of frames. ADBC's driver for PostgreSQL sends a frame's own types, whatever the table's are. Nanosecond counts sent for a float field were saved as
floats near 1e-195. The guesses that caught commoner cases also refused sound data, such as times with fractions in January 2000.

The plan was to read by declared types, and delete the guesses. A trace of driver 1.13 against PostgreSQL 15 showed that this covers only a part:

| Client | Says before its `COPY` |
|---|---|
| ADBC, `create` and `create_append` | `CREATE TABLE "public" . "t" (…)` with the frame's types |
| ADBC, `append`, which pandas and polars use | Nothing. It asks for the table's types, and uses them only for `numeric` |
| asyncpg | It has a `SELECT` of the columns described, and encodes by that |

| Option | Outcome |
|---|---|
| Trust any `CREATE TABLE` of the session | Rejected: a person's statement followed by an `append` would turn the guesses off just where they are needed |
| Refuse an undeclared binary `COPY` | Rejected: pandas and polars could not append |
| Tell the driver that numbers are `numeric` | Rejected: it then refuses floats |
| Trust the driver's own statement once, and a description that was never run | Chosen. Those clients get exact conversions and no guess |

For the rest the guesses stay, in `copy/doubts.rs`, and now also catch large integers, words of eight bytes, row numbers and microseconds. **So the bug is narrowed and not closed:** in an
`append`, a timestamp for an integer field, or a large 32-bit integer for a float, still passes. Times after 2050 are newly refused there.

Tests: `test_binary_values_are_read_by_the_types_that_their_client_has_shown` and `test_integers_are_not_saved_as_the_bits_of_floats`.
