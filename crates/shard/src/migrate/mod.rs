//! Turning the WALs that owners kept before there were streams into segments, before a shard is served.
//!
//! A stopped cluster of 0.6.0 or earlier has such WALs. So may one of any later release, if no owner of some shard has lasted
//! until its first flush. Nothing else in a tenure knows of them.
//!
//! The replay may miss rows if a successor has flushed and let the WALs be deleted meanwhile. That successor has claimed the
//! manifest first, so this node's flush then fails, and it never serves.

mod replay;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;
use windlass_files::Fenced;
use windlass_files::wal::Survey;
use windlass_manifest::Unflushed;

pub(crate) use self::replay::Fetches;
use self::replay::Heir;
use crate::damage::LOOK_AGAIN;
use crate::owner::Owner;
use crate::tenure::Tenure;

/// How long a claimed shard waits for others' claims, so as to share their replay.
const GATHER_CLAIMS: Duration = Duration::from_millis(300);
/// The same after a planned move, which leaves so few slots that reading them again costs little.
const GATHER_CLAIMS_BRIEFLY: Duration = Duration::from_millis(30);
/// About two seconds of a busy node's WAL.
const FEW_SLOTS: u64 = 64;

/// What shards that were assigned together share.
pub(crate) struct Migration {
    pub wals: Survey,
    /// Those that wait for the next replay to begin.
    gathered: Mutex<Vec<(Heir, oneshot::Sender<Heir>)>>,
}

impl Migration {
    pub fn new(owner: &Owner) -> Self {
        Self { wals: Survey::new(owner.bucket.clone()), gathered: Mutex::default() }
    }

    /// Leaves a claimed manifest with the rows of its `logs` in segments, and no logs. It waits for any object that it lacks.
    pub async fn flush_logs(
        self: Arc<Self>,
        owner: &Arc<Owner>,
        tenure: &Arc<Tenure>,
        mut logs: Vec<Unflushed>,
    ) -> Result<(), Fenced> {
        // A repair marks a manifest of the first form with an empty log of its last claim.
        logs.retain(|log| log.epoch != tenure.shard.epoch);
        let mut heir = Heir::new(tenure.clone(), logs);
        loop {
            heir = self.replay(owner, heir).await.map_err(|_| Fenced)?;
            let Some(damage) = heir.damage.take() else { break };
            // A successor, or the drop of the database, may have let the object go.
            owner.confirm(tenure).await?;
            tenure.damaged(owner, damage);
            sleep(owner.env.jitter(LOOK_AGAIN)).await;
        }
        if !heir.has_stopped() {
            tenure.mended();
        }
        heir.flush(owner).await
    }

    /// The first of a group starts its replay, which outlasts any one of their tenures.
    fn replay(self: &Arc<Self>, owner: &Arc<Owner>, heir: Heir) -> oneshot::Receiver<Heir> {
        let ((sender, replayed), mut gathered) = (oneshot::channel(), self.gathered.lock());
        if gathered.is_empty() {
            let patience = if heir.slots_left() <= FEW_SLOTS { GATHER_CLAIMS_BRIEFLY } else { GATHER_CLAIMS };
            owner.env.spawn(self.clone().replay_group(owner.clone(), patience));
        }
        gathered.push((heir, sender));
        replayed
    }

    async fn replay_group(self: Arc<Self>, owner: Arc<Owner>, patience: Duration) {
        sleep(patience).await;
        let (mut heirs, senders): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *self.gathered.lock()).into_iter().unzip();
        let scopes = Vec::from_iter(heirs.iter().map(|heir| heir.tenure.env.clone()));
        tokio::select! {
            biased;
            _ = futures::future::join_all(scopes.iter().map(|env| env.cancelled())) => return,
            () = replay::run(&owner, &self.wals, &mut heirs) => {}
        }
        std::iter::zip(heirs, senders).for_each(|(heir, sender)| _ = sender.send(heir));
    }
}
