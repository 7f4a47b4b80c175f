# The line-protocol parser

## The problem

The `influxdb-line-protocol` crate reads about 3 million points a second, which would be a whole core for the mix. The
budget for everything at saturation is 140 ns a point. The parser also has to differ from that crate on purpose: CR LF,
byte-order marks, repeated tags, infinite floats, quotes in comments, true line numbers.

## The design

A line names every column in full, and about two thirds of its bytes are names. Each table has a layout in which every
column remembers the one that followed it last time. Checking the guess is one 32-byte comparison: no search for the
`=`, no unescaping, no hash. Names are stored as they are spelt on the wire, so escapes cost nothing.

There are two readers over one lexer. The encoder writes rows and gives up without a reason. The explainer needs no
schema, and either names the fault or lists the columns. A single reader with error reporting was considered and not
built: it would have had to allocate, or to carry a half-parsed line across an await for the catalog. The risk of two
is that they disagree, so every test line goes through both and through `skip_line`, and all three must agree.

## What was measured

`cargo run --release -p windlass-line --example parse_speed`, million points a second on one core. The machine was
heavily shared, and whole runs varied by a factor of two. So these figures are the sum of each request's fastest time
in 21 runs. That repeats to about 5%, except with 80,000 tables, where the neighbours' use of memory moved the final
version between 33 and 45. Versions were compared side by side.

| Version | Mix | Peers' data, 10 tables | Peers' data, 80,000 tables |
|---|---|---|---|
| A hash lookup for every name (final code with guessing off) | 34 | 34 | 17 |
| Guessing, and digits eight at a time | 48 | 65 | 36 |
| Plus prefetching the layout at the start of a line | 48 | 66 | 37 |
| Plus a branch-free reader of short floats | no gain | no gain | no gain |
| **Plus a branching reader of short decimals and integers** | **55** | **90** | **44** |

The first guess was that the loop is bound by latency, since each field's position depends on the length of the one
before. The branch-free reader shortened that chain and gained nothing (judged by whole runs, before the steadier
measure existed). The loop is bound by instructions, and selecting among all cases takes as many as the general path.
The version that stayed branches on `.` against `i`, which sensors make predictable, and folds both halves of a
decimal with one set of multiplications.

The second wrong guess was that cold layouts stall on one cache line after another. Prefetching them all changed
nothing, so it was taken out. What 80,000 tables do cost is 11 ns a point, or 570 ns a line. That is probably the chain
of misses before the layout's arrays are known (bucket, name, layout); the machine has no counters to confirm it.

The mix is slower than the peers' data because its types change from field to field, which mispredicts a branch, and
because a tenth of its values are 17-digit floats.

Other shapes of the peers' data, in the final version: escaped names 87, one line a request 74, shuffled fields 41,
a third of fields omitted 37, all strings 38. A wrong guess costs a mispredicted branch and a hash lookup.

## The four misses

Four shapes were under 50 million points a second. Each had a cause of its own.

| Shape | Before | After | Cause, and the change |
|---|---|---|---|
| 80,000 tables | 33–45 | 72 | The chain of cache misses, as guessed. Tables with the same columns now share one layout, and the cache holds an entry and a short name in place |
| All strings | 38 | 71 | Two calls for each, to find the quote and to check UTF-8. One 32-byte window now answers both |
| Fields shuffled | 41 | 55 | A call, a search for `=` by words, and a call to compare. All three now use the window that the guess loaded |
| A third omitted | 37 | 53 | Learning from such lines spoiled the guesses. The next four expected columns are now tried first, and teach nothing |

Sharing helps only where tables are alike, as with a table for each device. The mix's are not, and it went from 55 to 58.

Three attempts gained nothing, and were taken out:

- **Not learning a jump of a few slots** (41 against 43 with omitted fields). Slots are numbered by the first line, which had left
  fields out too, so their order was not the lines'. Following the learnt order works.
- **Finding the comma with a vector comparison,** so that the next field need not wait for the digits (80 against 91 on 10 tables).
  That shortens the chain from about 26 cycles to 16, and for the second time the chain was not the limit. A field is some 130 instructions.
- **Compiling the loop for AVX2 and BMI2.** Any gain was within the noise.

## Decisions

- **Learning is limited to three corrections a line.** A client that shuffles its fields would otherwise write to a
  shared layout on every field, and evict it from every other core's cache.
- **A string counts only if it closes before a delimiter.** Resuming at the next newline after any fault would read the
  inside of a multi-line string as lines, and store points that nobody sent. Counting quotes, as the crate does, lets
  one stray quote swallow the rest of the batch.
- **Line numbers are counted at the end**, from the offsets of refused lines, so good lines pay nothing for them.

## Bugs

- Slots were numbered in 16 bits, on the assumption of a few thousand columns a table. The catalog's limit became
  500,000, because a Zipf storm takes the hottest table past 100,000. The 65,535th column would have stopped the node.
  Found by comparing the two limits. Wide tables also rebuilt their layout for each new column, and scanned a scratch
  row as long as the table; layouts are now extended by copying, and high column IDs go in a list.

## Tags, and numbers with no branch

Rows of ten tags and ten integers spent more on their tags than on their fields. Each tag was searched for its end a word at a time, checked
for UTF-8 and appended through three calls. The mix also mispredicted a branch at each change between integer and float, and read its 17-digit
floats twice. So tags got a loop like that of the fields, and both are compiled for AVX2 too. A number is now read from one vector, whether
it has a point or an `i`, and a long float is one 128-bit division of the digits that were already read.

| Million points a second, undisturbed, on a virtual machine | Before, on another machine | After |
|---|---|---|
| The mix | 58 | 60 |
| Peers' data, 10 tables | 90 | 96 |
| The same, 80,000 tables | 72 | 81 |
| Ten tags, ten integers | not run | 48 |

That is far less than the hoped-for doubling. In profiles of a whole cluster on those rows, the tags fell from 5.1% to 2.7%, and the fields stayed
at 3.7%. A field now takes fewer instructions, but its chain from one place to the next is longer, since vector results are slow to reach an integer register.
Taking the next place from a search for the comma shortens that chain, and for the third time gained nothing (55 against 55 on the mix, 63 against 73 on the peers' data).
Marking a wrong guess as rare, to free registers, cost shuffled fields a third of their speed, and was taken out again.

A cache from a line's text to its series key would take 35 ns where ten tags take 72, if every lookup hit (`experiments/row-forms`). That is 1% of what
such a row costs the cluster, and a fleet's keys would not stay in the processor's cache, so it was not adopted.

## Many fields at once

Half of a utility's points are in racks' lines of 1,000 fields. Where a line has 12 or more in its table's order, and the processor has AVX-512 with VBMI2, the text is taken
64 bytes at a time. A carry-less multiplication marks what lies between an `=` and a comma. The names are packed together and compared with the layout's spellings, which lie in the same order.
The values are packed together too, and read eight at a time. Anything else ends the run, and the old loop goes on.

Million points a second on a crowded Zen 5, with the text in cache, in three rounds each:

| | Field by field | Many at once |
|---|---|---|
| Racks | 70, 87, 70 | 120, 161, 120 |
| Phasors | 79, 78, 79 | 82, 127, 91 |
| Homes | 50, 50, 65 | 68, 89, 91 |
| Peers' data, 10 tables | 105, 78, 80 | 148, 138, 144 |
| The mix | 59, 77, 77 | 74, 67, 100 |
| A third omitted | 51, 70, 63 | 49, 69, 72 |
| Shuffled | 52, 38, 53 | 34, 52, 53 |

- **The first version gained nothing on racks** (92 against 93). On this processor a `vpcompressb` that zeroes the rest waits for its destination register, which chained each round to the last. Merging into the source gave 1.4 times.
- Then the loop stopped looking for quotes, escapes and stray delimiters, since each of those spoils a name or a value anyway, and 17-digit floats got a vector path. That gave the rest.
- The hope was five times. The old loop was already near 100 instructions a field, and a tenth of the values need a division. In a cluster this is worth about 2% of the nodes' CPU.
- Telegraf sends its fields in no order unless told to sort them, and so gains nothing.
