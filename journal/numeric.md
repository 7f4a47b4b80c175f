# One type for quotients, means and bare numerics

**Problem.** An Arrow decimal has one count of places for a whole column, where PostgreSQL's `numeric` has one for each value. 0.8.1 guessed
that count from where a value came from: three lineages, a guess at a product's size from its constants, and seven limits. Each fix moved the
border between "small values become 0" and "large values overflow". Six scripts showed both sides of it.

**Options.**

| Option | Outcome |
|---|---|
| Better guesses in 128 bits | Rejected on paper. `1e-12 * 1e-12` of columns needs 24 places, and a product of means of 2e10 needs 21 whole digits. Their types can be the same, and 24 + 21 > 38 |
| Floats | Rejected before: 1.005 is rounded down |
| 256 bits, with places by Arrow's rule | Tried in 0.8.1's fixes, and taken back: products ran out of places, and results had no common type |
| One type of 38 whole digits and 38 places | Chosen. Every integer and every stored decimal fits it, so every meeting has a common type, and the type itself says how to compute. No lineage is needed |

A step is computed with `bigdecimal` and rounded, since a product of two such values needs 512 bits. Its cost was not measured. Sums, comparisons,
and arithmetic of sized decimals stay Arrow's. Quotients have 20 digits, about as PostgreSQL's, and not 38 places, which clients' decimals often cannot hold.

It is a pass of its own after the other rules for written types. By then `unsigned` has taken out the quotients of decimals that stand for integers,
also in subqueries, so every quotient that is left is one of decimals. A subquery has the rules applied again when it is told its outer row's types.

Text has no fixed places, so it drops trailing zeros. Flight and Parquet need a type before the first row. They first got `DECIMAL(38, 18)`, and a refusal where a
value would vanish or overflow, though 0.8.1 sent quotients of up to 28 whole digits there. Both already compute 256 KiB of rows before they answer, so those
rows now choose among 18 places, 10 places and 256 bits. Only a value that first appears later is still refused. Always sending 256 bits would lose polars.

**Wrong guess.** The planner was first given `Decimal256(38, 10)` for a bare `NUMERIC`, as a type that no SQL names. All 78 scripts on numbers passed.
The comparison with PostgreSQL then showed "Cannot coerce" for forms such as `price::numeric * wide - fine`: the planner widens both
sides to one type of 256 bits, which doubles the places of a product. It now sees 0.8.1's type, and the cast is known by its field's name.

The comparison also found that a quotient in `VALUES` kept the planner's cast to four places. A rewritten cell gets an alias, under which the cast was not looked for.

**What remains.** The planner types an expression by Arrow's rule before this pass, so it still refuses a product of over 38 places in all. Two trials remain, which
choose between text and a number and never a decimal's places: `mend/defaults.rs` for numbers in quotes, and `parse/readings.rs` for bound values. Taking them out
would refuse queries that are right today, unless each place that wants text or an integer were listed.

**Test.** `tests/clients/postgres/test_numbers.py` puts 600 seeded queries to both databases.
