# Lines past a shortened retention take places of series

Found by an independent tester of the fixes.

**How it showed.** For a day after a retention is shortened, lines that are too old for it take places, so a sound new device gets 400 in a database with one series.

**Cause, as the tester read it.** While a shortening can be undone, old lines are saved and hidden. crates/ingest/src/resolve/series.rs claims places for them, though no census counts them. 0.9.0 has it too.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_lines_past_a_shortened_retention_take_places_of_series.py`.
