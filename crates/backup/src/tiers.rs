//! Backups of a cluster whose segments are in a second bucket. The backup itself has one tier, so it can be restored
//! into one bucket or two.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use windlass_blob::Bucket;

use crate::BackupArgs;
use crate::contents::Candidate;
use crate::source::Source;
use crate::take::Run;

/// How many snapshots are tried.
const MAX_SNAPSHOTS: usize = 20;

impl Run {
    /// A snapshot of the main bucket does not keep segments from being deleted in the other. So those are copied first,
    /// and the few that are new right after the snapshot. If one that it needs was merged away even so, another is taken.
    pub(crate) async fn catch_up_both(
        &mut self,
        args: &BackupArgs,
        live: &Source,
        far: &Bucket,
    ) -> Result<Candidate> {
        self.copy(live, &live.list_far(far).await?).await?;
        let mut missed_before = BTreeSet::new();
        for _ in 0..MAX_SNAPSHOTS {
            let source = live.snapshot(&args.store).await?;
            if !source.is_snapshot() {
                return self.take_from(live).await;
            }
            let tried = source.kept_during(self.try_snapshot(&source, far)).await;
            source.release().await;
            let candidate = tried?;
            let missed: BTreeSet<String> = candidate.gaps.keys().cloned().collect();
            // One that was gone before this snapshot was taken is lost, and waiting will not bring it.
            if missed.is_subset(&missed_before) {
                return Ok(candidate);
            }
            missed_before = missed;
        }
        bail!(
            "segments were replaced during each of {MAX_SNAPSHOTS} tries. What was copied is kept: run this again"
        )
    }

    async fn try_snapshot(&mut self, source: &Source, far: &Bucket) -> Result<Candidate> {
        self.copy(source, &source.list_far(far).await?).await?;
        self.take_from(source).await
    }
}
