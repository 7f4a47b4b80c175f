# A full store that grew stayed full during a cordon

Script: `tests/bugs/disks/bug_full_store_that_grows_stays_full_during_a_cordon.py`. Found by an independent tester of the bundled store.

**How it showed.** Nothing moved to the new disks, and puts went on getting 507.

**Cause.** One flag said that a process was stopping, resting, slow or hung, and all four were taken to mean that it could hold no data.

**Fix.** A group is given keys if all its replicas have caught up and one can lead.

**Cost.** A move can begin beside a process that is about to stop, and goes on with the other two.

**Tests.** The script.
