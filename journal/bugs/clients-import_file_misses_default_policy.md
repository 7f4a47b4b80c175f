# An import file without a policy went to `autogen`

Script: `tests/bugs/clients/bug_import_file_misses_default_policy.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** Queries of the default policy found none of its 10 points, with status 0.

**Cause.** No policy was taken for `autogen`.

**Fix.** For a file that names a database and no policy, the command asks for the default before each chunk, which costs a request.
Sending all such chunks to `/write` would be simpler, but it lists only one refused line. So that is used only for a token that may not
read.

**Tests.** The script.
