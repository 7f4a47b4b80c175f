# Subscriber cannot start again on its own table

Found by an independent tester of the fixes.

**How it showed.** Once its table has many rows with text, `subscribe --format json` cannot start again, since its own query of them runs out of memory.

**Cause.** src/client/subscribe/mod.rs, `recall`, asks for up to 500,000 rows with one `SELECT * … ORDER BY time DESC LIMIT`, which must fit in a query's memory, and any refusal but 403 ends the command.

**Fix.** Only the columns that are compared are read, which with `--topic-tags` are usually none. They come in pages of time, which shrink if a query is refused. After 30 s, or any other failure, it says so and starts with what it has.

**Cost.** A start without tags can take up to 30 s longer.

**Test.** `tests/bugs/inlets/bug_subscriber_cannot_start_again_on_its_own_table.py`.
