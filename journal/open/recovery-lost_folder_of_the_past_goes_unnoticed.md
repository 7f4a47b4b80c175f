# A lost folder of the past goes unnoticed

Script: `tests/bugs/recovery/bug_lost_folder_of_the_past_goes_unnoticed.py`. Found by an independent tester of the operator's tools.

With every key under `past/` deleted, `restore --at` gave 0 of 100 rows, and `undelete` succeeded and brought back none. 0.8.0 refuses both.

Cause: `past/catalog/begun` is put again and the horizon is kept (crates/shard/src/past/janitor/begin.rs). The witnesses of lost versions were in the same folder.
