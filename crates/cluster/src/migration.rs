//! Opening a cluster that is below the oldest level at which this release runs.
//!
//! A node is never a member there. It waits until every earlier member is plainly dead, and then commits one entry that
//! holds its own join, their evictions and the raise. So a crash leaves either the cluster as it was or an ordinary
//! one, whose shards are switched to streams as they are taken over. An old node that was only asleep reads that entry
//! before it acknowledges anything, as after any eviction.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::{Env, Level};
use windlass_catalog::records::SEGMENT_STORE;
use windlass_catalog::{Catalog, Change, Hold, Member, Refusal, is_outdated_release};
use windlass_log::{CommitError, Log, LogError};
use windlass_shard::{Error, Files};

use crate::Membership;
use crate::heartbeat::Pulse;
use crate::probe::Answer;

/// The oldest release that this one rolls from, and its level. It is also the newest that runs below that level.
pub const OLDEST_RELEASE: (&str, Level) = ("0.6.0", SEGMENT_STORE.level());

/// After a raise, the owners of that release switch their shards to streams one after another, this far apart.
const SWITCH_GAP: Duration = Duration::from_millis(300);
const SWITCH_SLACK: Duration = Duration::from_secs(5);

impl Membership {
    /// Fails for a node that this release cannot work beside, though no level keeps the two apart.
    pub fn check_neighbour(name: &str, version: &str) -> Result<(), String> {
        if !is_outdated_release(version) {
            return Ok(());
        }
        let oldest = OLDEST_RELEASE.0;
        Err(format!(
            "{name} is running release {version}, but this release works only beside {oldest} or later. Roll the cluster \
         to release {oldest} first, with that release's binary, or stop every node"
        ))
    }
}

/// Returns once the cluster is one that this node may join, with [`changes`] if need be. A refusal writes nothing.
pub(crate) async fn check(env: &Env, node: &Membership, log: &Log) -> Result<(), CommitError> {
    let oldest = OLDEST_RELEASE.1;
    let mut catalog = log.current();
    while catalog.level() < oldest {
        let refuse =
            |why| Err(Refusal::Invalid(format!("the cluster is at level {}{why}", catalog.level())).into());
        match survey(node, &catalog).await {
            Sign::Runs(member) => {
                return refuse(format!(
                    " and {} is running release {}, but this release joins only from level {oldest}. Roll the cluster to \
                     release {} and run `windlass upgrade finalize` first, or stop every node and start \
                     this release with --migrate",
                    member.name, member.version, OLDEST_RELEASE.0
                ));
            }
            Sign::Stopped if !node.config.migrate => {
                return refuse(format!(
                    ", but this release runs only from level {oldest}. Start it with --migrate (WINDLASS_MIGRATE=true) \
                     to raise the level. No release before 0.5.0 can open it after that, so take a backup first"
                ));
            }
            Sign::Stopped => {
                let surveyed = std::mem::replace(&mut catalog, log.fresh().await?);
                if catalog.members().all(|member| surveyed.member(member.incarnation).is_some()) {
                    mark_losses(Files { env, bucket: &node.bucket, cluster: catalog.cluster() }).await?;
                    break;
                }
            }
            Sign::Unclear => {
                sleep(node.timing.probe_interval()).await;
                catalog = log.fresh().await?;
            }
        }
    }
    let mut outdated: Vec<_> = catalog.members().cloned().collect();
    outdated.retain(|member| is_outdated_release(&member.version));
    for member in running(node, outdated).await {
        Membership::check_neighbour(&member.name, &member.version).map_err(Refusal::Invalid)?;
    }
    await_switches(node, log).await;
    Ok(())
}

async fn mark_losses(files: Files<'_>) -> Result<(), LogError> {
    match Box::pin(files.mark_lost_wal_objects()).await {
        Ok(false) => {}
        Ok(true) => tracing::warn!(
            "the old nodes left rows in their WALs, which are replayed; if the store has lost one of a WAL's last eight \
             objects, nothing can tell, so compare the last rows with their source"
        ),
        Err(Error::Log(error @ LogError::Unavailable(_))) => return Err(error),
        Err(error) => {
            tracing::warn!(%error, "cannot check that the old nodes' WALs have their first objects")
        }
    }
    Ok(())
}

/// What goes into the entry of a join, after the join itself.
pub(crate) fn changes(catalog: &Catalog) -> Vec<Change> {
    let level = OLDEST_RELEASE.1;
    if catalog.level() >= level {
        return Vec::new();
    }
    let evictions = catalog.members().map(|member| Change::Evict { member: member.incarnation });
    let holds = catalog.firm_holds().map(|hold| Hold::end(&hold.name));
    let roll = catalog.roll().map(|_| Change::set_roll(None));
    evictions.chain(holds).chain(roll).chain([Change::Raise { level, despite_hold: true }]).collect()
}

enum Sign {
    Runs(Arc<Member>),
    Stopped,
    /// The store is away, or a process is joining, which may be one that migrates.
    Unclear,
}

async fn survey(node: &Membership, catalog: &Catalog) -> Sign {
    let members: Vec<_> = catalog.members().cloned().collect();
    let answers = node.prober.roll_call(&members, &[], node.timing.witness_patience()).await;
    let (mut is_unclear, mut is_silent) = (false, false);
    for (member, answer) in members.into_iter().zip(answers) {
        match answer {
            Answer::Present(pong) if pong.is_joining() => is_unclear = true,
            Answer::Present(_) => return Sign::Runs(member),
            Answer::Silent => is_silent = true,
            Answer::Gone => {}
        }
    }
    if is_unclear {
        return Sign::Unclear;
    }
    // A node that will exit either way need not know for sure.
    if !is_silent || !node.config.migrate {
        return Sign::Stopped;
    }
    // Members that run where this node cannot reach them show in the store.
    let beating = std::sync::OnceLock::new();
    let is_member = |id| catalog.member(id).is_some_and(|member| beating.set(member.clone()).is_ok());
    match (node.heartbeat.watch(node.timing.dead_cluster_wait(), is_member).await, beating.into_inner()) {
        (_, Some(member)) => Sign::Runs(member),
        (Pulse::Still, None) => Sign::Stopped,
        (_, None) => Sign::Unclear,
    }
}

async fn running(node: &Membership, mut members: Vec<Arc<Member>>) -> Vec<Arc<Member>> {
    let mut answers = node.prober.roll_call(&members, &[], node.timing.witness_patience()).await.into_iter();
    members.retain(|_| matches!(answers.next(), Some(Answer::Present(_))));
    members
}

/// Waits while running owners have shards on no stream, since this node could not write to those. No promise rests on
/// it, and a damaged shard is never switched, so it waits only for as long as switching takes.
async fn await_switches(node: &Membership, log: &Log) {
    let catalog = log.current();
    let is_behind = |catalog: &Catalog, owner: &Member| {
        catalog.shards_of(owner.incarnation).any(|shard| catalog.route(shard).is_none())
    };
    let owners =
        running(node, catalog.members().filter(|it| is_behind(&catalog, it)).cloned().collect()).await;
    let switched = async {
        while owners.iter().any(|owner| is_behind(&log.current(), owner)) {
            sleep(node.timing.probe_interval()).await;
            let _ = log.fresh().await;
        }
    };
    let _ = timeout(SWITCH_SLACK + SWITCH_GAP * catalog.members().len() as u32, switched).await;
}
