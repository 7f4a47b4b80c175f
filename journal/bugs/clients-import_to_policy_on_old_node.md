# An import went to the default policy although `--db` named another

Script: `tests/bugs/clients/bug_import_to_policy_on_old_node.py`. Found by an independent test of the fixes to loading. The fix in
[clients-import_file_misses_default_policy.md](clients-import_file_misses_default_policy.md) caused it.

**How it showed.** Through a node of 0.3.0, `--db plant/year` saved a file for `influx -import` to `plant`, with status 0.

**Cause.** The command asked for the default policy whenever the file named none, and 0.3.0 answers `autogen` for `plant/year`.

**Fix.** A database whose name has a policy is written to as it is, and no node is asked. It costs nothing.

**Tests.** The script.
