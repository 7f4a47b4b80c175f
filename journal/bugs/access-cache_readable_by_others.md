# Other users of the machine could read the cache

Script: `tests/bugs/access/bug_cache_readable_by_others.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** With a `--dir` of mode 755, the user `nobody` read a row from a file in `cache`.

**Cause.** The folder was made with the default mode.

**Fix.** A node sets it to 700 at every start, which also mends a folder of an earlier release.

**Cost.** The node must own its cache folder.

**Tests.** The script.
