//! A backup without the objects that never change, which it only lists. Those are nearly all of a bucket's bytes.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use windlass_blob::is_being_restored;

use crate::contents::Candidate;
use crate::index::Index;
use crate::place::Files;
use crate::source::{Source, is_hint};
use crate::take::{Run, landmarks};
use crate::{Backup, BackupArgs, Contents, describe_failures};

/// The packs of the log's old entries, which no cluster deletes.
const HISTORY: &str = "catalog/history/";

/// One state of a bucket.
pub struct Outline {
    pub copied: Backup,
    /// The sizes of the rest, by their keys. Some segments may be of an earlier or a later state, and so not needed.
    pub listed: BTreeMap<String, u64>,
}

impl Contents {
    /// Whether an outline leaves an object in its bucket.
    pub fn is_only_listed(&self, key: &str) -> bool {
        (self.is_segment)(key) || key.starts_with(HISTORY)
    }
}

/// Finds a state and checks it as a backup does, with all that was acknowledged before the call. It fails if that has a gap.
/// The place must be empty, and is of no use once the result is dropped.
pub async fn outline(args: &BackupArgs) -> Result<Outline> {
    let (files, live) = (Files::new(&args.place)?, Source::open(args).await?.without_the_past());
    ensure!(!is_being_restored(live.main_bucket()).await?, "the bucket holds an unfinished restore");
    let cluster = (args.contents.cluster_after)(None, live.main_bucket().clone()).await?;
    let (lender, landmarks) = (Some(live.main_bucket().clone()), landmarks(&live).await?);
    let mut run = Run { lender, landmarks, ..Run::new(files, args.contents, cluster) };
    let Candidate { index, mut gaps, .. } = run.take(args, &live).await?;
    gaps.retain(|key, _| !is_hint(key));
    ensure!(gaps.is_empty(), "{}Run `windlass verify` at the source", describe_failures(&gaps));

    let (left, copied): (BTreeMap<_, _>, _) =
        index.0.into_iter().filter(|it| it.1.is_some()).partition(|it| args.contents.is_only_listed(&it.0));
    let listed = left.into_iter().filter_map(|(key, it)| Some((key, it?.size))).collect();
    Ok(Outline { copied: Backup { files: run.files, index: Index(copied) }, listed })
}
