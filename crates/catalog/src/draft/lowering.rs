//! The rule for lowering the level.

use windlass_base::Level;

use super::{Draft, Step};
use crate::asset::name_defined_by;
use crate::records::{Lower, RecordType, TYPES, UNDOING, Undo};
use crate::{Attachments, LOWEST_LEVEL, Lowering, Refusal, Scope};

/// A refusal names this many things that are in the way.
const MAX_NAMED: usize = 20;

impl Draft<'_> {
    /// It also holds the level, which every member supports and which would rise again at once.
    pub(super) fn lower(&mut self, level: Level) -> Step {
        let (from, invalid) = (self.catalog.level, |why| Err(Refusal::Invalid(why).into()));
        if level >= from {
            return Ok(());
        }
        if level < LOWEST_LEVEL {
            return invalid(format!("the level never falls below {LOWEST_LEVEL}"));
        }
        // The entry's header would then show nothing of the raise, and an older binary would begin to apply it.
        if self.first_level != from {
            return invalid("the level has only just changed; try again".into());
        }
        let given_up = TYPES.iter().filter(|row| level < row.id.level() && row.id.level() <= from);
        let obstacles: Vec<_> = given_up.flat_map(|row| self.obstacles(row)).collect();
        if !obstacles.is_empty() {
            let (named, rest) = obstacles.split_at(obstacles.len().min(MAX_NAMED));
            let more = if rest.is_empty() { String::new() } else { format!("; and {} more", rest.len()) };
            return invalid(format!("the level cannot fall to {level}: {}{more}", named.join("; ")));
        }
        let highest = self.catalog.lowering().map_or(from, |last| last.highest.max(from));
        self.attach(&Lowering { at: self.catalog.sequence, highest }.record().as_raw())?;
        self.set_hold(true)?;
        self.write(Scope::Cluster, &Lower { level });
        Ok(())
    }

    /// What keeps the level from falling below a row, for people.
    fn obstacles(&self, &RecordType { id, feature, .. }: &RecordType) -> Vec<String> {
        match UNDOING.iter().find(|(row, _)| *row == id).map_or(Undo::Never, |&(_, undo)| undo) {
            Undo::Nothing => Vec::new(),
            Undo::Clearing(step) => {
                let databases =
                    self.catalog.databases().map(|it| (format!("'{}'", it.name), &it.attachments));
                let holders =
                    [("the cluster".into(), &self.catalog.attachments)].into_iter().chain(databases);
                let using = holders.filter(|(_, settings)| settings.of_type(id).next().is_some());
                let describe = |(holder, settings): (String, &Attachments)| {
                    let names = settings.of_type(id).filter_map(name_defined_by);
                    let mut each: Vec<_> = names.map(|name| format!("{feature} '{name}'")).collect();
                    each.extend(each.is_empty().then(|| feature.into()));
                    each.into_iter().map(move |what| format!("{holder} has {what}, which {step} clears"))
                };
                using.flat_map(describe).collect()
            }
            Undo::Waiting | Undo::Rewriting | Undo::Never => {
                vec![format!("this release cannot undo {feature}")]
            }
        }
    }
}
