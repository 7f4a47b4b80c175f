# A median by several tags crawls

Script: `tests/bugs/strain/bug_median_by_several_tags_crawls.py`. Found by an independent tester of queries.

**How it shows.** `median` or `stddev` of very many groups by several tags takes four to eight times as long as it did, and so can pass the time limit.

**Cause,** model-labelled. crates/sql/src/general/parts/sizes.rs counts by all tags wherever states are large, also if they could go on in files. That seems to make
many parts, each with a range of the tag that every series is tested against.

**Fix.** That change was reverted before any release. [Its bug](strain-groups_by_several_tags_get_400.md) was later fixed only for groups that cannot go on in files.

**Tests.** The script.
