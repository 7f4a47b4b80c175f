# Binary COPY saved hashes as floats of any size

Found by the author of [an earlier fix](inlets-binary_copy_saves_bits_of_another_type.md), as what it had left.

**How it showed.** A frame's 64-bit hashes were appended to a float field as 4e-163, 1e-17 and 5e128.

**Cause.** Binary `COPY` carries no types, and a float field's values were doubted only if all were tiny.

**Fix.** They are also doubted if they have eight sizes beyond 1e100, where a third of all hashes lie. Real floats of that size are a few marks. This is a guess, and [a few integers still pass](../open/inlets-binary_copy_saves_large_integer_as_everyday_float.md).

**Cost.** Real floats of so many such sizes must go by `create_append`, a text format or Flight, as the refusal says.

**Test.** `tests/bugs/inlets/bug_binary_copy_saves_hashes_as_floats_of_any_size.py`.
