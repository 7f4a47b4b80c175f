# Cold lookups in one database failed the queries of all

Found by the builder of admission, with the utility mix on separate machines.

**How it showed.** Queries of 30 million meters by time bucket took over 4 s, and filled each node's 512 places. Other databases' queries got 503, and flushes were slow.

**Causes.** A cache was filled 8 kB at a time, and few lookups need a block twice. Those gets queued in the 16 places that flushes also use. The waits made every node follow the shards, each with a cold cache. Past the 512, another database had only 16 places.

**Fix.** A segment that keeps being missed is fetched whole, and gets of blocks have a lane of their own. Following a shard is weighed against fetching it. A database leaves as many places free as it takes. [The design](../cold-lookups.md) has the options.

**Cost.** A segment can cost twice the least. A node opens up to 48 more connections to each store process. A shard of 512 MiB or more gets followers only from about 1,800 small scans a second on.

**Tests.** `a_segment_is_fetched_whole_once_lookups_have_missed_it_often`, `a_put_and_a_large_get_pass_any_number_of_gets_of_blocks`, `a_large_shard_is_worth_following_only_for_scans_that_outweigh_its_fetching` and `each_stuck_tenant_leaves_half_of_the_places_to_the_next`. There is no script, since it needs several machines.
