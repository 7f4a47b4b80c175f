# A repair puts erased rows back in the past

- **Found by** an independent tester of backups and repairs. 0.8.0 does not have it.
- **It shows** as a row that was deleted with `--now` in the bucket again, after `repair --backup`. No answer has it.
- **Cause.** A lost segment of the past is put back whole. The scrub had counted it as judged when it could not read it, and nothing calls for another.
