# The redesign on 150 machines

## The question

On one 32-core machine, 150 processes lose a zone in 0.72 to 1.10 s, and one run had three failed requests. They share saturated cores at that moment, and their packets take no time.
So that machine cannot say whether the miss is the product's. Nor can it say whether a verdict after a third of a second misfires on one-core machines that are 3 ms apart,
in calm, in a roll from 0.6.0 or at the raise. That decides whether level 84 may be the default. The smallest cluster that answers it is the customer's: 150 nodes in three zones.
