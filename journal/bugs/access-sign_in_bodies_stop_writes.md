# Sign-ins without a token took the memory of writes

Script: `tests/bugs/access/bug_sign_in_bodies_stop_writes.py`. Found by independent test of this round's fixes to tokens. It came with c7b6d6d, and no release has it.

**How it showed.** Beside 300 unfinished requests to the console's sign-in, large writes got 503.

**Cause.** The sign-in needs no token, yet read its body as other documents are read: up to 1 MiB, from the budget that writes share.

**Fix.** It reads at most 512 bytes, for at most 10 s, outside that budget. A code has 48 characters.

**Cost.** The body of a sign-in cannot be compressed. The console never does that.

**Tests.** The script.
