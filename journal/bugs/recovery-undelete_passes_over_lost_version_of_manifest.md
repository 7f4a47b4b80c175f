# An undelete passed over a lost version of a manifest

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_undelete_passes_over_lost_version_of_manifest.py` shows it.

**How it showed.** It succeeded with no rows.

**Cause.** The next version stood in, and a mere unlisting leaves no trace in that.

**Fix.** The version before an unlisting gets a witness. See [the design](../noticing-losses-in-the-past.md).

**Cost.** One put for each unlisting, and one listing for each restore or undelete. Versions that 0.8.0 keeps have none.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
