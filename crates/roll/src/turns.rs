//! Whose turn it is.

use crate::version::numbers;
use crate::{Node, Plan, Roll};

/// By default one node in this many restarts at a time, and the others carry its load.
const WIDEST_STEP: usize = 6;

impl Node {
    /// Whether it runs, and can own shards and write streams.
    pub fn works(&self) -> bool {
        self.is_member && !self.takes_no_work
    }
}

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

/// The first of `next` that may restart together. Only nodes that run carry their load, and only those that work can take their
/// shards, so one of these is left if there are several. In a large cluster a few nodes that lead do most of the work, and one step could
/// hold them all: they could not hand their shards over in time, and every request would meet a cold node.
pub(crate) fn at_once<'a>(plan: &Plan, nodes: &[Node], next: impl Iterator<Item = &'a Node>) -> Vec<String> {
    let share_of =
        |count: usize| plan.batch.unwrap_or(count / WIDEST_STEP).min(count.saturating_sub(1)).max(1);
    let leads = |node: &Node| node.is_member && node.leads && plan.batch.is_none();
    let kinds: [&dyn Fn(&Node) -> bool; 4] = [&|_| true, &|node| node.is_member, &Node::works, &leads];
    let mut rooms = kinds.map(|is_one| (is_one, share_of(nodes.iter().filter(|node| is_one(node)).count())));
    let fits = |node: &&Node| {
        let mut its_rooms = rooms.iter_mut().filter(|(is_one, _)| is_one(node));
        its_rooms.all(|(_, room)| room.checked_sub(1).map(|left| *room = left).is_some())
    };
    next.take_while(fits).map(|node| node.name.clone()).collect()
}

/// The nodes of a `step` that can no longer stop with the others, since the fleet has changed.
pub(crate) fn too_many(plan: &Plan, nodes: &[Node], step: &[String]) -> Vec<String> {
    let (inside, outside): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| step.contains(&node.name));
    let (running, down): (Vec<_>, Vec<_>) = inside.into_iter().partition(|node| node.is_member);
    let may_stop = down.is_empty() || outside.into_iter().any(Node::works);
    let fitting = if may_stop { at_once(plan, nodes, running.iter().copied()).len() } else { 0 };
    running[fitting..].iter().map(|node| node.name.clone()).collect()
}

/// The zone whose running nodes were restarted last. Those that were down are started out of turn.
fn zone_in_hand<'a>(roll: &Roll, nodes: &'a [Node]) -> Option<&'a str> {
    let last = roll.on_trial.iter().rfind(|name| !roll.were_down.contains(name))?;
    nodes.iter().find(|node| node.name == *last).map(|node| &*node.zone)
}
