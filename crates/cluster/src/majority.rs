//! What makes a majority, and showing a minority that it is alive when the steward is not there to do it.
//!
//! A minority evicts the silent rest unless one of them writes the heartbeat. The majority's own verdict may take
//! far longer than that wait, since it gives time to slow members and to many that are silent together.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use windlass_base::{Env, Incarnation};
use windlass_catalog::{Catalog, Member};
use windlass_log::Log;

use crate::Membership;

/// How many members are called before all are.
const SAMPLE: usize = 12;

/// What one side counts for: its number. But query nodes can do no work by themselves, so any side with another member
/// outweighs them.
pub(crate) fn votes<'a>(catalog: &Catalog, side: impl IntoIterator<Item = &'a Arc<Member>>) -> (bool, usize) {
    side.into_iter()
        .fold((false, 0), |(can_work, count), it| (can_work || !catalog.is_query_node(it), count + 1))
}

/// Runs beside a round of the detector, and does nothing unless that is overdue. Only a majority writes, or both
/// sides of an even split would give way.
pub(crate) async fn show_life(env: &Env, node: &Membership, log: &Log, me: Incarnation) -> Infallible {
    sleep(node.timing.suspect_after()).await;
    let catalog = log.current();
    let (steward, others): (Vec<_>, Vec<_>) = (
        catalog.steward().cloned().into_iter().collect(),
        catalog.members().filter(|it| it.incarnation != me).cloned().collect(),
    );
    if !catalog.is_sidelined(me)
        && !missing(node, &steward).await.is_empty()
        && is_in_majority(env, node, &catalog, others).await
    {
        loop {
            futures::join!(node.heartbeat.beat(me, env.random()), sleep(node.timing.second_opinion()));
        }
    }
    std::future::pending().await
}

async fn is_in_majority(
    env: &Env,
    node: &Membership,
    catalog: &Catalog,
    mut others: Vec<Arc<Member>>,
) -> bool {
    // At random, since zones that join in turn could make an evenly spaced sample all of one zone.
    others.sort_by_cached_key(|it| (catalog.is_query_node(it), env.random()));
    if others.get(SAMPLE).is_some_and(|it| !catalog.is_query_node(it))
        && missing(node, &others[..SAMPLE]).await.len() <= 1
    {
        return true;
    }
    let missing = missing(node, &others).await;
    votes(catalog, &missing) < votes(catalog, catalog.members().filter(|it| !missing.contains(it)))
}

/// Those that do not answer promptly. None is given more time for having been slow.
async fn missing(node: &Membership, members: &[Arc<Member>]) -> Vec<Arc<Member>> {
    let patience = node.timing.second_opinion();
    let call = |member| timeout(patience, node.prober.roll_call(std::slice::from_ref(member), &[], patience));
    let answers = join_all(members.iter().map(call)).await;
    let is_present =
        answers.into_iter().map(|it| it.into_iter().flatten().any(|it| it.into_pong().is_some()));
    members.iter().zip(is_present).filter(|it| !it.1).map(|it| it.0.clone()).collect()
}
