# Making a field's drop final misses the table's namesakes

- **Found by** an independent tester of the past and the feed. 0.8.0 has it too.
- **It shows** when `field drop` is repeated with `--now`. It says `this is final`, and a restore to before the table's earlier drop has the field's values.
- **Cause.** With no live field of that name, the route only purges the dropped one. `drop_from_namesakes` runs only for a live field.
