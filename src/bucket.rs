//! How the commands that need no node find the bucket.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args};
use windlass_local::{Cluster, Role};

#[derive(clap::Args)]
#[command(mut_arg("store", |store| store.required(false)))]
pub struct WhichBucket {
    /// The folder of a cluster started by `windlass up`, used if --store is not given
    #[arg(long, default_value = ".windlass")]
    dir: PathBuf,
    #[command(flatten)]
    store: S3Args,
}

impl WhichBucket {
    pub fn store(self) -> Result<S3Args> {
        if self.store.endpoints.is_empty() { local_store(&self.dir) } else { Ok(self.store) }
    }

    pub fn connect(self) -> Result<Bucket> {
        Ok(Bucket::new(&Env::system(), Arc::new(S3::new(&self.store()?)?)))
    }
}

/// The store that a local cluster's nodes are given.
fn local_store(dir: &Path) -> Result<S3Args> {
    let cluster = Cluster::read(dir).context("give --store and its keys, or the --dir of a local cluster")?;
    let node = cluster.with_role(Role::Node).next().context("the local cluster has no node")?;
    let flag = |name| node.flag(name).with_context(|| format!("{} has no {name}", node.name));
    let key = |name| node.env.get(name).with_context(|| format!("{} has no {name}", node.name));
    let endpoints = flag("--store")?.split(',').map(String::from).collect();
    let store = S3Args::new(endpoints, key("WINDLASS_STORE_ACCESS_KEY")?, key("WINDLASS_STORE_SECRET_KEY")?);
    Ok(S3Args { bucket: flag("--store-bucket")?.into(), ..store })
}
