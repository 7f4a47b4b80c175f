# The feed tests withheld rows by later names, and so skips them

- **Found by** an independent tester of the past. 0.8.0 does not have it.
- **It shows** when a condition's field was renamed or dropped before the drop of its table, whose rows a final retention then withholds until an undrop.
- **Cause.** Arrears get the schema of the undrop, where that column is NULL.
