//! Moving a cursor on: over the rows that are stamped below the next entry, or else over that entry.
//!
//! A step may be dropped wherever it waits. It changes the page and the places together, and only after its last wait.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use windlass_base::{ColumnKind, HashMap, Sequence, TableId};
use windlass_batch::{Row, SeriesKey, Value};
use windlass_catalog::{Catalog, Database, Happened, Happening, Scope, TableSchema};
use windlass_cuts::Erased;
use windlass_scan::{Column, Datum, Frame};
use windlass_stream::message::Until;

use crate::arrears::{Arrears, Mark};
use crate::history::Ahead;
use crate::leg::Leg;
use crate::names::{self, Names, Table};
use crate::page::Draft;
use crate::source::{Piece, check_level};
use crate::{Consumer, Cursor, Error, Node, Request, event};

/// About how many plain bytes and rows one step looks at, before other tasks have their turn.
const STEP_BYTES: usize = 1 << 20;
const STEP_ROWS: u32 = 4096;
/// A condition gets a value for each of its names in each row, even where that has none. A step makes about this many.
const STEP_VALUES: u32 = 128 << 10;
/// Another node may still take a deletion back for this long after its window has ended here.
const CLOCKS_DIFFER: Duration = Duration::from_secs(5);

/// One request on its way through the changes.
pub(crate) struct Walk<'a, C> {
    pub node: &'a Arc<Node>,
    pub request: Request<'a>,
    pub consumer: &'a C,
    /// Its places are out of date. Those of `legs` count.
    pub cursor: Cursor,
    pub arrears: Arrears,
    pub legs: Vec<Leg>,
    pub names: Names,
    pub page: Draft,
    /// A moment after the request's read of the catalog's tail.
    pub asked: Instant,
    /// Why a stream could not be read in the last step.
    pub setback: Option<Error>,
    /// The cursor before the last entry that was passed, if that only began undeletes which are told of at their end. The
    /// consumer stays before it, since release 0.8.0 may get the next request and tells of them there.
    pub held_back: Option<Cursor>,
}

pub(crate) enum Stop<E> {
    Feed(Error),
    Consumer(E),
}

impl<E> From<Error> for Stop<E> {
    fn from(error: Error) -> Self {
        Self::Feed(error)
    }
}

/// The present, and all that leads from the cursor to it.
struct Outlook {
    catalog: Arc<Catalog>,
    database: Arc<Database>,
    /// The time by which rows have expired for good.
    now: i64,
    ahead: Ahead,
    /// For each table, the places in `ahead` of what has given or taken a name.
    renamings: HashMap<TableId, Vec<usize>>,
    /// The tables that may be the one that is followed.
    bearers: Option<Vec<TableId>>,
    due: Option<Due>,
}

/// What a cursor has gone back for.
struct Due {
    undrop: Sequence,
    /// The place in `ahead` after that.
    after: usize,
    /// The tables that it brought back, each with the time before which its rows were veiled.
    tables: Vec<(TableId, i64)>,
}

/// Some rows of a piece of the leg with this number.
struct Share {
    leg: usize,
    piece: Arc<Piece>,
    rows: std::ops::Range<u32>,
}

impl Outlook {
    fn may_follow(&self, table: TableId) -> bool {
        self.bearers.as_ref().is_none_or(|bearers| bearers.contains(&table))
    }

    /// What has given or taken a table's names, from a place in `ahead` on.
    fn renamings_of(&self, table: TableId, first: usize) -> Vec<Arc<Happened>> {
        let places = self.renamings.get(&table).map_or(&[][..], Vec::as_slice);
        places[places.partition_point(|&at| at < first)..]
            .iter()
            .map(|&at| self.ahead.happened[at].clone())
            .collect()
    }

    /// Whether a table was dropped at a place in `ahead`.
    fn was_dropped(&self, table: TableId, at: usize) -> bool {
        let scope = Scope::Table(self.database.id, table);
        let next = self.renamings_of(table, at).into_iter().find(|it| it.scope == scope);
        let is_dropped = self.catalog.hidden(scope).is_some() || self.catalog.is_destroyed(scope);
        next.map_or(is_dropped, |it| matches!(it.what, Happening::Undropped { .. }))
    }

    /// The tables that an entry brought back, each with the time before which its rows were veiled, if that is on record.
    fn undropped(&self, entry: Sequence) -> impl Iterator<Item = (TableId, Option<i64>)> {
        let own = self.ahead.happened.iter().take_while(move |it| it.sequence <= entry);
        own.filter(move |it| it.sequence == entry).filter_map(undropped_table).map(move |table| {
            let veils = self.database.veils().filter(|it| it.sequence < entry && it.covers(table));
            (table, veils.map(|it| it.before).max())
        })
    }

    /// Whether a table is listed, and was so at the cursor.
    fn has_returned(&self, table: TableId) -> bool {
        !self.catalog.is_table_dropped(self.database.id, table) && !self.may_return_after(table, 0)
    }

    /// Whether a table can be brought back, or has been from a place in `ahead` on.
    fn may_return_after(&self, table: TableId, first: usize) -> bool {
        self.catalog.hidden(Scope::Table(self.database.id, table)).is_some()
            || self.renamings_of(table, first).iter().any(|it| undropped_table(it).is_some())
    }

    /// Whether any of a mark's tables may yet be brought back, or has been since the cursor.
    fn may_return(&self, mark: &Mark) -> bool {
        let dropped = self.database.hidden().filter(|it| it.0.column().is_none());
        let dropped = dropped.filter_map(|it| Some(it.0.table()?.1));
        dropped.chain(self.ahead.happened.iter().filter_map(undropped_table)).any(|it| mark.may_have(it))
    }

    /// Whether schemas that were loaded meanwhile may have other names than those to which `ahead` leads.
    fn is_outdated(&self, node: &Node) -> bool {
        node.log.current().invalidated_since(self.database.id, self.catalog.sequence())
    }

    /// Whether a promotion may have hidden rows with this stamp, which the lost primary had erased for good.
    fn may_be_reprieved(&self, stamp: Sequence) -> bool {
        let hides = |entry| {
            let mut made = self.ahead.happened.iter().filter(|it| it.sequence == entry);
            self.database.shortenings().next().is_some()
                || made.any(|it| {
                    matches!(it.what, Happening::Dropped { is_final: false, .. } | Happening::Deleted(_))
                })
        };
        self.catalog.promotions().any(|it| it.from.is_none() && stamp <= it.after && hides(it.after.next()))
    }

    /// What is gone for good of the rows that are stamped `oldest` or later.
    fn erased(&self, node: &Node, oldest: Sequence) -> Erased {
        let kept = self.catalog.horizon().map_or(Sequence(u64::MAX), |it| it.sequence);
        // The consumer has been told of the deletions before the undrop.
        let kept = self.due.as_ref().map_or(kept, |due| kept.max(due.undrop));
        let lapsed = node.clock.undoing_ended_before(&self.catalog, node.undo_window, CLOCKS_DIFFER);
        let deletes = node.history.lapsed_deletes(&self.ahead.happened, kept, lapsed);
        Erased::new(&self.catalog, self.database.id, oldest).and(deletes.into_iter())
    }
}

impl<C: Consumer> Walk<'_, C> {
    /// Returns whether another step may come further at once.
    pub async fn step(&mut self) -> Result<bool, Stop<C::Error>> {
        let outlook = self.look().await?;
        let (node, database, asked) = (self.node, self.cursor.database, self.asked);
        let fills = self.legs.iter_mut().map(|leg| async move {
            let from = leg.place.slot;
            leg.fill(node, database, asked).await.map(|()| leg.tap.is_none() && leg.place.slot > from)
        });
        let mut goes_on = false;
        self.setback = None;
        for filled in join_all(fills.collect::<Vec<_>>()).await {
            match filled {
                Err(error @ Error::Unavailable(_)) => self.setback = Some(error),
                // The database may have been dropped meanwhile.
                Err(_) if outlook.is_outdated(node) => goes_on = true,
                filled => goes_on |= filled?,
            }
        }
        let next = outlook.ahead.happened.first().map(|it| it.sequence);
        if next.is_none() {
            (self.cursor.sequence, self.cursor.hash) =
                (outlook.catalog.sequence(), outlook.catalog.hash() as u32);
        }
        let shares = self.shares(&outlook.database, next.unwrap_or(outlook.catalog.sequence().next())).await;
        if !shares.is_empty() {
            self.pass_rows(&outlook, &shares).await?;
            goes_on |= self.legs.iter().any(|leg| leg.tap.is_none() || !leg.ahead.pieces.is_empty());
        }
        if let Some(next) = next.filter(|_| self.page.has_room()) {
            let short: Vec<_> = self.legs.iter().filter(|leg| leg.horizon() < next).collect();
            if short.is_empty() {
                Box::pin(self.pass_entry(&outlook, next)).await?;
                return Ok(true);
            }
            let waiting = short.into_iter().filter(|leg| leg.ahead.pieces.is_empty());
            waiting.flat_map(|leg| &leg.tap).for_each(|tap| tap.urge(Until::Settled));
        }
        Ok(goes_on
            || next.is_none()
                && self.legs.iter().any(|leg| !leg.ahead.pieces.is_empty())
                && self.setback.is_none())
    }

    async fn look(&mut self) -> Result<Outlook, Stop<C::Error>> {
        let (Node { log, history, clock, .. }, cursor) = (&**self.node, &mut self.cursor);
        if let Some(halt) = log.halt() {
            return Err(Error::Unavailable(halt.to_string()).into());
        }
        let (now, catalog) = (clock.for_destroying(), log.current());
        self.consumer.admit(&catalog).map_err(Stop::Consumer)?;
        check_level(&catalog)?;
        let salvaged =
            catalog.database(cursor.database).filter(|it| it.is_hidden() && self.consumer.is_salvaging());
        let database =
            salvaged.map_or_else(|| database_of(cursor, self.request.database, &catalog), Ok)?.clone();
        let ahead = history.between(database.id, cursor.sequence, catalog.sequence()).await?;
        if ahead.hashes[0] != cursor.hash {
            return Err(Error::forked().into());
        }
        let bearers = match self.request.table {
            Some(name) => Some(names::bearers(log, database.id, name, &ahead.happened).await?),
            None => None,
        };
        cursor.knows_of_drop = false;
        self.names.renew((cursor.since, database.invalidated));
        let now = catalog.freeing_time(database.id, now);
        let renamings = names::renamings(&ahead.happened);
        let mut outlook = Outlook { catalog, database, now, renamings, ahead, bearers, due: None };
        if self.arrears.mark.iter().flat_map(|it| it.tables).any(|it| outlook.has_returned(it)) {
            return Err(Error::Gone(
                "release 0.8.0 has taken the cursor past rows that an undrop brought back".into(),
            )
            .into());
        }
        self.arrears.mark.take_if(|mark| !outlook.may_return(mark));
        self.arrears.due_at.take_if(|undrop| *undrop <= cursor.sequence);
        if let Some(undrop) = self.arrears.due_at {
            let tables = Vec::from_iter(outlook.undropped(undrop).filter_map(|it| Some((it.0, it.1?))));
            if tables.is_empty() {
                return Err(Error::too_old().into());
            }
            let after = outlook.ahead.happened.partition_point(|it| it.sequence <= undrop);
            outlook.due = Some(Due { undrop, after, tables });
        }
        Ok(outlook)
    }

    /// The next rows that are stamped below `end`, by their stamps.
    async fn shares(&self, database: &Database, end: Sequence) -> Vec<Share> {
        // A stream that has more to read keeps the others from running ahead of it.
        let behind = self.legs.iter().filter(|leg| leg.ahead.current_at.is_none());
        let end = behind.map(|leg| Sequence(leg.ahead.horizon.0.saturating_add(1))).fold(end, Ord::min);
        let (mut shares, mut taken) = (Vec::new(), vec![0; self.legs.len()]);
        let names = self.consumer.condition().map_or(1, |it| it.1.len().max(1)) as u32;
        let (mut bytes, mut room) = (0, (STEP_VALUES / names).clamp(1, STEP_ROWS));
        while bytes < STEP_BYTES && room > 0 {
            let next = |leg: usize| {
                Some((leg, self.legs[leg].ahead.pieces.get(taken[leg]).filter(|it| it.stamp < end)?))
            };
            let Some((leg, piece)) = (0..self.legs.len()).filter_map(next).min_by_key(|it| it.1.stamp) else {
                break;
            };
            piece.unpack(&self.node.env).await;
            let (place, count) = (self.legs[leg].place, piece.plain().len());
            let first = match place.rows {
                _ if piece.stamp < self.cursor.since => count,
                (passed @ 1.., order) if place.slot == piece.slot && order == seal_of(database, piece) => {
                    passed.min(count)
                }
                _ => 0,
            };
            let rows = first..count.min(first + room);
            (bytes, room) = (bytes + piece.plain_bytes, room - rows.len() as u32);
            taken[leg] += 1;
            shares.push(Share { leg, piece: piece.clone(), rows });
        }
        shares
    }

    async fn pass_rows(&mut self, outlook: &Outlook, shares: &[Share]) -> Result<(), Stop<C::Error>> {
        self.learn_names(outlook, shares).await?;
        let oldest = shares.iter().map(|it| it.piece.stamp).min().unwrap_or_default();
        if shares
            .iter()
            .filter(|it| !it.rows.is_empty())
            .map(|it| it.piece.stamp)
            .min()
            .is_some_and(|it| outlook.may_be_reprieved(it))
        {
            return Err(
                Error::Gone("a promotion has hidden rows that the cursor has yet to pass".into()).into()
            );
        }
        let (erased, mut found) = (outlook.erased(self.node, oldest), Vec::new());
        let mut withheld = Vec::new();
        for (at, Share { piece, rows, .. }) in shares.iter().enumerate() {
            let plain = piece.plain();
            for (id, run) in plain.runs.iter().filter(|it| outlook.may_follow(it.0)) {
                let numbers = run.start.max(rows.start)..run.end.min(rows.end);
                let Some(table) = self.names.get(*id).filter(|_| !numbers.is_empty()) else { continue };
                // Not even the condition sees what is gone, since its errors quote values.
                let gone =
                    match self.consumer.is_salvaging() && outlook.database.rollups_of(*id).next().is_some() {
                        true => erased.for_rollups(*id, piece.stamp),
                        false => erased.for_readers(*id, piece.stamp, outlook.now),
                    };
                let is_left = |&Found { row, .. }: &Found<'_>| {
                    !gone.takes(row)
                        && row.fields().any(|(field, _)| table.schema.column_by_id(field).is_some())
                };
                let veiled = erased.veiled_before(*id, piece.stamp);
                let owed = outlook.due.as_ref().map(|due| {
                    let is_veiled = || outlook.database.veils().any(|it| it.covers(*id));
                    withheld.extend((outlook.may_return_after(*id, due.after) && is_veiled()).then_some(*id));
                    due.tables.iter().find(|it| it.0 == *id).map_or(i64::MIN, |it| it.1)
                });
                for it in
                    numbers.map(|number| Found { at, number, row: plain.row(number), table }).filter(is_left)
                {
                    match it.row.time() {
                        time if time < veiled => withheld.push(*id),
                        time if owed.is_none_or(|before| time < before) => found.push(it),
                        _ => {}
                    }
                }
            }
        }
        if outlook.is_outdated(self.node) {
            return Ok(());
        } else if self.consumer.condition().is_some() && !found.is_empty() {
            sift(self.consumer, &mut found).await.map_err(Stop::Consumer)?;
        }
        let here =
            || Cursor { places: self.legs.iter().map(|leg| leg.place).collect(), ..self.cursor.clone() };
        withheld.into_iter().for_each(|table| self.arrears.withhold(table, here));
        let mut found = found.into_iter().peekable();
        for (at, Share { leg, piece, rows }) in shares.iter().enumerate() {
            let (leg, plain) = (&mut self.legs[*leg], piece.plain());
            while let Some(Found { number, row, table, .. }) = found.next_if(|it| it.at == at) {
                if !self.page.push_row(row, &table.schema) {
                    leg.place.rows = (number, seal_of(&outlook.database, piece));
                    return Ok(());
                }
            }
            if rows.end == plain.len() {
                leg.pass()
            } else {
                leg.place.rows = (rows.end, seal_of(&outlook.database, piece))
            }
        }
        Ok(())
    }

    async fn learn_names(&mut self, outlook: &Outlook, shares: &[Share]) -> Result<(), Error> {
        let (Outlook { catalog, database, .. }, log) = (outlook, &self.node.log);
        let read = self.consumer.condition().map_or(&[][..], |it| it.1);
        for share in shares {
            for &(id, _) in &share.piece.plain().runs {
                if outlook.may_follow(id) && !self.names.knows(id) {
                    let is_asked =
                        |it: &Arc<TableSchema>| self.request.table.is_none_or(|name| *name == *it.name);
                    let mut later = outlook.renamings_of(id, 0);
                    let mut schema =
                        names::table_before(log, catalog, (database.id, id), &later).await?.filter(is_asked);
                    // Arrears have the name with which their table came back, unless only its former one is followed.
                    if let Some(due) = &outlook.due {
                        later.retain(|it| it.scope.column().is_some() || due.undrop < it.sequence);
                        let back = names::table_before(log, catalog, (database.id, id), &later).await?;
                        schema = back.filter(is_asked).or(schema);
                    }
                    self.names.add(id, schema, read);
                }
            }
        }
        Ok(())
    }

    /// Every row that is stamped below the entry has been passed.
    async fn pass_entry(&mut self, outlook: &Outlook, entry: Sequence) -> Result<(), Error> {
        let all = &outlook.ahead.happened;
        let (own, mut events) = (&all[..all.partition_point(|it| it.sequence == entry)], Vec::new());
        let untold = if outlook.due.is_some() { &[] } else { own };
        for (at, happened) in untold.iter().enumerate() {
            tokio::task::consume_budget().await;
            // An undelete is told of when its rows are back, so that a query which follows the event has them.
            let happened = &match happened.what {
                Happening::Undeleting { is_told_at_end: true, .. } => continue,
                Happening::Grafted(graft) => {
                    match self.node.history.beginning(outlook.database.id, graft, entry).await? {
                        begun if matches!(begun.what, Happening::Undeleting { is_told_at_end: true, .. }) => {
                            begun
                        }
                        _ => continue,
                    }
                }
                _ => happened.clone(),
            };
            let has_failed =
                |it: &Arc<Happened>| it.scope == happened.scope && it.what == Happening::UndeleteFailed;
            if matches!(happened.what, Happening::Undeleting { .. }) && own.iter().any(has_failed) {
                continue;
            }
            let is_undrop =
                matches!(happened.what, Happening::Undropped { .. }) && happened.scope.column().is_none();
            let veils = if is_undrop { outlook.database.veils().collect() } else { Vec::new() };
            let veiled_before =
                |id| veils.iter().filter(|it| it.sequence < entry && it.covers(id)).map(|it| it.before).max();
            let mut tell =
                |told: Vec<_>| events.extend(told.into_iter().map(|event| (happened.scope, event)));
            match happened.scope.table() {
                None => {
                    tell(event::describe(happened, None, None));
                    if !veils.is_empty() {
                        let tables = self.node.log.tables(outlook.database.id).await?;
                        for id in Vec::from_iter(tables.iter().map(|it| it.1)) {
                            let Some(before) = veiled_before(id).filter(|_| outlook.may_follow(id)) else {
                                continue;
                            };
                            let (table, later) =
                                ((outlook.database.id, id), outlook.renamings_of(id, at + 1));
                            let schema =
                                names::table_before(&self.node.log, &outlook.catalog, table, &later).await?;
                            let asked =
                                schema.filter(|it| self.request.table.is_none_or(|name| *name == *it.name));
                            events.extend(
                                asked.map(|it| {
                                    (Scope::Table(table.0, id), event::unveiling(&it.name, before))
                                }),
                            );
                        }
                    }
                }
                // What is final is repeated in the dropped tables of its name.
                Some((_, table))
                    if matches!(happened.what, Happening::Deleted(_) | Happening::FieldsDropped { .. })
                        && outlook.was_dropped(table, at) => {}
                Some(table) if outlook.may_follow(table.1) => {
                    let [since, later] = [at, at + 1].map(|first| outlook.renamings_of(table.1, first));
                    let schema = names::table_before(&self.node.log, &outlook.catalog, table, &later).await?;
                    let dropped = names::dropped_tables(&since).next().map(|it| it.1);
                    let name = dropped.or(schema.as_ref().map(|it| &it.name)).map(|it| &**it);
                    if self.request.table.is_none() || self.request.table == name {
                        tell(event::describe(happened, name, schema.as_deref()));
                        let veiled = name.zip(veiled_before(table.1));
                        tell(Vec::from_iter(veiled.map(|(name, before)| event::unveiling(name, before))));
                    }
                }
                Some(_) => {}
            }
        }
        if outlook.is_outdated(self.node) {
            return Ok(());
        }
        let mark = self.mark_due_at(outlook, entry)?;
        if !self.page.push_events(entry, &events) {
            return Ok(());
        }
        if let Some(Cursor { sequence, hash, since, places, .. }) = mark {
            (self.cursor.sequence, self.cursor.hash, self.cursor.since) = (sequence, hash, since);
            self.legs = places.into_iter().map(Leg::new).collect();
            (self.names, self.held_back) = Default::default();
            self.arrears = Arrears { mark: None, due_at: Some(entry) };
            return Ok(());
        }
        for happened in own {
            if let Happening::Carried(streams) = &happened.what {
                let mut old = std::mem::take(&mut self.legs);
                self.legs.extend(streams.iter().map(|&start| {
                    let kept = old.iter().position(|leg| leg.place.stream == start.stream);
                    kept.map_or_else(|| Leg::new(start.into()), |at| old.swap_remove(at))
                }));
            }
        }
        let is_untold =
            own.iter().all(|it| matches!(it.what, Happening::Undeleting { is_told_at_end: true, .. }));
        self.held_back = is_untold.then(|| self.held_back.take().unwrap_or_else(|| self.cursor.clone()));
        (self.cursor.sequence, self.cursor.hash, self.cursor.since) = (entry, outlook.ahead.hashes[1], entry);
        Ok(())
    }

    /// Where the cursor must go back to, if an entry brings back rows that were withheld from it.
    fn mark_due_at(&self, outlook: &Outlook, entry: Sequence) -> Result<Option<Cursor>, Error> {
        let mark =
            self.arrears.mark.as_ref().filter(|it| outlook.due.is_none() && it.cursor.sequence < entry);
        let Some(mark) = mark else { return Ok(None) };
        let mut is_due = false;
        for (table, veil) in outlook.undropped(entry) {
            if mark.tables.contains(&table) && !outlook.database.veils().any(|it| it.covers(table)) {
                return Err(Error::too_old());
            }
            is_due |= veil.is_some() && mark.may_have(table);
        }
        Ok(is_due.then(|| mark.cursor.clone()))
    }
}

fn undropped_table(happened: &Arc<Happened>) -> Option<TableId> {
    match (happened.scope, &happened.what) {
        (Scope::Table(_, table), Happening::Undropped { .. }) => Some(table),
        _ => None,
    }
}

/// What a cursor within a piece keeps of it, to know it again. Where no scrub can have changed its order, that is the count of
/// its rows, by which release 0.8.0 goes on too.
fn seal_of(database: &Database, piece: &Piece) -> u32 {
    let may_be_scrubbed = database.erased_below() > Some(piece.stamp)
        || database.invalidated > piece.stamp && database.borrower().is_some();
    if may_be_scrubbed { piece.plain().order() } else { piece.plain().len() }
}

/// A name can pass to another database, and the cursor does not go with it.
fn database_of<'c>(cursor: &Cursor, name: &str, catalog: &'c Catalog) -> Result<&'c Arc<Database>, Error> {
    let is_listed = catalog.database(cursor.database).is_some_and(|it| !it.is_hidden());
    match catalog.database_meant(name) {
        Some(named) if named.id == cursor.database => Ok(named),
        _ if is_listed => Err(Error::Invalid(format!("the cursor is of another database than {name}"))),
        Some(_) => Err(Error::Gone(format!("the cursor's database was dropped, and {name} is another"))),
        None => Err(Error::NoDatabase(name.into())),
    }
}

/// A row of a table that is followed, with the number of its share and its own.
struct Found<'a> {
    at: usize,
    number: u32,
    row: Row<'a>,
    table: &'a Table,
}

/// Keeps the rows that pass the condition. All tables that have the same kinds for its names are tested together.
async fn sift<C: Consumer>(consumer: &C, found: &mut Vec<Found<'_>>) -> Result<(), C::Error> {
    let (mut frames, mut groups) = (Vec::<(&[_], Frame)>::new(), Vec::with_capacity(found.len()));
    for rows in found.chunk_by(|a, b| std::ptr::eq(a.table, b.table)) {
        let Table { kinds, tested, .. } = rows[0].table;
        let group = frames.iter().position(|it| it.0 == kinds).unwrap_or_else(|| {
            frames.push((kinds, Frame::new(tested.iter().map(|it| it.kind))));
            frames.len() - 1
        });
        let frame = &mut frames[group].1;
        frame.time.extend(rows.iter().map(|it| it.row.time()));
        for (vector, &column) in frame.vectors.iter_mut().zip(tested) {
            rows.iter().for_each(|it| vector.push(datum(it.row, column)));
        }
        groups.extend(std::iter::repeat_n(group, rows.len()));
    }
    let mut verdicts = Vec::new();
    for (kinds, frame) in frames {
        verdicts.push(consumer.sift(kinds, frame).await?.into_iter());
    }
    let mut groups = groups.into_iter();
    found.retain(|_| groups.next().and_then(|group| verdicts[group].next()).expect("each row has a verdict"));
    Ok(())
}

fn datum(row: Row<'_>, column: Column) -> Datum<'_> {
    if column.kind == ColumnKind::Tag {
        return SeriesKey::tag(row.key(), column.id).map_or(Datum::Null, Datum::Text);
    }
    match row.get(column.id) {
        None => Datum::Null,
        Some(Value::String(text)) => Datum::Text(text),
        Some(Value::Integer(integer)) => Datum::Word(integer as u64),
        Some(Value::Unsigned(unsigned)) => Datum::Word(unsigned),
        Some(Value::Boolean(boolean)) => Datum::Word(boolean.into()),
        Some(float) => float.as_f64().map_or(Datum::Null, |float| Datum::Word(float.to_bits())),
    }
}
