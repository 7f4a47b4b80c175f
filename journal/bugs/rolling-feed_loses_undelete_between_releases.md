# The feed lost an undelete between releases

- **Found by** an independent tester of the fixes, before their release.
- **It showed** to a cursor that passed its start on 0.8.1 and its end on 0.8.0.
- **Cause.** One release told of it at its end, and the other at its start.
- **Fix.** A note in its entry says that it is told of at its end. That is written only while no node on the roster runs 0.8.0.
- **Test.** `rolling/feed_loses_undelete_between_releases`.
