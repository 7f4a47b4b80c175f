# Keys in the wrong half of a request went unread

Script: `tests/bugs/erasing/bug_delete_ignores_keys_in_url.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** `start` and `stop` in the URL of `POST /api/v3/delete` were ignored, so a device's rows of all times went. A drop of a
database ignored a `table` in its body.

**Cause.** Each route read either the URL or the body, and never looked at the other.

**Fix.** One layer over all the routes that change the catalog refuses a body on a DELETE, and a query string on a POST or PUT. A tag that
is twice in `tags` now reaches the catalog twice, which refuses it. A client that sent stray parameters gets 400.

**Tests.** The script, and `a_key_that_would_go_unread_is_refused` in `tests/cluster/erasing.rs`.

**Not taken.** `serde_with` has a map that refuses repeated keys, but added 20 packages to the lock file for that one check.
