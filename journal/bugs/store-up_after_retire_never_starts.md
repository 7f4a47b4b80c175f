# `up` never opened a folder with a retired store process

Script: `tests/bugs/store/bug_up_after_retire_never_starts.py`, which is the test. Found by an independent test of the blob store, before this round's fixes.

After `stores retire 3`, the next `up` started no node and gave up after two minutes. It waited for `/ready` of every store process, which a
retired one never gives. It now also goes on when that page says `retired`.

The retired process is still started, and forwards requests, since the nodes' `--store` names it. Leaving it out would need the store's answer
before the store runs. So the cost is one idle process.
