//! The changes that a shard's owner makes to its manifest.

use windlass_base::{Epoch, HashMap, HashSet, StreamPosition};
use windlass_catalog::ShardRange;

use crate::{Manifest, Part, Unflushed};

/// One change. It names parts by value, so it can be applied again to a manifest that a repair has changed.
#[derive(Clone, Debug, PartialEq)]
pub enum Edit {
    /// Changes nothing.
    Touch,
    /// Begins a tenure.
    Claim { epoch: Epoch },
    /// Adds what was replayed so far from the earlier tenures' logs, of which `rest` is left.
    Replayed { parts: Vec<Part>, rest: Vec<Unflushed> },
    /// Adds all that the earlier tenures' logs hold, and what this tenure has applied.
    Flush {
        parts: Vec<Part>,
        /// How far each part of the shard has followed its stream. Empty if it is on none.
        streamed: Vec<(ShardRange, StreamPosition)>,
    },
    /// Puts `outputs` in the place of `inputs[anchor]`, and removes all of `inputs`, which are in order. The
    /// outputs get the mark that all inputs have.
    Replace { inputs: Vec<Part>, anchor: usize, outputs: Vec<Part> },
    /// Adds parts that all the others overwrite.
    Beneath { parts: Vec<Part> },
    /// Adds segments of rollups, and gives raw parts the marks that they have in `rolled`. They were computed from
    /// `inputs`, with the marks that those have there.
    RollUp { inputs: Vec<Part>, rolled: Vec<Part>, parts: Vec<Part> },
}

/// An edit names a part that the manifest does not list, or not as the edit knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outdated;

impl Manifest {
    /// After an error the manifest is as it was.
    pub fn apply(&mut self, edit: &Edit) -> Result<(), Outdated> {
        match edit {
            Edit::Touch => {}
            Edit::Claim { epoch } => {
                self.claimed = Some(*epoch);
                self.claims_since_flush = self.claims_since_flush.saturating_add(1);
            }
            Edit::Replayed { parts, rest } => {
                self.logs.clone_from(rest);
                self.append(parts);
            }
            Edit::Flush { parts, streamed } => {
                self.logs.clear();
                self.streamed.clone_from(streamed);
                let least = self.least_streamed();
                self.ahead.retain(|it| it.1 > least);
                self.claims_since_flush = 0;
                self.append(parts);
            }
            Edit::Beneath { parts } => {
                let listed: HashSet<_> = self.parts.iter().map(Part::name).collect();
                self.parts.splice(..0, parts.iter().filter(|it| !listed.contains(&it.name())).cloned());
            }
            Edit::Replace { inputs, anchor, outputs } => self.replace(inputs, *anchor, outputs)?,
            Edit::RollUp { inputs, rolled, parts } => {
                let marks_of = |parts: &[Part]| -> HashMap<_, _> {
                    parts.iter().map(|it| (it.name(), it.rolled)).collect()
                };
                let (listed, marks) = (marks_of(&self.parts), marks_of(rolled));
                // A repair has unlisted an input or cleared its mark, unless a put whose reply was lost has set it.
                let is_as_read =
                    |(id, mark)| listed.get(&id).is_some_and(|it| *it == mark || Some(it) == marks.get(&id));
                if !marks_of(inputs).into_iter().all(is_as_read) {
                    return Err(Outdated);
                }
                for part in &mut self.parts {
                    part.rolled = marks.get(&part.name()).copied().unwrap_or(part.rolled);
                }
                self.append(parts);
            }
        }
        Ok(())
    }

    /// Has every rollup computed anew wherever the raw rows still are, as is needed once a part is lost or replaced.
    pub fn forget_marks(&mut self) {
        self.parts.iter_mut().for_each(|part| part.rolled = None);
    }

    /// A put whose reply was lost may have listed them already.
    fn append(&mut self, parts: &[Part]) {
        if parts.last().is_some_and(|last| !self.parts.contains(last)) {
            self.parts.extend_from_slice(parts);
        }
    }

    fn replace(&mut self, inputs: &[Part], anchor: usize, outputs: &[Part]) -> Result<(), Outdated> {
        let mut parts = Vec::with_capacity(self.parts.len() + outputs.len());
        let mut found = 0;
        for part in &self.parts {
            if inputs.get(found) != Some(part) {
                parts.push(part.clone());
                continue;
            }
            if found == anchor {
                let rolled = Part::common_mark(inputs.iter());
                parts.extend(outputs.iter().map(|output| Part { rolled, ..output.clone() }));
            }
            found += 1;
        }
        if found < inputs.len() || anchor >= found {
            return Err(Outdated);
        }
        self.parts = parts;
        Ok(())
    }
}
