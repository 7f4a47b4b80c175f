//! Groups whose first or last values have been found.
//!
//! "The last reading of each device" would otherwise read all history. It runs in rounds from the
//! newest time backwards, as a top list by time does (see [`super::horizon`]). Once a group has every
//! value, nothing older can change it, and later rounds leave its series out.

use windlass_base::{ColumnId, HashSet, Writer};
use windlass_scan::{Aggregate, Datum, Frame, Function, Output};

use crate::tags::tag;

/// Further groups are not noted, and so are read again.
const MAX_GROUPS: usize = 256 << 10;

/// The tags' values of the groups that need no more rows.
#[derive(Clone)]
pub struct Settled {
    group_by: Vec<ColumnId>,
    /// The vectors of a frame that are not NULL in a settled group.
    needed: Vec<usize>,
    groups: HashSet<Box<[u8]>>,
}

impl Settled {
    /// If `output` asks only for last values (true) or only for first ones (false).
    pub fn new(output: &Output) -> Option<(Self, bool)> {
        let Output::Aggregate { group_by, bucket: None, aggregates } = output else { return None };
        let is_last = |aggregate: &Aggregate| match aggregate {
            Aggregate::MaxTime | Aggregate::Of(Function::Last | Function::LastRow, _) => Some(true),
            Aggregate::MinTime | Aggregate::Of(Function::First | Function::FirstRow, _) => Some(false),
            _ => None,
        };
        let last = is_last(aggregates.first()?)
            .filter(|&last| aggregates.iter().all(|each| is_last(each) == Some(last)))?;
        // Each of these ends with a time, which is NULL until it has found a row that counts.
        let ends = aggregates.iter().scan(group_by.len(), |next, aggregate| {
            *next += aggregate.vectors();
            Some(*next - 1)
        });
        Some((Self { group_by: group_by.clone(), needed: ends.collect(), groups: HashSet::default() }, last))
    }

    pub fn is_grouped(&self) -> bool {
        !self.group_by.is_empty()
    }

    /// Whether the only group there can be is settled.
    pub fn is_complete(&self) -> bool {
        !self.is_grouped() && !self.groups.is_empty()
    }

    /// Notes a partial result of the current round.
    pub fn observe(&mut self, frame: &Frame) {
        if self.groups.len() >= MAX_GROUPS {
            return;
        }
        let mut name = Vec::new();
        for row in
            (0..frame.len()).filter(|&row| self.needed.iter().all(|&vector| frame.vectors[vector].valid[row]))
        {
            name_group(&mut name, frame.vectors[..self.group_by.len()].iter().map(|tag| tag.get(row)));
            self.groups.insert(name[..].into());
        }
    }

    /// Tells whether a series' group is settled.
    pub fn tester(&self) -> impl FnMut(&[u8]) -> bool {
        let mut name = Vec::new();
        move |key| {
            !self.groups.is_empty() && {
                name_group(&mut name, self.group_by.iter().map(|&column| tag(key, column)));
                self.groups.contains(&name[..])
            }
        }
    }
}

fn name_group<'a>(name: &mut Vec<u8>, values: impl Iterator<Item = Datum<'a>>) {
    name.clear();
    for value in values {
        name.put_option(if let Datum::Text(text) = value { Some(text) } else { None }, Vec::put_str);
    }
}
