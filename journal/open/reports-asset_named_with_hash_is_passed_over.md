# Asset named with hash is passed over

Script: `tests/bugs/reports/bug_asset_named_with_hash_is_passed_over.py`. Found by a tester of the engine, by comparing this build with
0.8.0.

**How it showed.** An asset whose first cell is like `# 1 feed pump` is taken for a comment, and the load succeeds without it. 0.8.0 does
not have it.

**Cause.** `Register::is_comment` (src/client/write/table/register.rs) does not ask whether the line is a whole row, with numbers where the
others have them.
