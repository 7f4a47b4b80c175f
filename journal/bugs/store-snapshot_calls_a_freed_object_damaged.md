# A snapshot called a freed object damaged

Script: `tests/bugs/store/bug_snapshot_calls_a_freed_object_damaged.py`. Found by an independent test of the blob store, before this round's fixes.

A pause of 5 s of the process that held a snapshot let the others free its deleted objects, and a get then had `ObjectDamaged`. Chunks were kept
only for a holder that was up at that moment. They are now kept until the holder says that it has no snapshot, or has been silent for the
minute after which a snapshot lapses. Its own greetings count too, so a retired process can hold one. Chunks can still go, on a full disk or
at a restart. A get then says that the snapshot has lapsed, unless the live key still names the same chunks. The cost is that deleted space
stays in use for a minute after a holder dies. The script is the test.
