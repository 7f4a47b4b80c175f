//! What a rehearsal has found, for people and as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use serde_json::Value;

use super::judge::{Change, Outcome};
use super::probes::Probe;
use crate::upgrade::questions::quote;

#[derive(Serialize)]
pub struct Finding {
    name: String,
    kind: &'static str,
    #[serde(skip_serializing_if = "String::is_empty")]
    db: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    q: String,
    #[serde(skip_serializing_if = "Value::is_null")]
    params: Value,
    /// The first stage in which it was seen.
    stage: &'static str,
    what: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    old_rows: Vec<Value>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    new_rows: Vec<Value>,
}

#[derive(Default, Serialize)]
pub struct Report {
    pub old: String,
    pub new: String,
    pub as_of: String,
    changes: Vec<Finding>,
    not_compared: Vec<Finding>,
    varying: Vec<Finding>,
    refused_by_both: Vec<Finding>,
    /// The stages that were gone through.
    pub stages: Vec<&'static str>,
    /// How many of each kind were asked about.
    pub asked: BTreeMap<&'static str, usize>,
    /// The views and queries that gave no rows in the first stage, and so showed little.
    without_rows: BTreeSet<String>,
    pub notes: Vec<String>,
}

impl Report {
    /// Each thing is listed once under each heading, whichever of its queries showed it.
    pub fn add(&mut self, stage: &'static str, probe: &Probe, outcome: Outcome) {
        let is_users = ["view", "query"].contains(&probe.kind);
        let (list, Change { what, rows: [old_rows, new_rows] }) = match outcome {
            Outcome::Same { has_rows: false } if is_users && self.stages.is_empty() => {
                self.without_rows.insert(probe.name.clone());
                return;
            }
            Outcome::Same { .. } => return,
            Outcome::Changed(change) => (&mut self.changes, change),
            Outcome::Unknown(what) => (&mut self.not_compared, Change { what, ..Change::default() }),
            Outcome::Varies(what) => (&mut self.varying, Change { what, ..Change::default() }),
            Outcome::Refused(what) => (&mut self.refused_by_both, Change { what, ..Change::default() }),
        };
        if !list.iter().any(|it| it.is_of(probe)) {
            let Probe { name, kind, database: db, sql: q, params, .. } = probe.clone();
            list.push(Finding { name, kind, db, q, params, stage, what, old_rows, new_rows });
        }
    }

    /// For a step of the upgrade itself.
    pub fn add_step(&mut self, stage: &'static str, name: &str, outcome: Outcome) {
        self.add(stage, &Probe::new("step", name, "", String::new()), outcome);
    }

    pub fn has_changed(&self, probe: &Probe) -> bool {
        self.changes.iter().any(|it| it.is_of(probe))
    }

    pub fn exit_code(&self) -> i32 {
        match () {
            () if !self.changes.is_empty() => 1,
            () if !self.not_compared.is_empty() => super::CANNOT_TELL,
            () => 0,
        }
    }
}

impl Finding {
    fn is_of(&self, probe: &Probe) -> bool {
        (self.kind, &self.name, &self.db) == (probe.kind, &probe.name, &probe.database)
            && (self.kind != "query" || self.q == probe.sql)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { old, new, as_of, .. } = self;
        writeln!(f, "Rehearsed {old} to {new}, on the data as of {as_of}.")?;
        writeln!(
            f,
            "Asked about: {}.",
            Vec::from_iter(self.asked.iter().map(|(kind, count)| format!("{kind} {count}"))).join(", ")
        )?;
        writeln!(
            f,
            "Compared: {}.",
            if self.stages.is_empty() { "nothing".into() } else { self.stages.join("; ") }
        )?;
        self.notes.iter().try_for_each(|note| writeln!(f, "{note}"))?;
        if !self.without_rows.is_empty() {
            writeln!(
                f,
                "These gave no rows: {}.",
                Vec::from_iter(self.without_rows.iter().cloned()).join(", ")
            )?;
        }
        for (heading, list) in [
            ("Refused by both releases", &self.refused_by_both),
            ("Not steady, and so compared only in part", &self.varying),
            ("Could not be compared", &self.not_compared),
            ("Changed", &self.changes),
        ] {
            list.first().map_or(Ok(()), |_| writeln!(f, "\n{heading}:"))?;
            for Finding { name, kind, db, q, stage, what, old_rows, new_rows, .. } in list {
                let title = if ["step", "sample"].contains(kind) {
                    name.clone()
                } else {
                    format!("{kind} {name} of {db}")
                };
                writeln!(f, "  {title}, {stage}: {}", what.replace('\n', "\n      "))?;
                if ["table", "rollup", "sample", "schema", "recent query"].contains(kind) {
                    writeln!(f, "      {}", q.replace(char::is_control, " "))?;
                }
                old_rows.iter().try_for_each(|row| writeln!(f, "    - {}", quote(row)))?;
                new_rows.iter().try_for_each(|row| writeln!(f, "    + {}", quote(row)))?;
            }
        }
        match (self.changes.len(), self.not_compared.len()) {
            (0, 0) if !self.varying.is_empty() => {
                writeln!(
                    f,
                    "\nNothing that was compared changes.\n{} could be compared only in part.",
                    self.varying.len()
                )
            }
            (0, 0) => writeln!(f, "\nNothing that was compared changes."),
            (0, left) => writeln!(f, "\nNo change was seen, but {left} could not be compared."),
            (changes, _) => writeln!(f, "\n{changes} would change."),
        }
    }
}
