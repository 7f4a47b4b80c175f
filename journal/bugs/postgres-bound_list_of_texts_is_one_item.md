# A bound list of texts was one item

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** a `DELETE` of all that were not in `$1::text[]` took every row.
- **Cause:** an untyped value was an array only straight after `ANY(`, and a cast wraps text in a list.
- **Fix:** the cast types the parameter. On every port, a literal that is cast to an array is read as one, or refused.
- **Cost:** `'a'::text[]` is refused, as in PostgreSQL. A column of text is still wrapped.
- **Test:** `tests/bugs/postgres/bug_bound_list_of_texts_is_one_item.py`, and `tests/clients/postgres/test_bound_values.py`.
