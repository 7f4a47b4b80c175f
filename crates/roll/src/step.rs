//! What a roll does next.

use crate::judge::some_of;
use crate::turns::{at_once, due, too_many};
use crate::version::numbers;
use crate::{Figures, Phase, Roll, Strikes, Window, judge};

/// The clean windows that a step needs. The watch is longest while few nodes are at risk, and after the last step,
/// when no later one will catch what it missed.
const CANARY_WINDOWS: u32 = 4;
const EARLY_WINDOWS: u32 = 4;
const LAST_WINDOWS: u32 = 2;
/// A release is blamed once this many nodes have crashed before their turn.
const MOST_BYSTANDERS: usize = 2;

/// What the operator asked for.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The most nodes to restart at once.
    pub batch: Option<usize>,
    /// The least number of windows between two steps.
    pub pause: u32,
    pub judges: bool,
    pub can_undo: bool,
    /// The node that goes first.
    pub canary: Option<String>,
    /// Each zone is finished before the next is begun.
    pub by_zone: bool,
    /// Nodes that are down stay as they are.
    pub skips_down: bool,
    pub stop_after: Option<Stage>,
}

/// A part of a roll, after which it can wait for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Canary,
    Zone,
}

#[derive(Clone, Debug, Default)]
pub struct Node {
    pub name: String,
    pub version: String,
    /// Empty if it has named none.
    pub zone: String,
    pub is_member: bool,
    /// Whether it is a query node or is cordoned, and so cannot take over from the others.
    pub takes_no_work: bool,
    /// Whether it coordinates or writes a stream. Such a node goes last, so that its role moves once.
    pub leads: bool,
    /// Whether it needs no restart, unless it is down.
    pub is_done: bool,
}

/// The cluster as it is now, and what came of the last action.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    pub nodes: Vec<Node>,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Default)]
pub enum Outcome {
    /// There has been no action yet.
    #[default]
    None,
    Watched(Window),
    /// `untouched` nodes run on as they were, because the command to restart them failed.
    Restarted {
        untouched: Vec<String>,
        faults: Vec<String>,
    },
    /// The restart was not begun, because another node had gone down.
    Postponed,
    Checked {
        faults: Vec<String>,
    },
    Finished {
        faults: Vec<String>,
    },
    /// `stuck` nodes are not on the earlier release for all that.
    Undone {
        back: Vec<String>,
        stuck: Vec<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Measure one window.
    Watch,
    /// Restart these into the new release, and wait for them.
    Restart(Vec<String>),
    /// Run the operator's check on these.
    Check(Vec<String>),
    /// Every node has passed: restart whatever else there is.
    Finish,
    /// Restart these into the earlier release, and wait for them.
    Undo(Vec<String>),
    /// There is no more to do here. The phase says how it stands.
    End,
}

/// Takes in what was observed, and decides.
pub fn step(roll: &mut Roll, plan: &Plan, Observation { nodes, outcome }: Observation) -> Action {
    roll.fleet = nodes.len();
    let (mut checked, mut stopped) = (false, false);
    let faults = match outcome {
        Outcome::None => {
            begin(roll, plan, &nodes);
            Vec::new()
        }
        Outcome::Watched(window) => weigh(roll, plan, window),
        Outcome::Restarted { untouched, faults } => {
            stopped = !untouched.is_empty();
            note_restart(roll, &nodes, &untouched);
            faults
        }
        Outcome::Postponed => {
            roll.unproven = 0;
            postpone(roll, &nodes, &roll.restarting.clone());
            let lost = roll.on_trial.iter().filter(|name| !is_member(&nodes, name));
            lost.map(|name| format!("{name} has gone down")).collect()
        }
        Outcome::Checked { faults } => {
            checked = true;
            faults
        }
        Outcome::Finished { faults } => {
            roll.phase = Phase::Passed;
            faults
        }
        Outcome::Undone { back, stuck } => {
            roll.on_trial.retain(|name| !back.contains(name));
            roll.stuck.extend(stuck);
            Vec::new()
        }
    };
    if !faults.is_empty() {
        (roll.phase, roll.evidence) = (Phase::Rejected, faults);
        roll.restarting.clear();
    }
    if roll.phase == Phase::Rejected {
        adopt(roll, &nodes);
    }
    match roll.phase {
        Phase::Rolling | Phase::RollingBack if !stopped => {
            let action = advance(roll, plan, &nodes, checked);
            if let Action::Restart(names) | Action::Check(names) = &action {
                note_zone(roll, &nodes, names);
            }
            action
        }
        Phase::Rejected if roll.on_trial.is_empty() => {
            roll.phase = Phase::TurnedBack;
            Action::End
        }
        Phase::Rejected if plan.can_undo => turn_back(roll, plan, &nodes),
        _ => Action::End,
    }
}

/// Takes nodes out of the step.
fn postpone(roll: &mut Roll, nodes: &[Node], later: &[String]) {
    roll.restarting.retain(|name| !later.contains(name));
    roll.on_trial.retain(|name| !later.contains(name));
    roll.unproven = roll.unproven.saturating_sub(later.len());
    // An earlier command may have got as far as to restart some of them.
    adopt(roll, nodes);
}

/// Nodes that were down are started out of turn, and so begin no zone.
fn note_zone(roll: &mut Roll, nodes: &[Node], step: &[String]) {
    let is_in_turn = |node: &&Node| step.contains(&node.name) && !roll.were_down.contains(&node.name);
    if roll.first_zone.is_none() {
        roll.first_zone = nodes.iter().find(is_in_turn).map(|node| node.zone.clone());
    }
}

fn is_member(nodes: &[Node], name: &str) -> bool {
    nodes.iter().any(|node| node.name == name && node.is_member)
}

fn judges(roll: &Roll, plan: &Plan) -> bool {
    plan.judges && roll.phase == Phase::Rolling
}

/// Notes where a new roll starts from, and brings one that had stopped into line with what the nodes now run.
fn begin(roll: &mut Roll, plan: &Plan, nodes: &[Node]) {
    roll.is_waiting = false;
    if roll.from.is_empty() {
        // A node that is left out must not make an upgrade of the others pass for a roll back.
        let rank = |node: &&Node| (plan.restarts(node), node.version != roll.to, numbers(&node.version));
        let newest = nodes.iter().filter(|node| !node.is_done).max_by_key(rank);
        roll.from = newest.map(|node| node.version.clone()).unwrap_or_default();
    }
    if roll.phase == Phase::Rolling && goes_back(roll) {
        roll.phase = Phase::RollingBack;
    }
    let is_put_back = |node: &&Node| {
        node.is_member
            && !roll.to.is_empty()
            && node.version != roll.to
            && !roll.restarting.contains(&node.name)
    };
    let put_back: Vec<_> = nodes.iter().filter(is_put_back).map(|node| &node.name).collect();
    roll.on_trial.retain(|name| !put_back.contains(&name));
    adopt(roll, nodes);
}

pub fn goes_back(roll: &Roll) -> bool {
    !roll.to.is_empty() && numbers(&roll.to) < numbers(&roll.from)
}

/// Nodes that got the new release in another way are no measure of it. They go on trial, unless their turn is to come.
fn adopt(roll: &mut Roll, nodes: &[Node]) {
    let is_ahead = |node: &&Node| {
        let is_meant = node.is_done || (roll.phase == Phase::Rejected && node.version == roll.to);
        is_meant && !roll.from.is_empty() && numbers(&node.version) > numbers(&roll.from)
    };
    let ahead = nodes.iter().filter(is_ahead).map(|node| node.name.clone());
    let adopted: Vec<_> = ahead.filter(|name| !roll.on_trial.contains(name)).collect();
    roll.unproven += adopted.len();
    roll.on_trial.extend(adopted);
}

/// What is down is started first, and alone. One node is always left running, if the cluster has several.
fn turn_back(roll: &Roll, plan: &Plan, nodes: &[Node]) -> Action {
    let (up, mut down): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| node.is_member);
    down.retain(|node| !plan.skips_down || roll.on_trial.contains(&node.name));
    let forgotten = roll.on_trial.iter().filter(|name| nodes.iter().all(|node| node.name != **name));
    let is_left = |name: &&String| !roll.stuck.contains(name);
    let mut names: Vec<_> =
        down.iter().map(|node| &node.name).chain(forgotten).filter(is_left).cloned().collect();
    if names.is_empty() {
        let spare = if nodes.len() == 1 { 1 } else { up.len().saturating_sub(1) };
        let running =
            roll.on_trial.iter().filter(is_left).filter_map(|name| nodes.iter().find(|it| it.name == *name));
        names = at_once(plan, nodes, running.take(spare));
    }
    if names.is_empty() { Action::End } else { Action::Undo(names) }
}

fn note_restart(roll: &mut Roll, nodes: &[Node], untouched: &[String]) {
    roll.on_trial.retain(|name| !untouched.contains(name));
    roll.unproven = roll.unproven.saturating_sub(untouched.len());
    let restarted = std::mem::take(&mut roll.restarting);
    let came_back =
        |node: &&Node| node.is_member && restarted.contains(&node.name) && !untouched.contains(&node.name);
    if let Some(node) = nodes.iter().find(came_back) {
        roll.to.clone_from(&node.version);
        if goes_back(roll) {
            roll.phase = Phase::RollingBack;
        }
    }
}

/// Returns the evidence for a bad verdict, if there now is one.
fn weigh(roll: &mut Roll, plan: &Plan, window: Window) -> Vec<String> {
    let mut faults = Vec::new();
    roll.watched += 1;
    if roll.on_trial.is_empty() || roll.before.fleet.seconds == 0.0 {
        roll.before.measure(&window, &roll.on_trial);
    }
    if !roll.on_trial.is_empty() && judges(roll, plan) {
        let findings = judge(&window, &roll.on_trial, &roll.before);
        roll.before.recover_nodes(&window, &roll.on_trial, findings.is_empty());
        let proven = roll.strikes.count(&findings);
        faults.extend(proven.into_iter().map(|finding| finding.evidence));
        let is_news = |name: &&String| !roll.on_trial.contains(name) && !roll.bystanders.contains(name);
        let bystanders: Vec<_> = window.crashed.iter().filter(is_news).cloned().collect();
        roll.bystanders.extend(bystanders);
        if roll.bystanders.len() >= MOST_BYSTANDERS {
            faults.push(format!("{} crashed beside the new release", some_of(&roll.bystanders)));
        }
    }
    roll.latest = Some(window);
    faults
}

fn advance(roll: &mut Roll, plan: &Plan, nodes: &[Node], checked: bool) -> Action {
    if !roll.restarting.is_empty() {
        // An earlier command was cut short, and nobody knows how far it got with these.
        postpone(roll, nodes, &too_many(plan, nodes, &roll.restarting));
        return Action::Restart(roll.restarting.clone());
    }
    let due = due(roll, plan, nodes);
    roll.unproven = roll.unproven.min(roll.on_trial.len());
    if roll.unproven > 0 && !checked {
        let needed = match roll.on_trial.len() {
            _ if !judges(roll, plan) => 0,
            1 => CANARY_WINDOWS,
            tried if tried * 10 < nodes.len() => EARLY_WINDOWS,
            _ if due.is_empty() => LAST_WINDOWS,
            _ => 1,
        };
        return match roll.watched >= plan.pause && roll.strikes.clean_windows() >= needed {
            true => Action::Check(roll.on_trial[roll.on_trial.len() - roll.unproven..].to_vec()),
            false => Action::Watch,
        };
    }
    roll.unproven = 0;
    roll.is_waiting = match plan.stop_after {
        Some(Stage::Canary) => {
            !roll.on_trial.is_empty() && due.iter().all(|node| plan.canary.as_ref() != Some(&node.name))
        }
        Some(Stage::Zone) => {
            let is_over = |zone: &String| due.first().is_none_or(|next| next.is_member && next.zone != *zone);
            roll.first_zone.as_ref().is_some_and(is_over)
        }
        None => false,
    };
    if roll.is_waiting {
        return Action::End;
    }
    let Some(first) = due.first() else { return Action::Finish };
    if judges(roll, plan) && roll.latest.is_none() {
        return Action::Watch;
    }
    let under_a_tenth = nodes.len().saturating_sub(1) / 10;
    let width = match roll.on_trial.len() {
        _ if plan.canary.as_ref() == Some(&first.name) || plan.stop_after == Some(Stage::Canary) => 1,
        _ if !judges(roll, plan) => usize::MAX,
        0 => 1,
        tried if tried < under_a_tenth => under_a_tenth - tried,
        _ => usize::MAX,
    };
    // Nothing that runs is stopped while another node is down.
    let alike = due
        .iter()
        .take_while(|node| node.is_member == first.is_member && (!plan.by_zone || node.zone == first.zone));
    roll.restarting = at_once(plan, nodes, alike.copied().take(width));
    let figures = roll.restarting.iter().filter_map(|name| roll.latest.as_ref()?.nodes.get(name));
    roll.before.own.add(&Figures::sum(figures));
    roll.on_trial.extend(roll.restarting.iter().cloned());
    roll.before.sum_up_rest(&roll.on_trial);
    roll.were_down.extend(roll.restarting.iter().filter(|_| !first.is_member).cloned());
    (roll.unproven, roll.watched, roll.strikes) = (roll.restarting.len(), 0, Strikes::default());
    Action::Restart(roll.restarting.clone())
}
