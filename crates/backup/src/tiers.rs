//! Backups of a cluster whose segments are in a second bucket. The backup itself has one tier, so it can be restored
//! into one bucket or two.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use windlass_blob::Bucket;

use crate::BackupArgs;
use crate::contents::Candidate;
use crate::pinned::kept_during;
use crate::source::Source;
use crate::take::Run;

/// How many snapshots are tried.
const MAX_SNAPSHOTS: usize = 20;
/// So many that miss different segments show that a cluster runs and merges. Only then is anything added to its log.
const UNPINNED_SNAPSHOTS: usize = 2;

impl Run {
    /// A snapshot of the main bucket does not keep segments from being deleted in the other. So those are copied first,
    /// and the few that are new right after the snapshot. If one that it needs was merged away even so, another is taken,
    /// and the later ones under a pin.
    pub(crate) async fn catch_up_both(
        &mut self,
        args: &BackupArgs,
        live: &Source,
        far: &Bucket,
    ) -> Result<Candidate> {
        self.copy(live, &live.list_far(far).await?).await?;
        let mut missed_before = BTreeSet::new();
        for tries in 0..MAX_SNAPSHOTS {
            let pin =
                if tries < UNPINNED_SNAPSHOTS { None } else { self.pin(live).await.unwrap_or_default() };
            let attempt = self.try_snapshot(args, live, far);
            let tried = match &pin {
                Some(pin) => kept_during(&**pin, attempt).await?,
                None => attempt.await?,
            };
            let Some(candidate) = tried else { return self.take_from(live).await };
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

    /// `None` if the main store has no snapshots.
    async fn try_snapshot(
        &mut self,
        args: &BackupArgs,
        live: &Source,
        far: &Bucket,
    ) -> Result<Option<Candidate>> {
        let source = live.snapshot(&args.store).await?;
        if !source.is_snapshot() {
            return Ok(None);
        }
        let copy = async {
            self.copy(&source, &source.list_far(far).await?).await?;
            self.take_from(&source).await
        };
        let tried = source.kept_during(copy).await;
        source.release().await;
        tried.map(Some)
    }
}
