# Null in json counts as an overwrite

Found by an independent tester of 0.9.0.

**How it showed.** A JSON message that overwrites nothing is set aside as an overwrite, if a key that it or the one before has is `null`, or the time is spelt anew.

**Cause.** src/client/subscribe/json.rs, `Json::row`, gives `Recent::admits` the raw text of every key of the object, also of nulls, tags and the time, in place of the fields that the line has.

**Fix.** What is remembered are the line's own fields, as they are saved. A line that the node refuses is forgotten.

**Cost.** None.

**Test.** `tests/bugs/inlets/bug_null_in_json_counts_as_an_overwrite.py`.
