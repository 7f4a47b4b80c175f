//! Being ready before the load comes, and before a writer goes.
//!
//! Every member sends to every writer. A stream that is opened or handed on under load meets a connection and a burst from
//! each of them at once, which a small machine does not survive. So the coordinator keeps enough streams open for the
//! cluster's size, and names the next writers in advance. Each member connects to all of those in its own time.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::Incarnation;
use windlass_catalog::{Catalog, Change, Member, MemberState, StreamPlan};

use crate::config::BILLED_STREAMS;
use crate::plan::FEW_MEMBERS;
use crate::streams::Node;

const RESERVES: usize = 3;
/// A reserve gives way to a member that joined this much later. A roll may be under way, and has passed that one.
const STALE_RESERVE: Duration = Duration::from_secs(45);
/// How often the plan is looked at while the catalog is quiet. The store's kind takes some puts to learn.
const REVIEW_EVERY: Duration = Duration::from_secs(2);

/// Keeps the plan up to date while this node is the coordinator.
pub(crate) async fn review(node: Arc<Node>) {
    let mut topology = node.log.subscribe_topology();
    loop {
        let catalog = node.log.current();
        if catalog.coordinator() != Some(node.me) || catalog.home_plan().is_some() {
            if topology.changed().await.is_err() {
                return;
            }
            continue;
        }
        let known = catalog.stream_plan();
        let plan = StreamPlan {
            standing: standing(&node, &catalog, &known),
            reserves: reserves(&catalog, &known),
            ..known.clone()
        };
        drop(catalog);
        if plan != known
            && let Err(error) = node.log.commit(Change::PlanStreams(plan)).await
        {
            tracing::info!(%error, "cannot plan the streams yet");
            sleep(REVIEW_EVERY).await;
        }
        let _ = timeout(REVIEW_EVERY, topology.changed()).await;
    }
}

/// The load on a writer falls with the number of streams, and the puts and the connections rise with it.
fn standing(node: &Node, catalog: &Catalog, known: &StreamPlan) -> u32 {
    let most = if node.bucket.kind().is_billed() { BILLED_STREAMS } else { StreamPlan::MAX_STANDING };
    let wanted = |members: usize| match node.config.standing {
        Some(count) => count.min(members as u32),
        None => ((members / node.config.cores).isqrt() as u32).min(most),
    };
    // Members that are away for a restart close no stream.
    let members = catalog.members().len();
    known
        .standing
        .clamp(wanted(members), wanted(members + members / 4 + 1))
        .clamp(1, StreamPlan::MAX_STANDING)
}

fn reserves(catalog: &Catalog, known: &StreamPlan) -> Vec<Incarnation> {
    if catalog.members().len() <= FEW_MEMBERS {
        return Vec::new();
    }
    let is_free = |it: &&Arc<Member>| {
        it.state == MemberState::Active
            && catalog.coordinator() != Some(it.incarnation)
            && catalog.streams().all(|stream| stream.writer() != it.incarnation)
    };
    let (mut kept, others): (Vec<_>, Vec<_>) = catalog
        .possible_writers()
        .into_iter()
        .filter(is_free)
        .partition(|it| known.reserves.contains(&it.incarnation));
    let mut others = others.into_iter().peekable();
    let is_stale = |old: &Member, new: &Member| {
        new.joined_at.saturating_sub(old.joined_at) > STALE_RESERVE.as_nanos() as i64
    };
    // One at a time, so that some are always connected.
    if let Some(stale) = others.peek().and_then(|newest| kept.iter().position(|it| is_stale(it, newest))) {
        kept.remove(stale);
    }
    kept.into_iter().chain(others).take(RESERVES).map(|member| member.incarnation).collect()
}
