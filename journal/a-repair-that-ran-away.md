# A repair that ran away

`tests/bugs/admitted/bug_lost_split_cannot_be_given_up.py` failed once in the gate, on a321c0dc, in its case `stream`. `repair --accept-loss` rebuilt the manifest and the lost entry of the log,
printed nothing more, and was killed by the kernel at 91.7 GB. The machine was crowded. Three other runs of this code passed. It is not fixed.

The script's other cases go on to rebuild slots at that point. So the first place to look is `check` in `crates/repair/src/slots.rs`, which collects a future for every slot up to `known_end`.
That end takes each manifest's place in the stream on trust. Whether some place was far too high is a guess: the bucket was not kept.
