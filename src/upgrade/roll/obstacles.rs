//! What keeps a roll from being carried out as it was asked for.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use tokio::time::timeout;
use windlass_catalog::Hold;
use windlass_cluster::OLDEST_RELEASE;
use windlass_roll::{Node, Plan, numbers};
use windlass_server::api::sites::SiteView;
use windlass_server::api::{ClusterView, NodeView};

use super::Args;
use crate::upgrade::fleet::Fleet;

const FIRST_WITH_PROXY_HEADERS: &str = "0.9.0";
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);

/// Fails if the site's role does not allow this roll.
pub async fn check_site(args: &Args, fleet: &Fleet) -> Result<()> {
    // Earlier releases have no sites.
    let site = fleet.client.get::<SiteView>("/api/standby").await.ok();
    ensure!(
        site.is_none_or(|it| it.role != "superseded"),
        "this site is superseded: run `windlass standby rejoin` first"
    );
    if fleet.view.standby {
        ensure!(!args.by_zone, "a standby does not know its nodes' zones: leave out --by-zone");
        ensure!(args.resume.flatten().is_none(), "a standby has no marks: pass --to in place of one");
    }
    Ok(())
}

/// Fails if the release `to` would take what a balancer sends first for a bad request. The roll itself would not notice that,
/// since it asks the nodes directly. A roll that names no release may be the one back after a lowering.
pub async fn check_balancer(fleet: &Fleet, to: Option<&str>) -> Result<()> {
    let is_lowered = fleet.view.lowered_at.is_some() && fleet.view.committed_level <= OLDEST_RELEASE.1.0;
    if !to.map_or(is_lowered, |it| numbers(it) < numbers(FIRST_WITH_PROXY_HEADERS)) {
        return Ok(());
    }
    let ask = async |node: &NodeView| {
        let view = timeout(ANSWER_PATIENCE, fleet.at(node).get::<ClusterView>("/api/cluster")).await;
        view.is_ok_and(|it| it.is_ok_and(|it| it.gets_proxy_headers)).then(|| node.name.clone())
    };
    let names = Vec::from_iter(join_all(fleet.view.nodes.iter().map(ask)).await.into_iter().flatten());
    ensure!(
        names.is_empty(),
        "a balancer sends a PROXY header to {}, and releases before {FIRST_WITH_PROXY_HEADERS} would cut its clients off; \
         nothing was restarted. Take `send-proxy-v2` out and wait a minute, or name a later release with --to",
        names.join(", ")
    );
    Ok(())
}

/// Fails if the next step could not keep to the operator's order.
pub fn check_order(restarted: &[String], plan: &Plan, nodes: &[Node]) -> Result<()> {
    let due =
        Vec::from_iter(nodes.iter().filter(|node| plan.restarts(node) && !restarted.contains(&node.name)));
    let names = |test: fn(&Node) -> bool| {
        Vec::from_iter(due.iter().filter(|node| test(node)).map(|node| &*node.name)).join(", ")
    };
    let zoneless = names(|node| node.is_member && node.zone.is_empty());
    ensure!(
        !plan.by_zone || zoneless.is_empty(),
        "--by-zone needs each node's zone, and these were not started with --zone: {zoneless}"
    );
    let Some(canary) = plan.canary.as_ref().filter(|name| !restarted.contains(name)) else { return Ok(()) };
    let Some(node) = nodes.iter().find(|node| node.name == *canary) else {
        bail!("the cluster has no node named {canary}; `windlass upgrade status` lists them")
    };
    ensure!(node.is_member, "{canary} is down; start it, or choose another canary");
    let down = names(|node| !node.is_member);
    ensure!(
        node.is_done || down.is_empty(),
        "these are down, and would get the release before {canary}: {down}. Start them, or pass --skip-down"
    );
    Ok(())
}

/// Fails if the cluster has found fault with the release since its roll began. A few clean windows must not overrule days.
pub fn check_soak(view: &ClusterView) -> Result<()> {
    let hold = |name| view.upgrade.holds.iter().find(|hold| hold.name == name);
    let began = hold(Hold::ROLL).map(|hold| &hold.since);
    let mut doubts = [Hold::ANSWERS, Hold::FIGURES].into_iter().filter_map(hold);
    match doubts.find(|doubt| Some(&doubt.since) > began) {
        Some(doubt) => bail!(
            "at {} the cluster found fault with the release: {}\nNo node was restarted. Roll back, or overrule that with \
             `windlass upgrade resume {}`",
            doubt.since,
            doubt.reason,
            doubt.name
        ),
        None => Ok(()),
    }
}
