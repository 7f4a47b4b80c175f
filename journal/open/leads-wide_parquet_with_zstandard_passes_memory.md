# Wide parquet with zstandard passes memory

Found by an independent tester of 0.9.0.

**How it showed.** Sound Parquet files of 2 MB with thousands of columns, sent one at a time, take a node past its memory if they use Zstandard.

**Cause, as the tester read it.** crates/frame/src/parquet.rs, `open`, builds a reader of all columns at once, and the library makes a Zstandard context for each. Those come from C's malloc, so the quota of crates/door/src/load/reader.rs, which counts only Rust's allocator, never sees them. glibc then keeps them in an arena of each thread: with MALLOC_ARENA_MAX=1 the peak is 420 MiB.

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_wide_parquet_with_zstandard_passes_memory.py`.
