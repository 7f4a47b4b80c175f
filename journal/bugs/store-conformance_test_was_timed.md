# The store's conformance test failed on a slow machine

Found by CI. It was the test's fault.

**How it showed.** One of 1,100 puts got `Unavailable: does not answer`, while three compilers ran beside it.

**Cause.** A client with several addresses leaves a process that is silent for 180 ms, and `Bucket` then sends the request again. The test used the
client without `Bucket`, so it demanded that no process ever stalls for that long.

**Fix.** It has one client for each process, and takes them in turn. That checks forwarding too, which the leader's hint used to spare it.
The test of lookups had the same fault, and now asks until it has an answer.
