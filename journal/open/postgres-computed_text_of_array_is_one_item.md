# Computed text of array is one item

Script: `tests/bugs/postgres/bug_computed_text_of_array_is_one_item.py`. Found by an independent tester of clients.

**How it shows.** An array's text that is not cast at once, as in `('{' || $1 || '}')::text[]` or `ids || $2`, is one item, so a DELETE of the others takes those rows too.

**Cause.** Only a literal or a parameter that stands right under the cast is read as an array (crates/sql/src/parse/arrays.rs, `text_in`). Arrow's cast wraps any other text in a list of one item. And a parameter beside `||` is always text (crates/postgres/src/params/places.rs).
