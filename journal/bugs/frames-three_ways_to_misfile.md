# Three ways in which a frame was saved wrongly

Found by the writer of the manual, as an independent tester, before any release had frames. Each load reported success.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A row whose only value was new text (`message="trip"`, `kw` NULL) was missing | New text is taken for a tag, and a row without a field is passed over | Such a row is refused if the tag was only guessed | A first load with rows of nothing but NULL must name its tags, or leave those rows out |
| `COPY t FROM STDIN CSV` exchanged `volts` and `torque` | A table keeps no order of columns, so they were taken by name | It needs a list or a header, as `INSERT` needs a list | What `COPY t TO STDOUT` gives comes back only with one of those |
| ADBC's PostgreSQL driver saved the bits of one type as another: 5,000,000 as 7e-39, the ID 7 as eight bytes of text | Binary `COPY` has no types, and the driver sends the frame's whatever the table has. The check knew only values of eight bytes | Also refused: zero bytes in text, mixed widths, numerals, the four-byte forms, and counts since 1970 for times | 32-bit integers that all lie between 814 and 1,482 million must be cast to 64 bits |

The last cannot be closed whole: some bits are sound in both types. PostgreSQL saves those too. Refusing every width but eight was weighed, and would
refuse a frame's `float32` in the table that the same frame had created.

**Tests.** `tests/clients/postgres/test_frames.py` has each.
