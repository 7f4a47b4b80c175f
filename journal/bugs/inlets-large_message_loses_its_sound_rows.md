# Large message loses its sound rows

Found by an independent tester of 0.9.0.

**How it showed.** A JSON message of 11 MB with nothing wrong in it is acknowledged, though none of its 300,000 rows is saved and only 768 KiB are set aside.

**Cause.** src/client/subscribe/save.rs, `Saver::send`, halves a request that got 413 only between messages. One message that is too large by itself is blamed as a whole, although each of its lines would be taken.

**Fix.** Requests are cut between lines: ahead of time if they are over twice the usual size, and in half after 413. Only a single line that is too large is set aside.

**Cost.** None.

**Test.** `tests/bugs/inlets/bug_large_message_loses_its_sound_rows.py`.
