# Guards against damage to any one object

Scripts, in `tests/bugs/admitted`: `bug_damage_to_any_object_of_catalog.py`, `bug_damage_to_any_object_of_past.py`, `bug_damage_to_any_object_of_shards.py` and
`bug_damage_to_any_object_of_streams_and_assets.py`. They show no single bug. The fixer of backups wrote them, since the faults in repairs had been found one kind of object at a time.

**What they do.** After a crash, each kind of object in turn is lost, cut short, or replaced by an old copy. No answer may be wrong, an error must name the object, and a repair must end it.

**What they excuse.** [The third check of changed tests](../third-check-of-changed-tests.md) has that.
