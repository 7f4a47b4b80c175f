# A bound `real` missed its row

Script: `tests/bugs/postgres/bug_bound_real_misses_its_row.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** With asyncpg, `kw::real = $1` found no 0.1.

**Cause.** The value went to the engine as a float of 64 bits.

**Fix.** It is a `real` if the server chose that type. The script's hours in a view took [another fix](postgres-bound_fraction_is_cut_beside_renamed_sum.md).
