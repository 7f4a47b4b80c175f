# Smallest node takes more names than it holds

Script: `tests/bugs/strain/bug_smallest_node_takes_more_names_than_it_holds.py`. Found by an independent tester of 0.8.0.

**How it shows.** A node of 320 MiB takes as many long names of tables as the limits allow, and passes its memory.

**Cause,** model-labelled and as of 0.8.0. A database's list of tables is held whole, and copied as it grows. Its limit cannot follow `--memory`, since every node must hold what any accepts (journal/bugs/stress-long_names_pass_memory.md). docs/limits.md asks for 1 GiB, but a smaller node neither refuses nor warns.

**Fix.** Below 1 GiB, the coordinator lowers the limits on names to a sixth of its `--memory` above 176 MiB, and half that for columns. What exists stays. An eighth of all of
`--memory` was tried first, and took a node of 320 MiB to 364.

**Cost.** None.

**What is left.** A node that is smaller than the coordinator is not protected.

**Tests.** The script.
