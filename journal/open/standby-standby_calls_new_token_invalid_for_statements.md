# A standby calls a new token invalid for statements

Script: `tests/bugs/standby/bug_standby_calls_new_token_invalid_for_statements.py`. Found by the tester of sites and rolls.

## How it showed

A standby answers a new token's `INSERT`, load of rows or InfluxQL change with 401, so the client does not go on to the primary.

A token is made while the link is cut, and used at the standby. In the control it is made before.

## Cause

Only line protocol and the operator's orders ask for `Confirm::ForChange` (crates/server/src/routes/mod.rs, `admit`). `/api/v3/rows`, `/query` and SQL look
the token up before anything asks whether the site takes writes.
