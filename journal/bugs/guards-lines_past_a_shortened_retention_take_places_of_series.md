# Lines past a shortened retention take places of series

- **Found by** an independent tester of the fixes. 0.9.0 has it too.
- **How it showed:** for a day after a retention was shortened, lines that were too old for it took places, so a sound new device got 400 in a database with one series.
- **Cause:** while a shortening can be undone, such lines are saved and hidden. They claimed places, though no census counts them.
- **Fix:** a row that is older than its table's shown retention claims none, in text and in frames. `INSERT` refuses such rows already.
- **Cost:** taking the shortening back can leave the database past its limit, as an undelete can.
- **Test:** `tests/bugs/guards/bug_lines_past_a_shortened_retention_take_places_of_series.py`.
