# The console

It must work with no internet, inside a binary that is built with `cargo` alone. So it is nine small ES modules and a style sheet, with no
framework and no build step. Its charts are 120 lines of SVG.

**Cluster-wide charts.** One node could gather the others' figures over the peer network, but that is a new peer message, frozen for good, for
the sake of a picture. The browser asks each node and adds up. Nodes send latency histograms, because percentiles cannot be added. The price:
the browser must reach every node, and says so when it cannot.

**80,000 tables.** Searching on the server would load every database's directory for each keystroke. The browser fetches all names once, on
the first search, and keeps under 100 rows as elements.

**Markup in names.** Text only ever becomes a text node, and the content security policy forbids inline script as a second line.

## What looking at the screenshots found

Every test passed before each of these was seen.

- Opened half-way through a rolling upgrade, the ingest chart showed a steady 3 million points a second as a ramp up from 1 million. Restarted nodes had
  lost their past seconds. That stretch is now drawn in another colour and labelled.
- The demo's hour of history arrived in one second, and flattened the live line for five minutes. The first busy step is partial anyway, and is left out.
- On a phone, the header ran off the screen.

## Results as lists of texts

The console read `jsonl`, and an object cannot hold two columns of one name, a column of NULLs, NaN, or the order of keys that look like numbers. CSV has
those, but not types or NULL. So the console has a request of its own, which gives lists of texts and, beside them, the same rows from the server's
spreadsheet encoder. That doubles at most 8 MiB, and spares a second copy in JavaScript of the rule that keeps formulas text. The page is sent only
when it is complete, so a query that fails part-way has a status and a reason.

## Dips that did not happen

A node's last seconds of traffic end with its process if the page has not fetched them. The page took missing seconds for zero. It now records the stretches
for which some node's figures are unknown, and draws the line across them. A node says when its process began, so a pause, after which the seconds
are still there, is told from a restart.
