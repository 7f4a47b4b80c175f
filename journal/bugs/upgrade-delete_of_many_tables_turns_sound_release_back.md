# A delete over many tables turned a sound release back

- **Found by** an independent tester of [the fix for deletes](upgrade-delete_below_the_feed_turns_sound_release_back.md), which brought it to rolls from 0.8.0.
- **It showed** after InfluxQL's `DELETE` over 11 tables.
- **Cause.** The audit trail cuts a list of names at 256 bytes.
- **Fix.** A list that was cut counts as naming every table, database or field. That covers drops too.
- **Test.** `upgrade/delete_of_many_tables_turns_sound_release_back`.
