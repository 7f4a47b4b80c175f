# One slow lookup made eight nodes follow a shard of 7 million points a second

Found by the builder of the cache, with the utility mix on separate machines.

**How it showed.** Seconds after a roll had moved a busy shard, most nodes followed it and fetched hundreds of MB of its segments. Its home sent 225 to 446 MB a second where it had sent 137, its slots took 200 ms, and writes were refused.

**Cause.** An aggregate that ran for half a second over segments of a billion points was cut into parts for followers, whatever it asked for. Just after a move, one device's time buckets take that long. A follower then takes all the shard's writes for two minutes.

**Fix.** That rule passes over a scan that names values of a tag.

**Cost.** A long scan of one region is shared only by its pace, and so not on a shard whose writes outweigh its scans.

**Test.** `a_lookup_that_waits_for_the_store_starts_no_follower_but_a_scan_of_everything_does`. There is no script, since it needs a billion points.
