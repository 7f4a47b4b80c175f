# Damaged parquet panics in the decoder

Found by an independent tester of 0.9.0.

**How it showed.** A Parquet file with one wrong byte in a column of text makes the node's decoder panic, and gets only "the body is damaged".

**Cause.** the library's delta decoders slice by lengths that they have not checked. crates/door/src/load/reader.rs, `step`, catches that, but the hook has reported it by then: crates/quota/src/refusal.rs silences only a panic for want of memory.

**Fix.** The hook is silent while a load's body is decoded, and the decoder's words go into the answer.

**Cost.** A true fault of a decoder reaches only the client and the access log.

**Test.** `tests/bugs/leads/bug_damaged_parquet_panics_in_the_decoder.py`.
