# `= ANY` of psycopg2's empty list was refused

- **Found by** an independent tester of the clients.
- **How it showed:** a report failed when its filter found nothing.
- **Cause:** the driver writes `'{}'`, which stayed text.
- **Fix:** text after `= ANY` and `<> ALL` is read as an array.
- **Cost:** none.
- **Test:** `tests/bugs/reports/bug_any_of_empty_list_is_refused.py`, and `tests/clients/postgres/test_bound_values.py`.
