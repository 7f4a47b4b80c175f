//! The rules for [cuts and the past](crate::past).

use windlass_base::{DatabaseId, Sequence, TableId};

use super::rules::BACKLOG;
use super::{Draft, Step, within};
use crate::past::{
    HORIZON, LAST_CUT, LAST_ERASURE, LAST_GIVEN_UP, LAST_SHORTENING, SETBACKS, setting, tombstone,
    undoable_note,
};
use crate::records::{CUTS, SETTLEMENT, SetRules, TOLD_AT_END};
use crate::wire::Wire;
use crate::{
    Borrower, Change, Cut, Database, Final, FinalExpiry, Graft, GraftKind, PastChange, Record, Refusal,
    Reprieve, RollupChange, RowDelete, Scope, Settlement,
};

/// Each deletion takes away this many notes of those that can no longer be undone.
const SPENT_NOTES_AT_ONCE: usize = 4;
/// Every checkpoint's root carries a database's final deletions, for as long as the past from before them is kept.
const MAX_FINALS: usize = 100_000;

impl Draft<'_> {
    pub(super) fn change_past(&mut self, change: &PastChange) -> Step {
        match *change {
            PastChange::Cut { after, .. }
                if self.catalog.last_cut().is_some_and(|it| it.sequence > after) =>
            {
                Ok(())
            }
            PastChange::Cut { .. } | PastChange::Restart { .. }
                if self.catalog.is_undoing(CUTS) && self.catalog.horizon().is_none() =>
            {
                Ok(())
            }
            PastChange::Cut { time, .. } => {
                let time = self.date(time)?;
                self.cut(time, self.catalog.horizon().is_none())
            }
            PastChange::Restart { time } => self.cut(time, true),
            PastChange::Horizon { cut, now } => {
                let holds = |it: Graft| {
                    it.below < cut.sequence && now.is_some_and(|now| self.catalog.holds_past_for(&it, now))
                };
                let moves = self.catalog.horizon().is_some_and(|it| it.sequence < cut.sequence)
                    && !self.catalog.grafts().any(|(_, graft)| holds(graft))
                    && (now.is_none() || self.catalog.reprieved_since().is_none_or(|it| cut.sequence <= it));
                if moves { self.set_horizon(Some(cut)) } else { Ok(()) }
            }
            PastChange::Forget { .. } if !self.catalog.is_undoing(CUTS) => Ok(()),
            PastChange::Forget { is_cleared } => self.forget_past(is_cleared),
            PastChange::BeginCopy { source, ref name, nonce, until, ref tables } => {
                self.begin_copy(source, name, nonce, until, tables)
            }
            PastChange::CopyTable { database, table, ref columns, next_column, ref rules } => {
                self.copy_table(database, table, columns, next_column, rules)
            }
            PastChange::CopyDatabase { database, ref copy } => self.copy_database(database, copy),
            PastChange::Graft { database, ref graft } => self.graft(database, graft),
            PastChange::EndGrafts { database, through } => self.end_grafts(database, through),
            PastChange::NoUndoSince { entry } => self.check_no_undo_since(entry),
            PastChange::Settle { database, ref settlement } => self.settle(database, settlement),
            PastChange::ForgoRows => {
                match self.catalog.last_cut().filter(|_| self.catalog.may_forgo_rows()) {
                    // A writer's clock is not known to be right, and no restore asks for this cut by its date.
                    Some(last) => self.cut(last.time.saturating_add(1), true),
                    None => Err(Refusal::Invalid("the rows may still be read".into()).into()),
                }
            }
        }
    }

    pub(super) fn put_all(&mut self, records: &[Record]) -> Step {
        records.iter().try_for_each(|record| self.attach(&record.as_raw()))
    }

    /// The date of a cut that was asked for at the time `asked`. A search needs dates that rise, or to know where they do not.
    fn date(&mut self, asked: i64) -> Step<i64> {
        let time = self
            .wall
            .filter(|wall| wall.abs_diff(asked) <= Cut::SKEW as u64 / 2)
            .map_or(asked, |wall| wall.min(asked));
        let last = self.catalog.last_cut().map_or(i64::MIN, |it| it.time);
        if time >= last.saturating_sub(Cut::SKEW) {
            return Ok(time.max(last.saturating_add(1)));
        }
        let mut setbacks = self.catalog.setbacks();
        setbacks.push(Cut { sequence: self.catalog.sequence, time });
        let newest = setbacks.split_off(setbacks.len().saturating_sub(Cut::MAX_SETBACKS));
        self.put_all(&[setting(CUTS, Scope::Cluster, SETBACKS, Some(newest.encode()))]).map(|()| time)
    }

    fn check_no_undo_since(&mut self, entry: Sequence) -> Step {
        for database in Vec::from_iter(self.catalog.databases().filter(|it| it.invalidated > entry).cloned())
        {
            for (table, _) in database.tables_with_rules().filter(|it| it.1.invalidated > entry) {
                if let Some(schema) = self.table(database.id, table)?
                    && schema.undoable_deletes().any(|it| it.sequence > entry)
                {
                    let why = format!("a delete from {}.{} can still be undone", database.name, schema.name);
                    return Err(Refusal::Invalid(why).into());
                }
            }
        }
        Ok(())
    }

    fn cut(&mut self, time: i64, is_horizon: bool) -> Step {
        let cut = Cut { sequence: self.catalog.sequence, time };
        self.put_all(&[setting(CUTS, Scope::Cluster, LAST_CUT, Some(cut.encode()))])?;
        if is_horizon { self.set_horizon(Some(cut)) } else { Ok(()) }
    }

    /// Begins the past anew at a site that takes over. That has copied what the undeletes need, so they go on.
    pub(super) fn restart_past_elsewhere(&mut self, time: i64) -> Step {
        self.cut(time, false)?;
        self.set_horizon(self.catalog.last_cut())
    }

    /// A restore that loses its past is called off, and leaves nothing. An undelete would be left half done, so it goes on.
    fn set_horizon(&mut self, horizon: Option<Cut>) -> Step {
        let is_spared = |graft: &Graft| horizon.is_some() && graft.kind != GraftKind::Restore;
        self.put_all(&[setting(CUTS, Scope::Cluster, HORIZON, horizon.as_ref().map(Wire::encode))])?;
        let mut records =
            Vec::from_iter(self.catalog.spent_last_writes().chain(self.catalog.spent_late_cuts()));
        for database in self.catalog.databases() {
            let given_up = Vec::from_iter(
                database.grafts().filter(|graft| !self.catalog.keeps(graft.below) && !is_spared(graft)),
            );
            records.extend(given_up.iter().map(|graft| tombstone(&graft.record(database.id))));
            let ids = given_up.first().map(|_| Vec::from_iter(given_up.iter().map(|it| it.id)).encode());
            records
                .extend(ids.map(|ids| setting(CUTS, Scope::Database(database.id), LAST_GIVEN_UP, Some(ids))));
            let lost = database
                .reprieves()
                .filter(|it| it.was_open_from.is_none() && !self.catalog.keeps(it.delete.sequence));
            records.extend(lost.map(|it| tombstone(&it.record(database.id))));
        }
        self.put_all(&records)
    }

    fn forget_past(&mut self, is_cleared: bool) -> Step {
        if self.catalog.horizon().is_some() {
            let unfinished = self.catalog.databases().filter(|it| !it.is_whole_at(self.catalog.sequence));
            Vec::from_iter(unfinished.map(|it| it.id))
                .into_iter()
                .try_for_each(|id| self.drop_database(id, true))?;
            return self.set_horizon(None);
        }
        let holders =
            [&self.catalog.attachments].into_iter().chain(self.catalog.databases().map(|it| &it.attachments));
        let records = holders.filter(|_| is_cleared).flat_map(|it| it.of_type(CUTS));
        self.put_all(&Vec::from_iter(records.map(tombstone)))
    }

    /// A deletion that could be undone would not know of the rows that are still on their way back.
    pub(super) fn check_no_undelete(&self, database: DatabaseId, table: TableId) -> Step {
        match self.database(database)?.undeleting(table) {
            Some(_) => {
                Err(Refusal::Limit(format!("a deletion from this table is being taken back, {BACKLOG}"))
                    .into())
            }
            None => Ok(()),
        }
    }

    pub(super) fn check_room_for_final(&self, database: &Database) -> Step {
        let count =
            if database.attachments.iter().len() < MAX_FINALS { 0 } else { database.final_records().count() };
        Ok(within(count + 1, MAX_FINALS, || {
            format!("final deletions in database '{}' within one undo window", database.name)
        })?)
    }

    /// Records how a deletion that has just been written bears on the past.
    pub(super) fn note_delete(&mut self, database: DatabaseId, table: TableId, is_final: bool) -> Step {
        let Some(delete) = self.database(database)?.rules(table).deletes.last().cloned() else {
            return Ok(());
        };
        if self.catalog.horizon().is_none() {
            return Ok(());
        } else if is_final || !self.catalog.offers_undo() {
            self.put_all(&[Final { table, delete }.record(database)])?;
            return self.note_erasure(database, &[LAST_ERASURE]);
        }
        let (schema, scope) = (self.existing_table(database, table)?, Scope::Table(database, table));
        let spent = schema.undoable_deletes().take_while(|it| !self.catalog.keeps(it.sequence));
        let mut notes: Vec<_> =
            spent.take(SPENT_NOTES_AT_ONCE).map(|it| tombstone(&undoable_note(scope, &it))).collect();
        notes.push(undoable_note(scope, &delete));
        // While it is held, each record would copy it.
        drop(schema);
        self.put_all(&notes)
    }

    /// Makes a change, and notes if it destroys something before its time. The past is then scrubbed of that.
    pub(super) fn noting_erasure(&mut self, change: &Change, make: impl FnOnce(&mut Self) -> Step) -> Step {
        let (database, keys): (_, &[_]) = match *change {
            Change::DropTable { database, .. }
            | Change::DropField { database, .. }
            | Change::DropFields { database, .. }
            | Change::Rollup { database, change: RollupChange::Destroy { until: None, .. } } => {
                (Some(database), &[LAST_ERASURE])
            }
            Change::Purge { scope, until } if self.catalog.last_cut().is_some_and(|it| it.time < until) => {
                (scope.database(), &[LAST_ERASURE])
            }
            Change::SetRetention { database, table, retention, .. } if table < Some(self.first_table) => {
                let found = self.catalog.database(database).filter(|it| it.has_tables());
                (
                    found.filter(|it| it.would_shorten(table, retention)).map(|it| it.id),
                    &[LAST_ERASURE, LAST_SHORTENING],
                )
            }
            _ => (None, &[]),
        };
        let Some(database) = database.filter(|_| self.catalog.horizon().is_some()) else { return make(self) };
        if let Change::SetRetention { table, now, .. } = *change {
            let old = self.database(database)?;
            make(self)?;
            let erased = FinalExpiry::between(
                [&old, &*self.database(database)?],
                table,
                (self.catalog.sequence, self.catalog.next.table),
                now,
            );
            self.put_all(&Vec::from_iter(erased.iter().map(|it| it.record(database))))?;
            let awaits_rollups =
                !erased.is_empty() && !old.rollups().is_empty() && self.catalog.level() >= SETTLEMENT.level();
            self.put_all(old.hold(self.catalog.sequence).filter(|_| awaits_rollups).as_slice())?;
            self.divide_buckets(database, &erased)?;
            erased.first().map_or(Ok(()), |it| self.veil_namesakes(database, table, it.before))?;
        } else {
            make(self)?;
        }
        self.note_erasure(database, keys)
    }

    pub(super) fn note_erasure(&mut self, database: DatabaseId, keys: &[&[u8]]) -> Step {
        let (scope, body) = (Scope::Database(database), self.catalog.sequence.encode());
        let found = self.catalog.database(database).filter(|_| self.catalog.horizon().is_some());
        let is_news =
            |key| found.is_some_and(|it| it.attachments.get(CUTS, scope, key).is_none_or(|it| *it != body));
        let notes =
            keys.iter().filter(|key| is_news(key)).map(|key| setting(CUTS, scope, key, Some(body.clone())));
        self.put_all(&Vec::from_iter(notes))?;
        self.end_spent_reprieves(database)
    }

    fn graft(&mut self, database: DatabaseId, graft: &Graft) -> Step {
        let found = self.database(database)?;
        if found.grafts().any(|it| it.id == graft.id) {
            return Ok(());
        }
        self.database(graft.source)?;
        if !self.catalog.keeps(graft.below) {
            return Err(Refusal::Invalid("the past no longer reaches back so far".into()).into());
        }
        match &graft.kind {
            GraftKind::Restore => self.check_unfinished(database)?,
            GraftKind::Undelete { table, deletes } => {
                self.take_notes(database, *table, deletes)?;
                self.put_all(&[Record {
                    skip_safe: true,
                    ..setting(TOLD_AT_END, Scope::Database(database), &[], None)
                }])?;
            }
        }
        // It may be larger than a value: the limits on deletions bound it.
        let start = self.records.len();
        Graft { since: self.catalog.sequence, ..graft.clone() }.record(database).put(&mut self.records);
        self.apply_from(start);
        Ok(())
    }

    fn settle(&mut self, database: DatabaseId, settlement: &Settlement) -> Step {
        let found = self.database(database)?;
        if self.catalog.is_past_being_read(database) {
            return Err(Refusal::Invalid("a restore or an undelete is reading that past".into()).into());
        } else if found.due_settlement(self.catalog.sequence).is_some() {
            // It is as large as the rollups, and so may be larger than a value.
            let start = self.records.len();
            settlement.record(database).put(&mut self.records);
            self.apply_from(start);
        }
        Ok(())
    }

    fn take_notes(&mut self, database: DatabaseId, table: TableId, deletes: &[RowDelete]) -> Step {
        self.check_no_undelete(database, table)?;
        if self
            .existing_table(database, table)?
            .undoable_deletes()
            .last()
            .is_none_or(|last| !deletes.contains(&last))
        {
            return Err(
                Refusal::Invalid("the table's last deletion has just changed; look again".into()).into()
            );
        }
        let notes = deletes.iter().map(|delete| undoable_note(Scope::Table(database, table), delete));
        self.put_all(&Vec::from_iter(notes.map(|note| tombstone(&note))))
    }

    fn end_grafts(&mut self, database: DatabaseId, through: Sequence) -> Step {
        let found = self.database(database)?;
        let (ended, mut tables) =
            (Vec::from_iter(found.grafts().filter(|it| it.since <= through)), Vec::new());
        for graft in &ended {
            if let GraftKind::Undelete { table, .. } = graft.kind {
                tables.extend(self.table(database, table)?.map(|it| it.id));
            }
        }
        // Followers then read the manifest again.
        for table in tables {
            self.write(Scope::Table(database, table), &SetRules::Table(found.rules(table).clone()));
        }
        self.put_all(&Vec::from_iter(ended.iter().map(|graft| tombstone(&graft.record(database)))))?;
        let is_back = |it: &Reprieve| {
            let took = |graft: &Graft| matches!(&graft.kind, GraftKind::Undelete { deletes, .. } if deletes.contains(&it.delete));
            it.was_open_from.is_none() && ended.iter().any(took)
        };
        self.put_all(&Vec::from_iter(
            found.reprieves().filter(is_back).map(|it| tombstone(&it.record(database))),
        ))?;
        let is_restored = ended.iter().any(|graft| graft.kind == GraftKind::Restore);
        let Some(borrower) = found.borrower().filter(|_| is_restored) else { return Ok(()) };
        self.put_all(&[Borrower { whole_since: Some(self.catalog.sequence), ..borrower }.record(database)])?;
        // If another has taken its name meanwhile, it stays dropped, and can be brought back under a new one.
        let scope = Scope::Database(database);
        let name = self.catalog.hidden(scope).map(|hidden| hidden.name.clone());
        name.filter(|name| self.check_free_name(name, false).is_ok())
            .map_or(Ok(()), |name| self.unhide(scope, &name))
    }
}
