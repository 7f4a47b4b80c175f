"""A feed's cursor of about a minute gets 410 after the undo window is raised and the level is lowered, though five minutes are promised.

Kind: outage
Promise: P9, and docs/use/feed.md
Takes: `--undo-window 0s`, a later change of mind, and the way back
Shows: always
Trigger: That of bug_rows_without_reels_are_missed_by_a_later_reader.py, whose consumer here never takes a fresh cursor. Both releases must read the
    feed from the first one. In the control there is always a window.
Cause: That of second/bug_longer_undo_window_ends_young_cursor.py.
"""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("bug_rows_without_reels_are_missed_by_a_later_reader.py")), run_name="with_one_cursor")
