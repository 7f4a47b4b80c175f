# An event loop that could not start dropped its tasks

- **Found by** a reviewer, by reading. It was never released, and was not shown on a real process.
- **How it would show:** a busy node that is out of descriptors or threads stays up, but loses tasks at random, such as a stream's writer.
- **Cause:** a further loop starts when the first task sets out for it. A failure to start was a panic in a bare task of the runtime, which swallows that and drops the task that was moving.
- **Fix:** the tasks stay on the loops before that one, and it is tried again after a second. The first loop now waits while the new thread makes its runtime, once for each loop.
- **Test:** `tasks_do_without_a_loop_that_cannot_start` in `crates/base`, which injects the failure.
