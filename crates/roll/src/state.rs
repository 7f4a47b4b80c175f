//! What the catalog remembers of a roll.

use serde::{Deserialize, Serialize};

use crate::judge::some_of;
use crate::step::goes_back;
use crate::{Baseline, Node, Strikes, Window};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    #[default]
    Rolling,
    /// To an earlier release, which is not judged against the one that it replaces.
    RollingBack,
    Passed,
    /// The verdict is bad, and the nodes on trial still run the release.
    Rejected,
    TurnedBack,
    /// Only ever shown, for a roll that no command carries on. What is stored is the phase to resume.
    Stopped,
    /// One that a later release has added.
    #[serde(other)]
    Unknown,
}

impl Phase {
    /// Each with its name in metrics.
    pub const NAMED: [(Self, &str); 6] = [
        (Self::Rolling, "rolling"),
        (Self::RollingBack, "rolling_back"),
        (Self::Passed, "passed"),
        (Self::Rejected, "rejected"),
        (Self::TurnedBack, "turned_back"),
        (Self::Stopped, "stopped"),
    ];
}

/// Stored as JSON, and read by other releases: each field has a default, and no name is used again.
/// Release 0.5.0 clears the unnamed hold if it finds `took_hold`, so that is never written.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Roll {
    /// The command that runs it, in words that no other run shares.
    pub driver: String,
    pub phase: Phase,
    /// The version or binary that was asked for, if any.
    pub target: String,
    /// The newest version that the nodes ran, and the one that was asked for or that they came back with.
    pub from: String,
    pub to: String,
    /// Whether the release has been set against one of the committed level. Only such a pass overrules the nodes' judge.
    pub was_compared: bool,
    /// Unless it is saved again by this time, in seconds since 1970, its command has gone. Release 0.5.0 gives none.
    pub expires_at: Option<i64>,
    /// How many nodes the cluster has.
    pub fleet: usize,
    /// The nodes that have been told to restart, in order. Those that were turned back are taken out.
    pub on_trial: Vec<String>,
    /// Those of them that have not been seen to come back.
    pub restarting: Vec<String>,
    /// The nodes that it may have cordoned, which an operator had not.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cordoned: Vec<String>,
    /// How many of the last on trial have yet to pass their step.
    pub unproven: usize,
    /// Nodes that crashed before their turn.
    pub bystanders: Vec<String>,
    /// Those on trial that were down before their turn.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub were_down: Vec<String>,
    /// Nodes that were down at its end, and so were left as they were.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub passed_over: Vec<String>,
    /// Whether its command has ended because it was told to go no further.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_waiting: bool,
    /// The store process that has been told to restart, and has not been seen to come back.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restarting_store: Option<StoreRun>,
    pub before: Baseline,
    /// Why the verdict is bad.
    pub evidence: Vec<String>,
    /// Nodes that this command has tried in vain to turn back.
    #[serde(skip)]
    pub stuck: Vec<String>,
    /// The zone in which this command took its first step.
    #[serde(skip)]
    pub(crate) first_zone: Option<String>,
    #[serde(skip)]
    pub(crate) strikes: Strikes,
    /// The windows that the latest step has been watched for, and the last of them.
    #[serde(skip)]
    pub(crate) watched: u32,
    #[serde(skip)]
    pub(crate) latest: Option<Window>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreRun {
    /// The process's index in the store.
    pub index: u64,
    /// Releases before 0.7.0 name none.
    pub run: Option<u64>,
}

impl Roll {
    /// Drops the names that are not among `nodes`. Those were retired while the roll waited, or serve the cluster from whose backup it came.
    pub fn keep_to(&mut self, nodes: &[Node]) {
        let is_known = |name: &String| nodes.iter().any(|node| node.name == *name);
        self.unproven = self.on_trial.iter().rev().take(self.unproven).filter(|name| is_known(name)).count();
        for names in [&mut self.on_trial, &mut self.restarting, &mut self.bystanders, &mut self.were_down] {
            names.retain(is_known);
        }
        if self.on_trial.is_empty() {
            (self.before, self.was_compared) = Default::default();
        }
    }

    /// Whether the level must stay where it is. A roll back that needs the hold is stored as [`Phase::Rolling`].
    pub fn holds_level(&self) -> bool {
        !matches!(self.phase, Phase::Passed | Phase::RollingBack)
    }

    /// Whether a command that names `target`, or with an empty one names none, can mean this roll.
    pub fn is_to(&self, target: &str) -> bool {
        let is_open = self.target.is_empty() && self.to.is_empty();
        is_open || ["", &self.target, &self.to].contains(&target)
    }

    /// The roll as it is shown at `now`, in seconds since 1970.
    pub fn as_of(mut self, now: i64) -> Self {
        if matches!(self.phase, Phase::Rolling | Phase::RollingBack)
            && self.expires_at.is_some_and(|at| at <= now)
        {
            self.phase = Phase::Stopped;
        } else if self.phase == Phase::Rolling && goes_back(&self) {
            self.phase = Phase::RollingBack;
        }
        self
    }

    /// The nodes that have come back since their restart.
    pub fn restarted(&self) -> usize {
        self.on_trial.len().saturating_sub(self.restarting.len())
    }

    /// One sentence, which names no database.
    pub fn summary(&self) -> String {
        let release =
            if self.to.is_empty() { "the new release".into() } else { format!("release {}", self.to) };
        let progress = format!("{} of {} nodes have restarted", self.restarted(), self.fleet);
        match self.phase {
            Phase::Rolling => format!("A roll to {release} is under way: {progress}."),
            Phase::RollingBack => format!("A roll back to {release} has begun: {progress}."),
            Phase::Passed if self.passed_over.is_empty() => format!("The last roll, to {release}, passed."),
            Phase::Passed => format!(
                "The last roll, to {release}, passed. It left out what was down: {}.",
                some_of(&self.passed_over)
            ),
            Phase::Rejected => {
                format!(
                    "The last roll rejected {release}, and had yet to turn back {}.",
                    some_of(&self.on_trial)
                )
            }
            Phase::TurnedBack => format!("The last roll rejected {release}, and turned it back."),
            Phase::Stopped => format!(
                "A roll to {release} has stopped{}: {progress}. `windlass upgrade roll --resume` carries it on, and \
                 `windlass upgrade resume roll` abandons it.",
                if self.is_waiting { " where it was told to" } else { "" }
            ),
            Phase::Unknown => "A later release has begun a roll.".into(),
        }
    }
}
