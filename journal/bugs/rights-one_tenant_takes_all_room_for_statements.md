# One token could take all the room for statements

- **Found by** an independent tester of rights.
- **How it showed:** beside three idle connections full of prepared statements, another tenant's asyncpg got 53200.
- **Cause:** all connections had one budget.
- **Fix:** a token may hold at most twice what it leaves free. A fixed share would be spent by a few tokens.
- **Cost:** a token alone gets two thirds of the room. Flight's bound values still share one list.
- **Test:** `tests/bugs/rights/bug_one_tenant_takes_all_room_for_statements.py`, and a unit test in `crates/postgres/src/room.rs`.
