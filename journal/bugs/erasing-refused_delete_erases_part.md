# A refused DELETE had erased a part of its rows

Script: `tests/bugs/erasing/bug_refused_delete_erases_part.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** A statement that said "nothing was deleted" had erased 15 rows of another measurement. One that passed the limit on
deletions had erased 400 of 600 devices.

**Cause.** A statement became one change for each table and combination of tags, and they were committed one by one. The catalog checks
rollups and limits only then.

**Fix.** The changes go as one intent, which the catalog grants or refuses whole. A dry run before separate commits would still race other
deletions. No format changes, and a statement takes one commit where it took up to thousands. One of over 20,000 combinations in all is
refused before it is sent.

**Tests.** The script, which does not depend on timing.
