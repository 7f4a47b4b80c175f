# The judge of a release spun on the feed behind a proxy

- **Found by** the release check: `upgrade/wrong_owner_passes_soak` showed its bug again in 7 runs of 8.
- **How it showed.** A release that doubled every answer was not held, and the level rose.
- **Cause.** When an answer changes, the judge reads the feed for a client's correction, until the header `Windlass-Caught-Up`. The script's proxies drop headers, so it asked for the same empty page for 3 s in each window of 2 s. The soak ended before the third strike.
- **Fix.** A cursor that has not moved ends the reading too. It costs nothing.
- **Test.** That script, unchanged.
