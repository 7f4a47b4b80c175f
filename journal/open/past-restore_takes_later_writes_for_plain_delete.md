# A restore's rollup has later writes, though no delete was final

- **Found by** an independent tester of the past and the feed. 0.8.0 does not have it.
- **It shows** in a restore to a time shortly after an ordinary delete that cut a bucket, once `retain --now` has followed. That bucket is the source's present one, with later writes and undeletes.
- **Cause.** `add_cut_buckets` counts every delete that was not yet retired at the cut, even if the cut's figures had already been computed anew.

Taking only the buckets of later final deletes was tried. The copy then lacked the whole bucket, which the cut had not computed anew yet. The first version of the manifest that
has its figures would be a better source than the present.
