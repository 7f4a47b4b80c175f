# The form of a row between the parser and the flush

## The problem

A point is copied about six times between the parser and the flush: into a message, over a socket, into a WAL object,
and to three store replicas. Up to release 0.2.0 a memtable then held it for a minute. So its size counts many times over, and so does
any work on the way.

With 80,000 tables, most tables appear a few times in a request or once. Whatever a form spends for each table in a
batch, it spends for nearly each row.

## Options

`experiments/row-forms` builds all three from one request of every sender in the mix (21.9 million points in 438,000
rows), and takes the fastest of nine runs on a shared machine.

| Form | Bytes a point | To get a float's mantissa and scale at the flush |
|---|---|---|
| Line protocol | 21.9 | |
| Rows of 8-byte values, each pointing at a list of columns kept once in the batch | 9.24 | 18.3 ns |
| One block for each table, by column, with presence bitmaps | 9.23 | 18.3 ns |
| **Rows of 4-byte cells, dense over column IDs** | **6.62** | **1.0 ns** |

The 18.3 ns is a plain search from zero places up; remembering each column's last scale would cut it. Building the two
losers from cells took 13 to 15 ns a point, which overstates what a parser that wrote them directly would pay.

The first plan was 4-byte cells with a list of columns. A tenth of lines omit fields, and each would have needed a list
of its own, as would each line of a client that shuffles. Column IDs are dense and given out in the order of the first
line, so the list is nearly always "these 50 in a row". Writing that as a run, with a zero cell for an omitted field
and the type in the cell, removed the lists. It also removed the grouping by table: a row is self-contained, so routing
after a split, splicing and memtables only copy it, and one field is found by subtraction.

The hope was to halve the bytes. On the peers' data rows take 5.0 bytes a point. On the mix the gain is 28%, because
full-precision floats and large counters take 12 bytes (a cell and 8 in the tail), and the header and series key are
spread over only 50 points.

## Exactness

A cell holds a mantissa below 2^27 and at most 7 places. Both it and the power of ten are exact as 64-bit floats, and
division rounds correctly, so the quotient is the float nearest to the text. `-0.0` has no mantissa and goes to the
tail. Tests compare with `str::parse` bit for bit, on random digits and on each side of every boundary.

## Left out

The series hash is not stored. It is cheap to compute once for 50 points, and a stored one would have to be checked
against the key anyway. The owner does validate every cell, at 1.7 ns a point with the keys and strings, so that
nothing malformed can reach a WAL that every later owner must replay.
