"""`backup` into a folder that is no backup deletes all that lies under its move/current/, and then refuses the folder.

Kind: loss
Promise: docs/operate/backup.md: the command refuses "a place that holds anything else"
Takes: a mistyped place that happens to have such a subfolder
Shows: always. 0.8.0 leaves the files alone
Trigger: The folder has somebody's move/current/plans/a.txt. In the control that is move/later/plans/a.txt.
Cause: `note_attempt` in crates/backup/src/moving.rs clears that subfolder, with all below it, before anything has checked that the place is a backup.
Siblings: By reading, the same under an s3:// prefix.
"""

from finding import CONTROL, conclude
from rig import command, folder, need, put_rows, said, small

with small() as cluster, folder() as place:
    put_rows(cluster, "plant", 0, 10)
    file = place / "move" / ("later" if CONTROL else "current") / "plans/a.txt"
    file.parent.mkdir(parents=True)
    file.write_text("the only copy")
    (place / "notes.txt").write_text("no backup")
    done = command(cluster, "backup", place)
    need(done.returncode, "a refusal")
    is_gone = not file.exists()
conclude(is_gone, f"the backup says {said(done)!r}, and the file is {'gone' if is_gone else 'there'}")
