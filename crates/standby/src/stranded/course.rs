//! What one site's log has done since the fork.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::records::{CREATE_DATABASE, DEED, DROP_DATABASE};
use windlass_catalog::wire::{Reader, Wire};
use windlass_catalog::{
    Catalog, Deed, Entry, Happened, Happening, Promotion, Records, Scope, Sought, Withdrawals, family_of,
};
use windlass_log::Log;

use super::statements::Step;
use super::withdrawn::REPEAT_ERASURE;
use crate::Result;

const ENTRY_BYTES_AT_ONCE: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Course {
    pub created: BTreeSet<DatabaseId>,
    pub restored: BTreeSet<DatabaseId>,
    /// What an undrop or an undelete has brought back, of what was gone at the fork.
    pub brought_back: BTreeSet<Scope>,
    /// What has been dropped since then.
    dropped: BTreeSet<Scope>,
    /// Oldest first.
    pub deeds: Vec<Deed>,
    pub steps: Vec<Step>,
    pub withdrawals: Withdrawals,
    /// The entries that repeat the other site's erasures, as the promotion's may. Its stranded rows came after those, or are not handed over.
    pub repeats: BTreeSet<Sequence>,
    /// The last name of each database that an entry has named.
    names: BTreeMap<DatabaseId, Arc<str>>,
    /// A final drop has no name. For an older database, this is the list of names in its deed.
    destroyed: Vec<String>,
}

impl Course {
    pub async fn read(log: &Log, fork: &Promotion, catalog: &Catalog) -> Result<Self> {
        Self::default().read_on(log, fork, catalog).await
    }

    /// The same, for which the end of an undo window that had begun in `at_fork` is no withdrawal.
    pub async fn read_after(
        at_fork: &Catalog,
        log: &Log,
        fork: &Promotion,
        catalog: &Catalog,
    ) -> Result<Self> {
        Self { withdrawals: Withdrawals::after(at_fork), ..Self::default() }.read_on(log, fork, catalog).await
    }

    async fn read_on(self, log: &Log, fork: &Promotion, catalog: &Catalog) -> Result<Self> {
        let (mut course, mut next) = (self, fork.after.next());
        course.repeats.insert(next);
        while next <= catalog.sequence() {
            let entries = log.entries(next..=catalog.sequence(), ENTRY_BYTES_AT_ONCE).await?;
            next = Sequence(next.0 + entries.len() as u64);
            for entry in &entries {
                course.follow(entry)?;
                course.withdrawals.take(entry)?;
            }
        }
        Ok(course)
    }

    fn follow(&mut self, entry: &Entry) -> Result<()> {
        let (mut destroys_unnamed, earlier_deeds) = (false, self.deeds.len());
        for record in Records::new(&entry.records).flatten() {
            match (record.id, record.scope) {
                (DEED, _) if !record.tombstone => self.deeds.push(Deed::decode(record.body)?),
                (CREATE_DATABASE, Scope::Database(id)) => {
                    self.created.insert(id);
                    self.names.insert(id, Wire::take(&mut Reader::new(record.body))?);
                }
                (DROP_DATABASE, Scope::Database(id)) => destroys_unnamed |= !self.names.contains_key(&id),
                _ => self.steps.extend(Sought::read(&record).map(Step::Sought)),
            }
        }
        if self.deeds[earlier_deeds..].iter().any(|it| it.action == REPEAT_ERASURE) {
            self.repeats.insert(entry.sequence);
        }
        if destroys_unnamed && !self.repeats.contains(&entry.sequence) {
            self.destroyed.extend(self.deeds[earlier_deeds..].iter().map(|it| it.database.clone()));
        }
        for happened in Happened::in_entry(entry)? {
            self.note_return(&happened);
            match (happened.scope, &happened.what) {
                (_, Happening::Dropped { .. }) if self.repeats.contains(&entry.sequence) => {}
                (Scope::Database(id), Happening::Dropped { name, .. } | Happening::Undropped { name }) => {
                    self.names.insert(id, name.clone());
                    self.steps.push(Step::Happened(happened));
                }
                (Scope::Database(id), Happening::Restoring(_)) => _ = self.restored.insert(id),
                (_, Happening::TableCreated | Happening::ColumnsAdded(_) | Happening::Deleted(_)) => {}
                (Scope::Table(..), _) => self.steps.push(Step::Happened(happened)),
                _ => {}
            }
        }
        Ok(())
    }

    fn note_return(&mut self, Happened { scope, what, .. }: &Happened) {
        let is_back = match what {
            Happening::Dropped { .. } => {
                self.dropped.insert(*scope);
                false
            }
            Happening::Undropped { .. } => {
                let is_new = |id| self.created.contains(&id);
                !self.dropped.contains(scope) && !scope.database().is_some_and(is_new)
            }
            Happening::Undeleting { deletes, .. } => {
                deletes.iter().any(|it| Some(&it.sequence) < self.repeats.first())
            }
            _ => false,
        };
        self.brought_back.extend(is_back.then_some(*scope));
    }

    /// The entries that began the undeletes which have failed. Beside release 0.8.0, the feed tells of them there all the same.
    pub fn failed_undeletes(&self) -> BTreeSet<(Scope, Sequence)> {
        let (mut begun, mut failed) = (BTreeMap::new(), BTreeSet::new());
        for step in &self.steps {
            let Step::Happened(Happened { sequence, scope, what }) = step else { continue };
            match what {
                Happening::Undeleting { .. } => _ = begun.insert(*scope, *sequence),
                Happening::UndeleteFailed => failed.extend(begun.remove_entry(scope)),
                _ => {}
            }
        }
        failed
    }

    /// Whether a drop that stands in `catalog` would have taken a database of this name.
    pub fn has_dropped(&self, database: &str, catalog: &Catalog) -> bool {
        let is_gone = |id| catalog.database(id).is_none_or(|it| it.is_hidden());
        [database, family_of(database)].into_iter().any(|name| {
            let may_list = |list: &String| {
                is_cut_list_of(family_of(name), list)
                    || format!(", {list}, ").contains(&format!(", {name}, "))
            };
            self.names.iter().any(|(&id, last)| **last == *name && is_gone(id))
                || self.destroyed.iter().any(may_list)
                || self.steps.iter().any(|it| matches!(it, Step::Sought(Sought::Database(it)) if it == name))
        })
    }
}

/// A deed's long list of names is cut short. Those of one drop are all of one family.
fn is_cut_list_of(family: &str, list: &str) -> bool {
    list.strip_suffix('…').is_some_and(|start| {
        family.starts_with(start)
            || start.strip_prefix(family).is_some_and(|rest| rest.starts_with(['/', ',']))
    })
}
