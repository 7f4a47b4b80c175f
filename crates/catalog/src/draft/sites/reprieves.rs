//! The rules for [what a promotion hides](crate::reprieve), and for the end of that.

use std::collections::BTreeMap;
use std::time::Duration;

use windlass_base::{DatabaseId, TableId};

use crate::database::kept_from;
use crate::draft::expiries::DAWN;
use crate::draft::{Draft, Step, Stop};
use crate::past::{tombstone, undoable_note};
use crate::records::{DeleteRows, REPRIEVE, SetRetention};
use crate::{
    Author, Catalog, Change, Database, Expired, Reprieve, RowDelete, RowFilter, Scope, Shortening, SinceCut,
    UNTIL_TOLD, Withdrawal, Withdrawn,
};

/// What one promotion goes by.
struct Terms {
    /// No earlier than any time by which the old primary has shortened a period.
    now: i64,
    undo_window: Duration,
    /// That of the last deletion. Each has its own, so that an undelete takes back only one.
    nonce: u64,
}

/// What one period has taken, and the tables that are spared since their rows may have moved.
type Taken<'a> = (Scope, &'a Expired, &'a [TableId]);

impl Draft<'_> {
    /// This site lacks the place to which rows may have moved, so it shows those where they were.
    pub(super) fn hide_withdrawn(&mut self, cut: &Catalog, since_cut: SinceCut<'_>, author: Author) -> Step {
        let SinceCut { withdrawn, given_up, undo_window } = since_cut;
        let times = withdrawn
            .iter()
            .filter_map(|it| if let Withdrawn::Period { now, .. } = it.what { Some(now) } else { None });
        let terms =
            &mut Terms { now: times.fold(author.wall_time, Ord::max), undo_window, nonce: author.nonce >> 1 };
        given_up.iter().try_for_each(|it| self.withdraw(it, terms, false))?;
        let (all, theirs) = cut.replay_periods(withdrawn);
        let due =
            self.catalog.outstanding(all.iter()).into_iter().filter_map(|it| Some((it, it.moved(&all)?)));
        let (mut periods, mut others) = (BTreeMap::<_, Vec<Taken<'_>>>::new(), Vec::new());
        for (it, moved) in due {
            match (&it.what, it.scope.database()) {
                (Withdrawn::Expired(rows), Some(id)) => {
                    periods.entry(id).or_default().push((it.scope, rows, moved))
                }
                _ => others.push((it, moved)),
            }
        }
        for (id, taken) in periods {
            self.hide_expired(theirs.database(id).expect("a period has taken from it"), &taken, terms)?;
        }
        for (it, moved) in others {
            // What this cut has dropped already was copied before it, if at all.
            let mut scopes = it.scope.database().map(Scope::Database).into_iter().chain([it.scope]);
            let is_kept = scopes.all(|it| cut.hidden(it).is_none());
            match it.scope {
                _ if moved.is_empty() => self.withdraw(it, terms, is_kept)?,
                Scope::Database(id) if it.drops_all() => {
                    for (_, table) in self.directory(id)?.iter().filter(|it| !moved.contains(&it.1)) {
                        let drop = Withdrawal { scope: Scope::Table(id, table), what: Withdrawn::All, ..*it };
                        self.withdraw(&drop, terms, is_kept)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The old primary has judged it, so no limit holds it up. What that took from namesakes is listed by itself.
    /// If it `is_kept`, it can be taken back where the catalog has a form for that.
    fn withdraw(&mut self, withdrawal: &Withdrawal, terms: &mut Terms, is_kept: bool) -> Step {
        let schema =
            withdrawal.scope.table().map_or(Ok(None), |(database, table)| self.table(database, table))?;
        let has_column = |id| schema.as_ref().is_some_and(|it| it.column_by_id(id).is_some());
        for change in withdrawal.changes(&self.catalog, has_column, 0) {
            if let Some(undoable) = self.catalog.undoable(&change, UNTIL_TOLD).filter(|_| is_kept) {
                undoable.iter().try_for_each(|it| unless_refused(self.make(it)))?;
                continue;
            }
            match change {
                Change::DeleteRows { database, table, rows, .. } => {
                    self.hide_rows((database, table), rows, terms, is_kept)?
                }
                Change::DropFields { database, table, columns } => {
                    let schema = self.existing_table(database, table)?;
                    self.write_drop_of_fields(schema, columns);
                }
                change => unless_refused(self.make(&change))?,
            }
        }
        Ok(())
    }

    fn hide_rows(
        &mut self,
        (database, table): (DatabaseId, TableId),
        rows: RowFilter,
        terms: &mut Terms,
        is_kept: bool,
    ) -> Step {
        if self.table(database, table)?.is_none() {
            return Ok(());
        }
        let lasts = self.catalog.level() >= REPRIEVE.level();
        let is_kept = is_kept
            && (lasts || !terms.undo_window.is_zero())
            && self.catalog.offers_undo()
            && self.check_no_undelete(database, table).is_ok();
        terms.nonce += 1;
        let delete = RowDelete { sequence: self.catalog.sequence, rows: rows.clone(), nonce: terms.nonce };
        unless_refused(self.mark_any_value(&rows))?;
        self.write(Scope::Table(database, table), &DeleteRows { rows, nonce: terms.nonce });
        self.note_delete(database, table, !is_kept)?;
        let until = terms.now.saturating_add(terms.undo_window.as_nanos().try_into().unwrap_or(i64::MAX));
        match (is_kept, lasts) {
            (false, _) => Ok(()),
            (true, true) => self.put_all(&[Reprieve { table, delete, was_open_from: None }.record(database)]),
            (true, false) => self.make(&Change::offer_undo(terms.undo_window, until)),
        }
    }

    /// Where the period still stands in `theirs`, it does here too. Elsewhere only the rows that it took are hidden.
    fn hide_expired(&mut self, theirs: &Database, taken: &[Taken<'_>], terms: &mut Terms) -> Step {
        let (id, now) = (theirs.id, terms.now);
        let found = self.database(id)?;
        let dropped =
            found.hidden().filter(|it| it.0.column().is_none()).filter_map(|it| Some(it.0.table()?.1));
        let tables = Vec::from_iter(self.directory(id)?.iter().map(|it| it.1).chain(dropped));
        let of_all = || taken.iter().filter(|it| it.0.table().is_none());
        let common = kept_from(theirs.retention, now);
        if of_all().next().is_some()
            && of_all().all(|(_, rows, moved)| moved.is_empty() && rows.before <= common)
            && common > kept_from(found.shown_retention(), now)
        {
            let as_it_is =
                SetRetention { retention: Some(found.retention.unwrap_or(Duration::MAX)), now: DAWN };
            for &table in tables.iter().filter(|&&it| theirs.kept_from(it, now) < common) {
                if found.rules(table).retention.is_none() && self.table(id, table)?.is_some() {
                    self.write(Scope::Table(id, table), &as_it_is);
                    let pending = found.shortening(None).filter(|_| found.shortening(Some(table)).is_none());
                    pending.map_or(Ok(()), |it| unless_refused(self.shorten(id, Some(table), it)))?;
                }
            }
            unless_refused(self.shorten(
                id,
                None,
                Shortening { retention: theirs.retention, until: UNTIL_TOLD },
            ))?;
        }
        for table in tables {
            let takes =
                |(scope, rows, moved): &&Taken<'_>| rows.covers(*scope, table) && !moved.contains(&table);
            let Some(rows) = taken.iter().filter(takes).map(|it| it.1).max_by_key(|it| it.before) else {
                continue;
            };
            let found = self.database(id)?;
            if found.hides_for_good(table, rows, now) {
                continue;
            }
            if rows.before.max(found.shown_from(table, now)) <= theirs.kept_from(table, now) {
                let shortening = Shortening { retention: theirs.retention_of(table), until: UNTIL_TOLD };
                unless_refused(self.shorten(id, Some(table), shortening))?;
            } else if found.rollups_of(table).next().is_none() {
                self.hide_rows((id, table), rows.rows(), terms, true)?;
            } else {
                let delete =
                    RowDelete { sequence: self.catalog.sequence, rows: rows.rows(), nonce: terms.nonce };
                let reprieve = Reprieve { table, delete, was_open_from: Some(found.open_from(Some(table))) };
                self.close_table_before(&found, table, rows.before);
                self.put_all(&Vec::from_iter(
                    (self.catalog.level() >= REPRIEVE.level()).then(|| reprieve.record(id)),
                ))?;
            }
        }
        Ok(())
    }

    /// Takes back the closing of a table's time, if the `period` that an operator sets for it reaches into that.
    pub(in crate::draft) fn reopen_reprieved_time(
        &mut self,
        database: DatabaseId,
        table: TableId,
        period: Option<Duration>,
        now: i64,
    ) -> Step {
        let found = self.database(database)?;
        let wanted = kept_from(period.or(found.retention), now);
        let is_reached = |it: &Reprieve| it.table == table && wanted < it.delete.rows.last;
        let Some((it, open)) =
            found.reprieves().filter(is_reached).find_map(|it| Some((it.clone(), it.was_open_from?)))
        else {
            return Ok(());
        };
        let open =
            found.final_expiries().filter(|it| it.covers(table)).map(|it| it.before).fold(open, Ord::max);
        let (open, sequence) = (open.max(wanted), self.catalog.sequence);
        self.edit_rollups(&found, |rollup| {
            let closed = open.max(rollup.sealed.of(table));
            if rollup.covers(table) && closed < rollup.closed.of(table) {
                rollup.closed.set(table, closed);
                rollup.closed_at = sequence;
            }
        });
        self.put_all(&[tombstone(&it.record(database))])
    }

    /// Ends those of a database's whose rows an operator has now erased for good.
    pub(in crate::draft) fn end_spent_reprieves(&mut self, database: DatabaseId) -> Step {
        let found = self.catalog.database(database).filter(|it| it.reprieves().next().is_some()).cloned();
        let Some(found) = found else { return Ok(()) };
        let finals = Vec::from_iter(found.finals().filter(|it| it.delete.sequence == self.catalog.sequence));
        let expiries =
            Vec::from_iter(found.final_expiries().filter(|it| it.sequence == self.catalog.sequence));
        for it in found.reprieves() {
            let Reprieve { table, ref delete, was_open_from } = it;
            let is_deleted = finals.iter().any(|it| it.table == table && it.delete.rows.covers(&delete.rows));
            // An undelete would bring a rollup's figures back, which a period does not take.
            let is_rolled_up = found.rollups_of(table).next().is_some();
            let has_expired = was_open_from.is_some() == is_rolled_up
                && expiries.iter().any(|it| it.covers(table) && delete.rows.last < it.before);
            let is_gone = was_open_from.is_some() && !is_rolled_up;
            if is_deleted && was_open_from.is_none() {
                self.put_all(&[tombstone(&undoable_note(Scope::Table(database, table), delete))])?;
            }
            if is_deleted || has_expired || is_gone || self.catalog.is_table_dropped(database, table) {
                self.put_all(&[tombstone(&it.record(database))])?;
            }
        }
        Ok(())
    }
}

/// Nothing may keep a site from taking over, and `rejoin` brings it up again.
fn unless_refused(step: Step) -> Step {
    match step {
        Err(Stop::Refused(_)) => Ok(()),
        made => made,
    }
}
