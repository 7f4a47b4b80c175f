# A date in ISO form was read by way of UTC

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** `2025-03-01T00:00:00+01:00` deleted 28 February.
- **Cause:** a date's text was cut only at a blank.
- **Fix:** it is cut at `T` too.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_date_parameter_in_iso_form_is_the_day_before.py`, and `tests/clients/postgres/test_bound_values.py`.
