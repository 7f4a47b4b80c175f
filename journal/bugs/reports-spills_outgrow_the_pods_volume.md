# One large sort could outgrow a pod's volume

Script: `tests/bugs/reports/bug_spills_outgrow_the_pods_volume.py`. Found by an independent test of 0.8.1.

**How it showed.** With the Kubernetes manifests' settings, a sort wrote more than the volume had left beside the cache, for which a pod is evicted.

**Cause.** Queries' files were bounded by the free disk. The limit of an `emptyDir` does not show there.

**Fix.** `--disk` bounds the cache and those files together, and the manifests set it. A query that passes it gets 400. The split is fixed: queries cannot borrow what an empty cache leaves, since evicting on demand would have to keep up with a sort's writes.

**Tests.** The script.
