# An undelete within a search went unnoticed

Test: `an_undelete_that_has_ended_still_shows_to_a_search_that_began_before_it`. Found by the author of an earlier fix, as its sibling, by reading.

**How it showed.** Not on a cluster. A `DELETE` could spare series that came back while it searched.

**Cause.** Neither the catalog before the search nor the one after showed the undelete.

**Fix.** Each node notes in memory when a table last had one, as it does for hidden rows, and the statement searches again.
