# A home's offset was believed

Found by reading. Its test is `a_home_that_blames_a_line_that_it_was_not_sent_is_not_believed`, in `crates/ingest/tests`.

A home names the lines that it refuses by their offsets. For a body that had been cut, the receiver looked each up among the lines that it had sent. For a
whole body it took them as they came. An offset past the end then panicked the request's task when the line was quoted, and one inside a line
gave a 400 for a line that was saved. Only a faulty home could send either, since messages have checksums.

Each offset must now start a line of the body, and be named once. Otherwise the remark is ignored, and the receiver parses the body itself.
It costs one more pass over a body that has refused lines.
