//! SQL over the cluster.
