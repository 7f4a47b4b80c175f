# A restore has later changes, after a start with the clocks behind

- **Found by** an independent tester of the past and the feed. 0.8.0 gives a wrong state too.
- **It shows** once the clocks are mended. A restore to a time in that run succeeds with the state of a later time, by as long as the cluster had been stopped.
- **Cause.** While a jump back is in doubt, `for_cuts` counts on from the last recorded time, which leaves the stop out. Nothing marks those dates as unsure.
