"""A guard: one damaged object of a stream or a table without time gives a wrong answer, an error that does not name it, or one that a repair leaves.

Kind: loss
Promise: O8; "What is missing is an error, never an empty answer" (docs/operate/damage.md)
Takes: a crash, and one object that is lost, cut short or an old copy
Trigger: Each kind of object meets each of those in turn, as each_object.py has it. The control harms none.
"""

from each_object import check

check("wal/", "asset/")
