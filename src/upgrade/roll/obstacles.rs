//! What keeps a roll from being carried out as it was asked for.

use anyhow::{Result, bail, ensure};
use windlass_catalog::Hold;
use windlass_roll::{Node, Plan};
use windlass_server::api::ClusterView;
use windlass_server::api::sites::SiteView;

use super::Args;
use crate::upgrade::fleet::Fleet;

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
