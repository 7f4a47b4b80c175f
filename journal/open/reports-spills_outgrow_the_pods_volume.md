# With the Kubernetes manifests' settings, one large sort can outgrow the pod's volume, for which the pod is evicted

Script: `tests/bugs/reports/bug_spills_outgrow_the_pods_volume.py`. Found by an independent test of 0.8.1. It loses nothing and gives no wrong answer.

**Cause,** with the files as in 0.8.1. crates/sql/src/general/spill.rs:54 allows 32 GiB, or a quarter of what `statvfs` calls free. In an `emptyDir` that is the machine's disk, since `sizeLimit` (deploy/kubernetes/base/nodes.yaml:96) is no quota. No flag sets this bound.

No fix has been tried.
