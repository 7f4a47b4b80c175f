//! Showing a minority that the majority is alive, when the steward is not there to do it.
//!
//! A minority evicts the silent rest unless one of them writes the heartbeat. The majority's own verdict may take
//! far longer than that wait, since it gives time to slow members and to many that are silent together.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use windlass_base::{Env, Incarnation};
use windlass_catalog::Member;
use windlass_log::Log;

use crate::Membership;

/// How many members are called before all are.
const SAMPLE: usize = 12;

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
        && missing(node, &steward).await > 0
        && is_in_majority(env, node, others).await
    {
        loop {
            futures::join!(node.heartbeat.beat(me, env.random()), sleep(node.timing.second_opinion()));
        }
    }
    std::future::pending().await
}

async fn is_in_majority(env: &Env, node: &Membership, mut others: Vec<Arc<Member>>) -> bool {
    // At random, since zones that join in turn could make an evenly spaced sample all of one zone.
    others.sort_by_cached_key(|_| env.random());
    if SAMPLE < others.len() && missing(node, &others[..SAMPLE]).await <= 1 {
        return true;
    }
    2 * missing(node, &others).await <= others.len()
}

/// How many do not answer promptly. None is given more time for having been slow.
async fn missing(node: &Membership, members: &[Arc<Member>]) -> usize {
    let patience = node.timing.second_opinion();
    let call = |member| timeout(patience, node.prober.roll_call(std::slice::from_ref(member), &[], patience));
    let answers = join_all(members.iter().map(call)).await.into_iter().flatten().flatten();
    members.len() - answers.filter_map(|answer| answer.into_pong()).count()
}
