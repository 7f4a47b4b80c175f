# A second marker outlived its segment

- **Found by** the history checker, in the release check: `windlass-check --nodes 13 --seed 462861076`. It is a regression of [the check of the past](admitted-verify_passes_lost_segment_of_the_past.md).
- **It showed** as `verify` naming five missing segments of the past at the run's end.
- **Cause,** inferred from the bucket's listing. Each heir of a split marks the segments that all have let go, so many had two markers. An outage had put 30 s between two of
  those, and a full disk then moved the horizon to between them. The segments went with the first.
- **Fix.** A segment goes with its last marker.
- **Test.** `restores::offers::a_segment_that_is_marked_twice_goes_with_its_last_marker`. It has no script on real processes.
