# A restore to a quiet time lacks a whole rollup after a final retention

- **Found by** an independent tester of the past. 0.8.0 has it too.
- **It shows** when a roll-up ends after the last cut of a cluster that gets no writes. The restore succeeds, and its rollup counts 0 of 1,200,000 rows.
- **Cause.** A roll-up asks for no cut, so the restore gets the manifest from before it, whose raw rows the scrub has freed.
