# The feed tells a drop of fields from the table `null`

- **Found by** an independent tester of the core. 0.8.0 does not have it.
- **It shows** when a final drop of a field was repeated in a dropped table, and that table is destroyed before a consumer gets there.
- **Cause.** `Outlook::was_dropped` asks whether the table is hidden now, which a purged one is not.
