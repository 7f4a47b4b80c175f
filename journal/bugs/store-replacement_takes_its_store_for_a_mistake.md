# A replacement took its store for a mistake

Script: `tests/bugs/store/bug_replacement_takes_its_store_for_a_mistake.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** It answered 503 while a further ring of an earlier store at the same addresses ran.

**Cause.** [The check](store-store_founded_by_mistake_serves_beside_the_older.md) took every run that began on an empty folder for a founder.

**Fix.** It must also be its slot's first holder.

**Cost.** None.

**Tests.** The script.
