"""--accept-loss with a good disk that lacks nothing deletes acknowledged objects and brings back old values, if an earlier release once accepted a loss.

Kind: loss
Promise: S1, S5
Takes: rare faults
Shows: always
Trigger: Six processes of an earlier release. The root group accepts a loss that takes two directories on 3, 4 and 5 out of the map. Both are
    written again, and go to 0, 1 and 2. The store is upgraded. Processes 0 and 1 then lose their disks once more and are given --accept-loss,
    with process 2 running and up to date. The control has no first loss.
Expected: "With one good disk, that lacks at most what its process had not yet received", as on 0.5.0. Every object reads back.
Got: Keys have the values from before the first loss. Where the other group has the later ticket, the new keys are deleted and get 404.
Cause: crates/store/src/balance/remap.rs:53 and :58, after 0.5.0. A group that has never accepted a loss is taken to hold the current keys, even
    against the map and a later Last-Modified. But its keys can be ones that the map forgot.
"""

import time

from finding import CONTROL, conclude
from rig import need, start_all, store, unreadable, until_ready
from stored import unpack

with store() as processes:
    folders = [f"kind-{n}/data/" for n in range(18)]
    was_on = {} if CONTROL else unpack("0.5.0-store-forgot-directories", processes.folder)["was_on"]
    start_all(processes.add("---+---"))
    first, second, _, asked = processes.all[:4]
    objects = {}
    for folder in reversed(folders):
        [now_on] = processes.lands_on(range(7), asked, f"{folder}key", b"new") or [0]
        if CONTROL or was_on[folder] > 3 >= now_on:
            print(folder, "was on group", was_on.get(folder), "and is on", now_on)
            objects |= {f"{folder}{name}": b"new" for name in ["key", *(f"new-{n}" for n in range(20))]}
    need(objects, "no directory went to the other ring")
    for key, body in objects.items():
        asked.save(key, body)
    need(not unreadable(asked, objects), "the new objects do not read back before the second loss")
    time.sleep(2)
    for process in (first, second):
        process.stop()
        process.wipe()
    for process in (first, second):
        process.start("--accept-loss")
    until_ready(processes.all)
    time.sleep(2)
    bad = list(unreadable(asked, objects).values())
conclude(bool(bad), f"of {len(objects)} objects {bad.count(404)} get 404, {bad.count(200)} have an overwritten value, and {bad.count(503)} get 503")
