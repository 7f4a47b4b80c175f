# A delete of many devices cannot be undone

Script: `tests/bugs/past/bug_delete_of_many_devices_cannot_be_undone.py`. Found by the tester of the core.

After an InfluxQL `DELETE` that matched 900 meters with UUIDs, each `undelete` got "there may be at most 65536 bytes in one catalog value". The table kept 1 of
902 rows. With 400 meters all came back.

Cause: The statement makes one deletion for each combination of tags, and the undelete's graft lists them all in one setting (crates/catalog/src/past/mod.rs,
`GraftKind::Undelete`). A setting may have 64 KiB (crates/catalog/src/draft/schema.rs, `attach`), so the graft is refused with 400 each time. Only the last
delete can be taken back, so the earlier ones are out of reach too.
