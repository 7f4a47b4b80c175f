//! A backup without the objects that never change, which it only lists. Those are nearly all of a bucket's bytes.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use windlass_blob::is_being_restored;

use crate::contents::is_manifest;
use crate::index::Index;
use crate::place::Files;
use crate::source::Source;
use crate::take::Run;
use crate::{Backup, BackupArgs, Contents, describe_failures, is_left_out};

/// The packs of the log's old entries, which no cluster deletes.
const HISTORY: &str = "catalog/history/";

/// One state of a bucket.
pub struct Outline {
    pub copied: Backup,
    /// The sizes of the rest, by their keys. Some segments may be of an earlier or a later state, and so not needed.
    pub listed: BTreeMap<String, u64>,
}

impl Contents {
    pub(crate) fn is_only_listed(&self, key: &str) -> bool {
        (self.is_segment)(key) || key.starts_with(HISTORY)
    }
}

/// Finds a state as a backup does, with all that was acknowledged before the call. The place must be empty, and is of no use
/// once the result is dropped.
pub async fn outline(args: &BackupArgs) -> Result<Outline> {
    let (files, live) = (Files::new(&args.place)?, Source::open(args).await?.without_the_past());
    ensure!(!is_being_restored(live.main_bucket()).await?, "the bucket holds an unfinished restore");
    let cluster = (args.contents.cluster_after)(None, live.main_bucket().clone()).await?;
    let mut run = Run { is_outline: true, ..Run::new(files, args.contents, cluster) };
    let source = live.snapshot(&args.store).await?;
    let index = source.kept_during(run.catch_up(&source)).await;
    source.release().await;
    let mut index = index?;
    index.0.retain(|key, _| !is_left_out(key));
    // A slot or a page that is damaged, and needed, is missed and named by whoever reads it. These would pass for absent.
    run.failures
        .retain(|key, _| index.0.contains_key(key) && (is_manifest(key) || key.starts_with("catalog/")));
    ensure!(
        run.failures.is_empty(),
        "{}Run `windlass verify` at the source",
        describe_failures(&run.failures)
    );

    // A restored database lists segments that lie beside no manifest, or in the folder of a dropped one.
    let mut segments = source.set_aside();
    match live.segment_store() {
        Some(far) => segments.extend(live.list_far(far).await?),
        None => live.check_untiered().await?,
    }
    let sizes = segments.into_iter().map(|(key, it)| (key, it.size));
    let sizes = sizes.chain(run.held.0.iter().filter_map(|(key, it)| Some((key.clone(), (*it)?.size))));
    let mut listed = BTreeMap::from_iter(sizes.filter(|(key, _)| (args.contents.is_segment)(key)));
    let (left, copied): (BTreeMap<_, _>, _) =
        index.0.into_iter().filter(|it| it.1.is_some()).partition(|it| args.contents.is_only_listed(&it.0));
    listed.extend(left.into_iter().filter_map(|(key, it)| Some((key, it?.size))));
    Ok(Outline { copied: Backup { files: run.files, index: Index(copied) }, listed })
}
