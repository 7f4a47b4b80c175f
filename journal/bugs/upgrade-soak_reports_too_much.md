# A soak's fault could be ignored, and its status claimed too much

Found by a second reader of the roll's code.

| How it showed | Cause | Fix |
|---|---|---|
| `roll --resume` went on although the cluster had found wrong answers | An earlier release's hold was still there, so the judge added none, and the roll took it for old | The judge renews a hold that is older than the roll |
| "No fault so far", where no judge had reached the canary | The status went by the lack of a hold | The judge notes that it has compared the releases, and until then the status says that it has not |

**Cost.** One catalog entry for each judge. **Tests.** None yet: both were found by reading, and neither was reproduced.
