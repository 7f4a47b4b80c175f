//! The rules for rollups.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{DatabaseId, RollupId, Sequence, TableId};

use super::{Draft, Step, within};
use crate::database::kept_from;
use crate::dropped::DroppedTables;
use crate::names::check_length;
use crate::records::{DropRollup, PutRollup, SEAM, VOLUMES};
use crate::rollup::Horizon;
use crate::{
    AUTOGEN, Database, FinalExpiry, MAX_ROLLUPS, ROLLUP_WIDTHS, Refusal, Rollup, RollupChange, RollupTerms,
    RowFilter, Scope, family_of, policy_database,
};

/// What SQL and InfluxQL already mean by a schema or a retention policy.
const RESERVED_NAMES: [&str; 6] = ["iox", "public", "system", "information_schema", AUTOGEN, "default"];

impl Draft<'_> {
    pub(super) fn change_rollups(&mut self, database: DatabaseId, change: &RollupChange) -> Step {
        let database = self.database(database)?;
        match *change {
            RollupChange::Create { ref terms, now } => self.create_rollup(&database, terms, now)?,
            RollupChange::Hide { id, until } => self.edit_rollups(&database, |rollup| {
                rollup.dropped_until = rollup.dropped_until.or((rollup.id == id).then_some(until));
            }),
            RollupChange::Unhide { id, ref name } => self.unhide_rollup(&database, id, name)?,
            RollupChange::Destroy { id, until } => {
                if let Some(doomed) =
                    database.rollup(id).filter(|it| until.is_none() || it.dropped_until == until)
                {
                    self.leave_closed_time_to_others(&database, doomed);
                    self.write(Scope::Database(database.id), &DropRollup { id });
                }
            }
            RollupChange::Close { now } => match self.only_table {
                Some(table) => self.close_table(&database, table, now),
                None => self.close_rollups(&database, |closed| closed.advance(&database, now)),
            },
            RollupChange::Seal { .. } if database.has_reprieved_time() => {}
            RollupChange::Seal { through } => {
                let sequence = self.catalog.sequence;
                self.edit_rollups(&database, |rollup| {
                    if rollup.awaits_seal() && rollup.closed_at <= through && database.is_whole_at(through) {
                        rollup.sealed.raise_to(&rollup.closed);
                        rollup.sealed_at = sequence;
                    }
                })
            }
        }
        Ok(())
    }

    fn create_rollup(&mut self, database: &Database, terms: &RollupTerms, now: i64) -> Step {
        // The manifests that can list its segments came with that row.
        self.catalog.require("a rollup", VOLUMES.level()).map_err(Refusal::Gated)?;
        let mut terms = terms.clone();
        terms.tables.sort_unstable();
        terms.tables.dedup();
        terms.retention.take_if(|period| *period == Duration::MAX);
        // A rollup keeps the IDs of its dropped tables, for their return.
        let is_listed = |table: &TableId| {
            !self.catalog.dropped_tables.contains(*table)
                && self.catalog.hidden(Scope::Table(database.id, *table)).is_none()
        };
        let listed = |terms: &RollupTerms| RollupTerms {
            tables: terms.tables.iter().copied().filter(is_listed).collect(),
            ..terms.clone()
        };
        let is_same = |known: &RollupTerms| {
            *known == terms || terms.tables.iter().any(is_listed) && listed(known) == listed(&terms)
        };
        if database.rollup_named(&terms.name).is_some_and(|same| is_same(&same.terms)) {
            return Ok(());
        }
        self.check_rollup_name(database, &terms.name)?;
        if !ROLLUP_WIDTHS.contains(&terms.every) || terms.every.subsec_nanos() != 0 {
            let rule = "a rollup's width is a whole number of seconds, from one second to 31 days";
            return Err(Refusal::Invalid(rule.into()).into());
        }
        if terms.retention.is_some_and(|period| period < terms.every) {
            return Err(Refusal::Invalid("a rollup must be kept for at least its width".into()).into());
        }
        within(database.rollups().len() + 1, MAX_ROLLUPS, || {
            "rollups in a database, counting dropped ones that can be brought back".into()
        })?;
        terms.tables.iter().try_for_each(|&table| self.existing_table(database.id, table).map(drop))?;

        let (since, from) = (self.catalog.sequence, first_horizon(database, now));
        // Segments name their rollup, so an ID is not used again in a later entry.
        let ids = database.rollups().iter().map(|rollup| rollup.id.next());
        let rollup = Rollup {
            id: ids.fold(RollupId(since.0 * MAX_ROLLUPS as u64), Ord::max),
            since,
            terms,
            dropped_until: None,
            closed: from.clone(),
            closed_at: since,
            newer_tables: self.catalog.next.table,
            sealed: from.clone(),
            sealed_at: Sequence(0),
            from,
            seams: Default::default(),
        };
        self.write(Scope::Database(database.id), &PutRollup { rollup });
        Ok(())
    }

    fn unhide_rollup(&mut self, database: &Database, id: RollupId, name: &str) -> Step {
        let rollup = database.rollup(id).ok_or_else(|| Refusal::NotFound("the dropped rollup".into()))?;
        if rollup.dropped_until.is_some() {
            self.check_rollup_name(database, name)?;
            let terms = RollupTerms { name: name.into(), ..rollup.terms.clone() };
            let rollup = Rollup { terms, dropped_until: None, ..Rollup::clone(rollup) };
            self.write(Scope::Database(database.id), &PutRollup { rollup });
        }
        Ok(())
    }

    fn check_rollup_name(&self, database: &Database, name: &str) -> Result<(), Refusal> {
        check_length("rollup", name)?;
        if RESERVED_NAMES.contains(&name) || !name.chars().all(|it| it.is_alphanumeric() || "_-".contains(it))
        {
            let rule = format!("use letters, digits, '_' and '-', and none of {}", RESERVED_NAMES.join(", "));
            return Err(Refusal::Invalid(format!("invalid rollup name {name:?}: {rule}")));
        }
        let family = family_of(&database.name);
        let is_lent = self.catalog.lenders_of_rollups(family).any(|it| it.id == database.id);
        let policy = self.catalog.database_named(&policy_database(family, name));
        let is_default = self.catalog.default_policy(family) == Some(name);
        if is_default || policy.is_some_and(|policy| is_lent || policy.id == database.id) {
            return Err(Refusal::Exists(format!("the retention policy '{name}'")));
        }
        database.rollup_named(name).map_or(Ok(()), |_| Err(Refusal::Exists(format!("rollup '{name}'"))))
    }

    /// Readies the rollups for a new retention of a table, or with `None` of the database.
    pub(super) fn before_retention_changes(
        &mut self,
        database: DatabaseId,
        table: Option<TableId>,
        wanted: Option<Duration>,
        now: i64,
    ) -> Step {
        let database = self.database(database)?;
        let Some(table) = table else {
            if kept_from(wanted, now) < kept_from(database.retention, now) && database.has_tables() {
                self.close_rollups(&database, |closed| closed.advance(&database, now));
            } else if !database.has_tables() {
                self.edit_rollups(&database, |it| it.set_horizons(|horizon| *horizon = Horizon::OPEN));
            } else if kept_from(wanted, now) > kept_from(database.retention, now) {
                // Any table that there is may lose rows by this.
                let next_table = self.catalog.next.table;
                self.edit_rollups(&database, |rollup| rollup.newer_tables = next_table);
            }
            return Ok(());
        };
        let expired = database.kept_from(table, now);
        let lengthens = kept_from(wanted.or(database.retention), now) < expired;
        if database.may_take_history(table) {
            self.edit_rollups(&database, |rollup| {
                if rollup.covers(table) {
                    rollup.set_horizons(|horizon| horizon.set(table, i64::MIN));
                }
            });
        } else if lengthens {
            self.close_table(&database, table, now);
        }
        Ok(())
    }

    /// Puts a seam in each bucket of which this entry has `erased` a part for good.
    pub(super) fn divide_buckets(&mut self, database: DatabaseId, erased: &[FinalExpiry]) -> Step {
        if self.catalog.level() < SEAM.level() {
            return Ok(());
        }
        for held in self.database(database)?.rollups() {
            let seams = held.divide(database, erased);
            if !seams.is_empty() {
                // No purge from before the seam may seal it.
                let rollup = Rollup { closed_at: self.catalog.sequence, ..Rollup::clone(held) };
                self.write(Scope::Database(database), &PutRollup { rollup });
                self.put_all(&seams)?;
            }
        }
        Ok(())
    }

    fn close_table(&mut self, database: &Database, table: TableId, now: i64) {
        self.close_table_before(database, table, database.kept_from(table, now));
    }

    pub(super) fn close_table_before(&mut self, database: &Database, table: TableId, expired: i64) {
        let sequence = self.catalog.sequence;
        self.edit_rollups(database, |rollup| {
            if rollup.covers(table) && rollup.closed.of(table) < expired {
                rollup.closed.set(table, expired);
                rollup.closed_at = sequence;
            }
        });
    }

    /// Refuses a deletion that a rollup could not follow.
    pub(super) fn check_rollups_follow(database: &Database, table: TableId, rows: &RowFilter) -> Step {
        let cut = |rollup: &&Arc<Rollup>| rollup.closed_bucket_cut_by(table, rows).is_some();
        let Some(rollup) = database.rollups_of(table).find(cut) else { return Ok(()) };
        let dropped =
            rollup.dropped_until.map_or("", |_| ", which was dropped but can still be brought back,");
        Err(Refusal::Invalid(format!(
            "nothing was deleted: the rollup '{}'{dropped} has a bucket of which these rows are only a part, and its raw \
             rows have expired; give a start and a stop that are multiples of {} seconds since 1970",
            rollup.terms.name,
            rollup.terms.every.as_secs(),
        ))
        .into())
    }

    fn close_rollups(&mut self, database: &Database, close: impl Fn(&mut Horizon)) {
        let (sequence, next_table) = (self.catalog.sequence, self.catalog.next.table);
        let dropped = self.catalog.dropped_tables.clone();
        self.edit_rollups(database, |rollup| {
            let before = rollup.closed.clone();
            close(&mut rollup.closed);
            if rollup.closed != before {
                (rollup.closed_at, rollup.newer_tables) = (sequence, next_table);
                rollup.forget_times_of(&dropped);
            }
        });
    }

    /// Writes the rollups that `edit` changes.
    pub(super) fn edit_rollups(&mut self, database: &Database, edit: impl Fn(&mut Rollup)) {
        for held in database.rollups() {
            let mut rollup = Rollup::clone(held);
            edit(&mut rollup);
            if rollup != **held {
                self.write(Scope::Database(database.id), &PutRollup { rollup });
            }
        }
    }
}

impl Rollup {
    pub(super) fn set_horizons(&mut self, set: impl Fn(&mut Horizon)) {
        [&mut self.from, &mut self.closed, &mut self.sealed].into_iter().for_each(set);
    }

    pub(super) fn forget_times_of(&mut self, dropped: &DroppedTables) {
        self.set_horizons(|horizon| horizon.own.retain(|own| !dropped.contains(own.0)));
    }
}

/// The time from which each table's raw rows are whole at `now`.
fn first_horizon(database: &Database, now: i64) -> Horizon {
    let mut from = Horizon { shared: database.open_from(None), own: Vec::new() };
    let named = database.rollups().iter().flat_map(|rollup| {
        rollup.closed.own.iter().map(|own| own.0).chain(rollup.terms.tables.iter().copied())
    });
    named.for_each(|table| from.set(table, database.open_from(Some(table))));
    from.advance(database, now);
    from
}
