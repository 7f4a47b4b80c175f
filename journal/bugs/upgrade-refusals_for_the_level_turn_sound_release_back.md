# Refusals for the level turned a sound release back

- **Found by** an independent tester of the operator's tools.
- **It showed** as a bad verdict while a client retried `CREATE VIEW` in a roll from 0.7.0, and as the hold `figures` after a lowering.
- **Cause.** Such a statement gets 503 until the level has risen, and the judges counted every 503 as a failure.
- **Fix.** Each port counts those in `gated_queries_total`, which the judges take off. The status stays, since time cures it. That alone failed the script: beside a newer node, 0.7.0 gives the same 503, and does not count it. So until the level has risen, an earlier release's 503s are failures only up to the number of its queries that took over 0.5 s. The test queries are judged as before.
- **Test.** `upgrade/refusals_for_the_level_turn_sound_release_back`.
