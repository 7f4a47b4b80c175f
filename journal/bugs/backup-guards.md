# Two scripts that guard a design

No release had either fault. Each script was written with the feature, and fails without it.

| Script in `tests/bugs/backup` | Without the feature |
|---|---|
| `backup_of_minio_beside_every_change` | Without a pin, a backup of a bucket that changes before each listing never ends |
| `past_fills_the_disk` | Without the store's word on its room, a day of the past fills a small disk |
