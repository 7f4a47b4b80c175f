# A cursor over a listing outlived its grant

Script: `tests/bugs/rights/bug_cursor_over_a_listing_outlives_its_grant.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** It gave a lost database's name and usage.

**Cause.** Listings noted nothing in the permit.

**Fix.** They note each of the token's grants to read. So a listing that is running fails if any of those is lost.
