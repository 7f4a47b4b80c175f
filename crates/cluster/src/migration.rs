//! Which clusters this release joins, and opening one that is too old for that.
//!
//! A node is never a member below the [oldest level](OLDEST_RELEASE). It waits until every earlier member is plainly dead,
//! and then commits one entry that holds its own join, their evictions and the raise. So a crash leaves either the cluster
//! as it was or an ordinary one, whose shards are switched to streams as they are taken over. An old node that was only
//! asleep reads that entry before it acknowledges anything, as after any eviction.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::{Env, Level};
use windlass_catalog::records::{CLOSURE, SEGMENT_STORE};
use windlass_catalog::{Catalog, Change, DescentStep, Hold, Member, Refusal, is_outdated_release};
use windlass_log::{CommitError, Log, LogError};
use windlass_shard::{Error, Files};

use crate::heartbeat::Pulse;
use crate::probe::Answer;
use crate::{Membership, store_level};

/// The release that this one rolls from and goes back to, and its level.
pub const OLDEST_RELEASE: (&str, Level) = ("0.8.1", CLOSURE.level());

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
             to release {oldest} first, with that release's binary, or {MIGRATE}"
        ))
    }

    /// Fails unless this release goes back to `to`, which is a release of that level, or the level itself.
    pub fn check_way_back(to: &str, level: Level) -> Result<(), String> {
        let (release, oldest) = OLDEST_RELEASE;
        if level >= oldest && !is_outdated_release(to) {
            return Ok(());
        }
        Err(format!(
            "this release goes back no further than to {release}, at level {oldest}. Run `windlass upgrade lower --to \
             {release}` if the level has risen, roll every node back to that, and go on to {to} with that release's binary"
        ))
    }

    /// Ends a lowering below the oldest level, which a node of the oldest release can order. This release undoes none of
    /// those rows, and the level cannot fall without its report.
    pub async fn abandon_deep_lowering(log: &Log) -> Result<(), LogError> {
        let Some(descent) = log.current().descent().filter(|it| it.to < OLDEST_RELEASE.1) else {
            return Ok(());
        };
        match log.commit(DescentStep::Abandon { since: descent.since }).await {
            Ok(_) => tracing::warn!(
                to = %descent.to,
                "abandoned a lowering that this release cannot take part in; roll every node back to {} first",
                OLDEST_RELEASE.0
            ),
            // Another member has come first.
            Err(CommitError::Refused(_)) => {}
            Err(CommitError::Log(error)) => return Err(error),
        }
        Ok(())
    }
}

const MIGRATE: &str = "stop every node and start this release with --migrate";

const UNVOUCHED: &str = "the old nodes may have left rows in their WALs alone, and if the store has lost a WAL's last objects, \
    only a backup can tell. Run `windlass repair --backup` with the first backup since the nodes stopped, and start again. \
    Or add --accept-loss (WINDLASS_MIGRATE_ACCEPT_LOSS=true) to replay the WALs as they are, and compare the last rows \
    with their source";

/// What keeps this release out of a cluster that is not migrated, and the step that ends it while the cluster runs.
fn obstacle(catalog: &Catalog, low_store: Option<u16>) -> Option<(String, String)> {
    let (release, oldest) = OLDEST_RELEASE;
    let (level, committed) = (catalog.level(), catalog.committed_level());
    if committed < oldest {
        let why =
            format!("the cluster is at level {committed}, but this release runs only from level {oldest}");
        return Some((
            why,
            format!("Roll the cluster to release {release} and run `windlass upgrade finalize`"),
        ));
    }
    if level < oldest {
        let why =
            format!("the level is being lowered to {level}, but this release runs only from level {oldest}");
        return Some((why, "Run `windlass upgrade lower --abandon`".into()));
    }
    let needed = store_level::NEEDED;
    let why = format!("the store is at level {}, but this release needs store level {needed}", low_store?);
    Some((why, format!("Roll the store to release {release} and run `windlass stores raise`")))
}

/// Returns once the cluster is one that this node may join, and whether it must do so with [`changes`]. A refusal writes
/// nothing.
pub(crate) async fn check(env: &Env, node: &Membership, log: &Log) -> Result<bool, CommitError> {
    let refuse = |why: String| Err(Refusal::Invalid(why).into());
    let mut catalog = log.current();
    let migrates = loop {
        let low_store = store_level::if_too_low(&node.bucket).await.map_err(LogError::from)?;
        let Some((why, step)) = obstacle(&catalog, low_store) else { break false };
        match survey(node, &catalog).await {
            Sign::Runs(member) => {
                let (name, version) = (&member.name, &member.version);
                // It may be one that has migrated the cluster meanwhile.
                catalog = log.fresh().await?;
                let low_store = store_level::if_too_low(&node.bucket).await.map_err(LogError::from)?;
                if obstacle(&catalog, low_store).is_some() {
                    return refuse(format!(
                        "{why}, and {name} is running release {version}. {step} first, or {MIGRATE}"
                    ));
                }
            }
            Sign::Stopped if !node.config.migrate => {
                return refuse(format!(
                    "{why}. Start it with --migrate (WINDLASS_MIGRATE=true) to raise the level. Older releases cannot \
                     open it after that, so take a backup first"
                ));
            }
            Sign::Stopped => {
                let surveyed = std::mem::replace(&mut catalog, log.fresh().await?);
                if catalog.members().all(|member| surveyed.member(member.incarnation).is_some()) {
                    let files = Files { env, bucket: &node.bucket, cluster: catalog.cluster() };
                    if catalog.committed_level() < OLDEST_RELEASE.1
                        && !node.config.accept_loss
                        && unless_damaged(Box::pin(windlass_repair::has_unvouched_wals(files)).await)?
                    {
                        return refuse(UNVOUCHED.into());
                    }
                    if low_store.is_some()
                        && let Err(objection) =
                            store_level::raise(&node.bucket).await.map_err(LogError::from)?
                    {
                        return refuse(format!("{why}, and cannot raise it: {objection}"));
                    }
                    if catalog.committed_level() < SEGMENT_STORE.level() {
                        unless_damaged(Box::pin(windlass_repair::mark_lost_wal_objects(files)).await)?;
                    }
                    break true;
                }
            }
            Sign::Unclear => {
                sleep(node.timing.probe_interval()).await;
                catalog = log.fresh().await?;
            }
        }
    };
    let mut outdated: Vec<_> = catalog.members().cloned().collect();
    outdated.retain(|member| is_outdated_release(&member.version));
    for member in running(node, outdated).await {
        Membership::check_neighbour(&member.name, &member.version).map_err(Refusal::Invalid)?;
    }
    await_switches(node, log).await;
    Ok(migrates)
}

/// A node of the oldest release may have begun to lower the level since the [`check`], and may even have finished.
pub(crate) async fn check_again(log: &Log) -> Result<(), CommitError> {
    Membership::abandon_deep_lowering(log).await?;
    let catalog = log.current();
    match obstacle(&catalog, None).filter(|_| catalog.committed_level() < OLDEST_RELEASE.1) {
        Some((why, step)) => Err(Refusal::Invalid(format!("{why}. {step} first, or {MIGRATE}")).into()),
        None => Ok(()),
    }
}

/// Damage that keeps the WALs from being checked shows again where they are replayed, and must not hold up the other shards.
fn unless_damaged<T: Default>(checked: Result<T, Error>) -> Result<T, LogError> {
    match checked {
        Ok(found) => Ok(found),
        Err(Error::Log(error @ LogError::Unavailable(_))) => Err(error),
        Err(Error::Store(error)) => Err(error.into()),
        Err(error) => {
            tracing::warn!(%error, "cannot check that the old nodes' WALs are whole");
            Ok(T::default())
        }
    }
}

/// What goes into the entry of a join, after the join itself.
pub(crate) fn changes(catalog: &Catalog) -> Vec<Change> {
    let level = OLDEST_RELEASE.1;
    if catalog.committed_level() >= level {
        return Vec::new();
    }
    let evictions = catalog.members().map(|member| Change::Evict { member: member.incarnation });
    let holds = catalog.firm_holds().map(|hold| Hold::end(&hold.name));
    let roll = catalog.roll().map(|_| Change::set_roll(None));
    let lowering = catalog.descent().map(|it| Change::Descend(DescentStep::Abandon { since: it.since }));
    evictions
        .chain(holds)
        .chain(roll)
        .chain(lowering)
        .chain([Change::Raise { level, despite_hold: true }])
        .collect()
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
