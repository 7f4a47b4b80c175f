# A volume that is put back hides the loss of what its stand-in took

Script: `tests/bugs/store/bug_volume_put_back_hides_what_its_stand_in_took.py`. Found by an independent test of the store. It is open.

Process 1 ran without its volume, and took puts with process 0 while process 2 was down. At the next start process 1 had its volume, and process 0 lacked its own. All three became ready, and all seven puts were missing or undone. The volume of process 0 then exited as replaced. 0.8.0 waits, and answers 503.

**Cause.** `crates/store/src/returning.rs` lets the disk join anew without marking it `forgetful`, so the group sees one replica that has forgotten where there are two.
