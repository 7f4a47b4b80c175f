# An append replaced the object

Script: `tests/bugs/store/bug_store_append_replaces_object.py`. Found by an independent test, before this round's fixes.

A put with `x-amz-write-offset-bytes` replaced the object, and a delete with a `versionId` deleted the current one. The store ignored the
parts of a request that it did not know. These get 501 now, as do a `versionId` in a get, a head or DeleteObjects, and deletes on a condition
of size or time. An empty `If-Match` or `If-None-Match` on a put gets 400, where it was no condition. Nodes send none of these. The script is the test.
