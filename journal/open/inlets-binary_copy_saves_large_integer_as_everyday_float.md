# Binary COPY saves a large integer as an everyday float

Found by the author of [an earlier fix](../bugs/inlets-binary_copy_saves_bits_of_another_type.md), as what it had left.

**How it shows.** With `append`, ADBC's driver for PostgreSQL saves the integer 2^62 in a float field as 2.0.

**Why no server can mend it.** By the driver's source (`CreateBulkTable` and `MakeCopyFieldWriter`), an `append` sends three things, none with the frame's types:

1. A question for the table's types.
2. `COPY … FROM STDIN` with the columns' names.
3. The values, of which 2^62 and 2.0 are the same eight bytes.

Only the answer to the first can make the two frames differ, and the driver heeds only two types there. `jsonb` concerns only JSON. For `numeric` it converts integers, but refuses floats before it sends anything, and does not ask again.
So a server either refuses every frame of floats, or gets the same bytes for both. PostgreSQL saves the same 2.0.

**Attempts.** Telling the driver `numeric` [refused all floats](../bugs/frames-binary_copy_saves_raw_bits.md). Guessing by the values [catches columns of hashes](../bugs/inlets-binary_copy_saves_hashes_as_floats_of_any_size.md), and integers below 3e18.

**Way round.** The mode `create_append`, which declares the types, or Flight.

**Test.** `tests/bugs/inlets/bug_binary_copy_saves_large_integer_as_everyday_float.py`.
