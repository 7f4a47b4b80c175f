# A large result of long texts was refused now and then

Found by the gate: `test_a_large_result_comes_whole_and_in_order`. Release 0.7.0 has it too, in 4 of 24 tries.

**How it showed.** 40 MB of strings, grouped by a tag, got "the query needs more than its 192 MiB of memory".

**Cause.** Before each frame the query claimed eight times its size, since a number grows that much as a value. Texts do not grow, and one series' frame can hold many megabytes of them.

**Fix.** Texts count twice. **Cost.** None. **Test.** That one, which meets the case only by chance.
