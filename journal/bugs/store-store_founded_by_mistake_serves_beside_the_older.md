# A store that was founded by mistake served beside the older one

Script: `tests/bugs/store/bug_store_founded_by_mistake_serves_beside_the_older.py`. Found by reading, during an attempt at [its sibling](store-first_ring_on_new_machines_founds_a_new_store.md).

**How it showed.** A first ring had founded a store on new machines. It went on giving 404 and 200 after the other rings had started.

**Cause.** The greetings of another store were passed over.

**Fix.** A process that began this run on an empty folder answers 503 while two processes of a later ring of another store greet it, if their first ring had its addresses.

**Cost.** A store that is founded there on purpose stops too if such a ring is started, until that is stopped or its own processes have been restarted. A store that exists already is never stopped.

**Tests.** The script.
