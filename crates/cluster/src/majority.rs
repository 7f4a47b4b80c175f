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

/// What these members count for. Query nodes can do no work by themselves, so they only decide between sides that have equally
/// many others.
pub(crate) fn votes<'a>(catalog: &Catalog, members: impl IntoIterator<Item = &'a Arc<Member>>) -> u64 {
    members.into_iter().map(|it| if catalog.is_query_node(it) { 1 } else { 1 << 32 }).sum()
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
        && missing(node, &catalog, &steward).await > 0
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
        && missing(node, catalog, &others[..SAMPLE]).await <= votes(catalog, &others[..1])
    {
        return true;
    }
    2 * missing(node, catalog, &others).await < votes(catalog, catalog.members())
}

/// The votes of those that do not answer promptly. None is given more time for having been slow.
async fn missing(node: &Membership, catalog: &Catalog, members: &[Arc<Member>]) -> u64 {
    let patience = node.timing.second_opinion();
    let call = |member| timeout(patience, node.prober.roll_call(std::slice::from_ref(member), &[], patience));
    let answers = join_all(members.iter().map(call)).await;
    let is_present =
        answers.into_iter().map(|it| it.into_iter().flatten().any(|it| it.into_pong().is_some()));
    votes(catalog, members.iter().zip(is_present).filter(|it| !it.1).map(|it| it.0))
}
