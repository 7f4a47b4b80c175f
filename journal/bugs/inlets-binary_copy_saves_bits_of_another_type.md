# Binary COPY saves the bits of another type

Found by the writer of the manual, and listed as a known issue of 0.9.0.

**How it showed.** ADBC's driver for PostgreSQL appended a timestamp, a date, the text "12" or an unsigned number over 2^63 to an integer field as its raw bits.

**Cause.** Binary `COPY` carries no types, and some bits are sound in two.

**Fix.** A probe of 17 Arrow types against each kind of field showed that the driver does look at one type of the target: for `numeric` it converts integers and decimals, and refuses all else. So its question for the target's types is told `numeric` for each integer field. Such values are known by their length, so this also works behind a pooler. In a float field, tiny negative values now count as integers' bits, as tiny positive ones did.

**What is left.** No type makes the driver check floats or times: it refuses them for a `numeric`. Integers of over 3e18 in a float field are the same bytes as ordinary floats, so no server can tell.

**Cost.** With `append`, a column of floats is refused for an integer field even if all its values are NULL. The driver words that refusal.

**Test.** `tests/bugs/inlets/bug_binary_copy_saves_bits_of_another_type.py`.
