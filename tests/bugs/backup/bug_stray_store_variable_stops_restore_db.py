"""With WINDLASS_STORE_BUCKET or WINDLASS_STORE_REGION exported, `verify --backup FOLDER` and `restore FOLDER --db` demand a --store that they never use.

Kind: other
Promise: O6, O11
Takes: plain use
Shows: always
Trigger: a shell exports the bucket's name and region, and gives --store to the commands that need it, as in the move of docs/operate/backup.md. A backup in a
    folder is then checked, and one database restored from it. In the control nothing is exported.
Expected: both work, as in 0.5.0. Neither opens a bucket, so the variables cannot send them to the wrong one.
Got: both exit with 2: "the following required arguments were not provided: --store".
Cause: src/bucket.rs:20-21. The parser requires --store, before it is known whether the command needs a bucket.
Siblings: WINDLASS_STORE_CA.
"""

import os

from finding import CONTROL, conclude
from rig import command, folder, main_bucket, must, put_rows, small

with small() as cluster, folder() as place:
    put_rows(cluster, "plant", 0, 100)
    if not CONTROL:
        os.environ.update(WINDLASS_STORE_BUCKET=main_bucket(cluster).name, WINDLASS_STORE_REGION="us-east-1")
    must(cluster, "backup", place, *main_bucket(cluster).flags())
    checked = command(cluster, "verify", "--backup", place).returncode
    restored = command(cluster, "restore", place, "--db", "plant", "--as", "copy").returncode
conclude((checked, restored) != (0, 0), f"verify --backup exited with {checked}, and restore --db with {restored}")
