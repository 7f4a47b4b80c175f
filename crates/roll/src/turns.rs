//! Whose turn it is.

use crate::version::numbers;
use crate::{Node, Plan, Roll};

impl Plan {
    /// Whether a node that has not had its turn is to have one.
    pub fn restarts(&self, node: &Node) -> bool {
        if node.is_member { !node.is_done } else { !self.skips_down }
    }
}

/// The nodes that have yet to restart, in the order in which they will.
pub fn due<'a>(roll: &Roll, plan: &Plan, nodes: &'a [Node]) -> Vec<&'a Node> {
    let is_due = |node: &&Node| plan.restarts(node) && !roll.on_trial.contains(&node.name);
    let mut due: Vec<_> = nodes.iter().filter(is_due).collect();
    // The newest go late, since they may be the only ones that can store the roll.
    due.sort_by_key(|node| {
        (node.is_member, plan.canary.as_ref() != Some(&node.name), numbers(&node.version), node.leads)
    });
    if plan.by_zone {
        let begun = zone_in_hand(roll, nodes).filter(|zone| due.iter().any(|node| node.zone == *zone));
        let zone = begun.or(due.iter().find(|node| node.is_member).map(|node| &*node.zone));
        due.sort_by_key(|node| (node.is_member, Some(&*node.zone) != zone));
    }
    due
}

/// The zone whose running nodes were restarted last. Those that were down are started out of turn.
fn zone_in_hand<'a>(roll: &Roll, nodes: &'a [Node]) -> Option<&'a str> {
    let last = roll.on_trial.iter().rfind(|name| !roll.were_down.contains(name))?;
    nodes.iter().find(|node| node.name == *last).map(|node| &*node.zone)
}
