//! When a node may join.
//!
//! A node that is cut off from its peers can still reach the store, and so could join, be given shards and
//! be evicted over and over. It therefore waits until the members answer it and can call it back, or until
//! it is plain that none of them is alive.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::time::sleep;
use windlass_base::{Env, Incarnation};
use windlass_blob::last_inherited;
use windlass_catalog::records::QUERY_ROLE;
use windlass_catalog::{Catalog, Member, Refusal, Scope};
use windlass_log::landmark::{Landmarks, MOVED};
use windlass_log::{CommitError, Log, LogError};
use windlass_peer::Network;
use windlass_shard::Files;

use crate::Membership;
use crate::heartbeat::Pulse;
use crate::probe::Answer;

/// How many members a starting node tries. One that has been evicted tries them all.
const SAMPLE: usize = 5;

/// Why a node is joining.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    Start,
    AfterEviction,
}

/// Returns when the node called `name` may join, with the members that turned out to be dead. The detector
/// will evict them.
pub(crate) async fn await_admission(
    env: &Env,
    node: &Membership,
    log: &Log,
    name: &str,
    arrival: Arrival,
) -> Result<Vec<Incarnation>, LogError> {
    spare_living_namesake(node, log, name).await;
    if arrival == Arrival::Start && !required(&log.current(), name, arrival).is_empty() {
        spare_quiet_original(node, log).await?;
    }
    // While no member can work, a node that can does not wait for their links.
    let keeps_out = |member| {
        let catalog = log.current();
        catalog.workers().next().is_some()
            || catalog.member(member).is_none()
            || catalog.attachments().get(QUERY_ROLE, Scope::Cluster, name.as_bytes()).is_some()
    };
    let all_dead = async {
        // A member that reads its own bucket, and leaves no sign in ours, runs the original of which ours is a copy.
        while node.heartbeat.watch(node.timing.dead_cluster_wait(), keeps_out).await != Pulse::Still
            || log.meets_running_member().await != Ok(false)
        {
            sleep(node.timing.probe_interval()).await;
        }
        tracing::warn!("no member shows any sign of life; joining without them");
        log.current().members().map(|member| member.incarnation).collect()
    };
    let dead = tokio::select! {
        biased;
        gone = reach_members(env, node, log, name, arrival) => gone,
        all = all_dead => all,
    };
    // No member would know if the log had lost its last entries, and our join would take the place of the first.
    let catalog = log.current();
    if required(&catalog, name, arrival).iter().all(|member| dead.contains(&member.incarnation)) {
        windlass_repair::require_whole(Files { env, bucket: &node.bucket, cluster: catalog.cluster() }, log)
            .await?;
    }
    Ok(dead)
}

/// Fails on a bucket that a move has closed. That evicts only those who had joined by then, so ask after a join too.
pub(crate) async fn check_not_moved(node: &Membership, log: &Log) -> Result<(), CommitError> {
    const WHY: &str = "this cluster has been moved to another store, and its last backup has closed this bucket. Give \
                       --store the new one. To go on with this one, run `windlass backup PLACE --reopen`";
    match Landmarks::new(&node.bucket, log.current().cluster())
        .get::<i64>(MOVED)
        .await
        .map_err(LogError::from)?
    {
        Some(_) => Err(Refusal::Invalid(WHY.into()).into()),
        None => Ok(()),
    }
}

/// A join replaces the member of the same name. If that one is alive, our bucket may be a restored copy of a
/// running cluster's, and only a heartbeat in it shows that it is not.
async fn spare_living_namesake(node: &Membership, log: &Log, name: &str) {
    let Some(namesake) = log.current().member_named(name).cloned() else { return };
    while node.prober.finds_member_at(&namesake.peer_address.as_str().into()).await
        && node.heartbeat.watch(node.timing.dead_cluster_wait(), |_| true).await != Pulse::Beating
    {
        tracing::warn!(
            "not joining: a member of this name is running, but does not use this bucket. To run a restored \
             copy beside the original, give it another peer secret"
        );
        sleep(node.timing.suspect_after()).await;
    }
}

/// Until a node has joined a restored bucket, a member that runs is the original's, unless it leaves a heartbeat here. One that
/// has committed nothing since the backup gives no other sign, and would commit our join.
async fn spare_quiet_original(node: &Membership, log: &Log) -> Result<(), LogError> {
    // No start waits for an object that may have rotted.
    let hasty = node.bucket.with_patience(node.timing.suspect_after());
    let Ok(Some(last)) = last_inherited(&hasty, log.current().cluster()).await else { return Ok(()) };
    while log.current().members().all(|member| member.incarnation <= last)
        && log.meets_running_member().await?
        && node.heartbeat.watch(node.timing.dead_cluster_wait(), |_| true).await != Pulse::Beating
    {
        tracing::warn!(
            "not joining: this bucket was restored, and the cluster that it is a copy of is running. To run a \
             restored copy beside the original, give it another peer secret"
        );
        sleep(node.timing.suspect_after()).await;
    }
    Ok(())
}

async fn reach_members(
    env: &Env,
    node: &Membership,
    log: &Log,
    name: &str,
    arrival: Arrival,
) -> Vec<Incarnation> {
    let call_back = [node.network.address().clone()];
    let heard_before = node.prober.pings_heard();
    let mut reached = BTreeSet::<Incarnation>::new();
    let mut catalog = log.current();
    let mut attempt = 0u32;
    loop {
        attempt += 1;
        let mut awaited = required(&catalog, name, arrival);
        awaited.retain(|member| !reached.contains(&member.incarnation));
        // A call to our own address never leaves this process, and so says nothing of a member that has it too.
        let (rivals, awaited): (Vec<_>, Vec<_>) =
            awaited.into_iter().partition(|member| *member.peer_address == *call_back[0]);
        let answers = node.prober.roll_call(&awaited, &call_back, node.timing.witness_patience()).await;
        // Otherwise it is another process that has answered the calls back.
        let has_address = node.prober.pings_heard() > heard_before;
        let of_rivals = std::iter::repeat(if has_address { Answer::Gone } else { Answer::Silent });
        let mut missing = Vec::new();
        let mut gone: Vec<_> =
            catalog.member_named(name).map(|earlier| earlier.incarnation).into_iter().collect();
        for (member, answer) in awaited.iter().chain(&rivals).zip(answers.into_iter().chain(of_rivals)) {
            match answer {
                Answer::Present(pong) if pong.reached[0] && has_address => {
                    reached.insert(member.incarnation);
                }
                Answer::Gone => {
                    node.network.tip(member.peer_address.as_str().into());
                    gone.push(member.incarnation);
                }
                Answer::Present(_) | Answer::Silent => missing.push(member),
            }
        }
        if missing.is_empty() {
            return gone;
        }
        // Members call each other round one broken link. A node that was evicted in spite of that would be again.
        if let ([only], Arrival::Start) = (&missing[..], arrival)
            && let Some(via) = reached.iter().find_map(|via| catalog.member(*via))
            && attempt > 1
            && node.prober.reaches_through(&via.peer_address, only).await
        {
            return gone;
        }
        if attempt >= 8 && attempt.is_power_of_two() {
            let missing: Vec<_> = missing.iter().map(|member| &member.name).collect();
            tracing::warn!(
                ?missing,
                address = %call_back[0],
                "waiting to join: these members do not answer, or cannot reach this process at its peer address"
            );
        }
        sleep(env.jitter(node.timing.probe_interval() / 2 * attempt.min(10))).await;
        catalog = log.fresh().await.unwrap_or(catalog);
    }
}

/// An earlier run under the same name does not count: our join replaces it.
fn required(catalog: &Catalog, name: &str, arrival: Arrival) -> Vec<Arc<Member>> {
    let others = catalog.members().rev().filter(|member| member.name != name).cloned();
    others.take(if arrival == Arrival::Start { SAMPLE } else { usize::MAX }).collect()
}
