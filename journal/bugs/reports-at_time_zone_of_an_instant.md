# `AT TIME ZONE` and `timezone` moved instants

- **Found by** a tester of 0.8.1.
- **Showed as** a local day that was off by the zone's offset, in `reports/since_local_midnight_by_at_time_zone` and `reports/timezone_function_moves_an_instant`.
- **Cause.** Instants were known only by the syntax of the operator's operand. Its result, which PostgreSQL takes for what the clocks show, was then treated as any zoned time.
- **Fix.** The plan follows instants and converted times through columns and views, for both spellings. See [the design](../local-time-in-one-pass.md).
- **Cost.** A column `now() AT TIME ZONE …` without an alias is now named so, and no longer `tz(…)`.
- **Tests.** Those scripts, and `tests/clients/postgres/test_local_times.py`.
