//! The rules for [lowering the level](crate::descent).

use windlass_base::{Level, Sequence};

use super::{Draft, Step};
use crate::records::{DESCENT, DESCENT_REPORT, Lower, PIN, describe};
use crate::{Descent, DescentStep, LOWEST_LEVEL, Lowering, Record, RecordId, Records, Refusal, Scope};

/// A refusal names this many things that are in the way.
const MAX_NAMED: usize = 20;

impl Draft<'_> {
    pub(super) fn descend(&mut self, step: &DescentStep) -> Step {
        match *step {
            DescentStep::Begin { to } => self.begin_descent(to),
            DescentStep::Report { since, member, ref report } => {
                self.descent_of(since)?;
                self.member(member)?;
                let is_overtaken =
                    self.catalog.descent_report(member).is_some_and(|it| it.as_of > report.as_of);
                if is_overtaken { Ok(()) } else { self.attach(&report.record(member).as_raw()) }
            }
            DescentStep::Finish { since } => {
                let (to, before) = (self.descent_of(since)?.to, (self.catalog.clone(), self.records.len()));
                let outcome = self.lower(to);
                if outcome.is_err() {
                    self.catalog = before.0;
                    self.records.truncate(before.1);
                }
                outcome
            }
            DescentStep::Abandon { since } => {
                self.descent_of(since)?;
                self.clear(&[DESCENT_REPORT, DESCENT])
            }
        }
    }

    fn begin_descent(&mut self, to: Level) -> Step {
        if to >= self.catalog.level || to == self.catalog.level() {
            return Ok(());
        }
        if to < LOWEST_LEVEL {
            return Err(Refusal::Invalid(format!("the level never falls below {LOWEST_LEVEL}")).into());
        }
        self.check_no_descent()?;
        refuse_any(to, self.catalog.obstacles(to))?;
        self.fence_streams(to, self.catalog.sequence)
    }

    /// For a change before which slots still named something above the target, such as the ranges of a partition.
    pub(super) fn fence_streams_anew(&mut self) -> Step {
        self.catalog.descent().map_or(Ok(()), |it| self.fence_streams(it.to, it.since))
    }

    fn fence_streams(&mut self, to: Level, since: Sequence) -> Step {
        let generations = self.catalog.streams().map(|it| (it.id, it.current().number)).collect();
        self.attach(&Descent { to, since, generations }.record().as_raw())
    }

    pub(super) fn check_no_descent(&self) -> Step {
        self.catalog.descent().map_or(Ok(()), |Descent { to, .. }| {
            let why =
                format!("the level is being lowered to {to}; `windlass upgrade lower --abandon` ends that");
            Err(Refusal::Invalid(why).into())
        })
    }

    /// It also holds the level, which every member supports and which would rise again at once.
    fn lower(&mut self, to: Level) -> Step {
        let from = self.catalog.level;
        // The entry's header would then show nothing of the raise, and an older binary would begin to apply it.
        if self.first_level != from {
            return Err(Refusal::Invalid("the level has only just changed; try again".into()).into());
        }
        refuse_any(to, self.catalog.obstacles(to))?;
        refuse_any(to, self.catalog.left_to_undo().iter().map(ToString::to_string).collect())?;
        self.clear(&[DESCENT_REPORT, DESCENT])?;
        if to < PIN.level() {
            // Only those of former owners are left. Every member has heard, so it asks after their scans in the older way.
            self.clear(&[PIN])?;
        }
        let highest = self.catalog.lowering().map_or(from, |last| last.highest.max(from));
        self.attach(&Lowering { at: self.catalog.sequence, highest }.record().as_raw())?;
        self.set_hold(true)?;
        self.write(Scope::Cluster, &Lower { level: to });
        refuse_any(to, self.records_above_the_level())
    }

    /// What a checkpoint's root would hold that the older release cannot read, in case a row's undoing has a gap.
    fn records_above_the_level(&self) -> Vec<String> {
        let mut root = Vec::new();
        self.catalog.write_records(&mut root);
        let above =
            Records::new(&root).flatten().filter(|it| !it.skip_safe && it.id.level() > self.catalog.level);
        above.map(|record| describe(&record)).collect()
    }

    fn descent_of(&self, since: Sequence) -> Step<Descent> {
        let descent = self.catalog.descent().filter(|it| it.since == since);
        Ok(descent.ok_or_else(|| Refusal::NotFound(format!("a lowering since entry {since}")))?)
    }

    /// Deletes the cluster's settings of these types.
    fn clear(&mut self, rows: &[RecordId]) -> Step {
        let settings = rows.iter().flat_map(|&row| self.catalog.attachments.of_type(row));
        let ends: Vec<_> =
            settings.map(|it| Record { tombstone: true, body: Default::default(), ..it.clone() }).collect();
        ends.iter().try_for_each(|record| self.attach(&record.as_raw()))
    }
}

fn refuse_any(to: Level, obstacles: Vec<String>) -> Step {
    let (named, rest) = obstacles.split_at(obstacles.len().min(MAX_NAMED));
    if named.is_empty() {
        return Ok(());
    }
    let more = if rest.is_empty() { String::new() } else { format!("; and {} more", rest.len()) };
    Err(Refusal::Invalid(format!("the level cannot fall to {to}: {}{more}", named.join("; "))).into())
}
