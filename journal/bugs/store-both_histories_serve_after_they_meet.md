# Both histories served after they had met

Script: `tests/bugs/store/bug_both_histories_serve_after_they_meet.py`. Found by an independent tester of the fixes, before their release.

**How it showed.** One conditional put won on both sides.

**Cause.** A side stops once it hears two processes of the other. It had retired two of them, and so never greeted those.

**Fix.** While a process of another history is heard, retired ones are greeted too.

**Cost.** None.

**Tests.** The script.
