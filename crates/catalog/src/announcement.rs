//! Announcing an order, so that it cannot take effect behind the back of whoever came after it.
//!
//! An entry can land at any time after its client has had 504 or has gone, and an erasure counts from its entry. So an
//! order takes two. The first only announces it, and is harmless however late. The second carries it out, and is asked
//! for only once the first is in the log and the client still waits. It ends the announcement, and is refused if that
//! has been ended before, which anybody may do.
//!
//! So whoever comes after the client either finds the announcement or need not fear the order. If the order would
//! reach their work, they wait until the log says which way it went.
//!
//! An announcement is a note. Releases before 0.7.0 pass over it, and behave as they always have.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use windlass_base::{ColumnId, DatabaseId, TableId};

use crate::database::kept_from;
use crate::family::Taken;
use crate::records::{ANNOUNCEMENT, DATABASE_LIMIT, DEFAULT_POLICY, ROLL};
use crate::wire::Wire;
use crate::{
    AUTOGEN, AssetChange, Catalog, Change, ColumnSet, Intent, Quota, Record, Refusal, RollupChange,
    RowFilter, Scope, Shortening, goes_with, wire_enum, wire_struct,
};

/// A longer list is made coarser, since a note takes 64 KiB at most.
const MAX_REACH_BYTES: usize = 48 << 10;

const EVERY_ROW: RowFilter = RowFilter { first: i64::MIN, last: i64::MAX, tags: Vec::new() };

/// Random for each announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AnnouncementId(pub u64);

/// An order that may or may not be carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcement {
    /// For people.
    pub what: String,
    reach: Vec<Reach>,
}

/// What an order would touch.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Reach {
    /// These rows of a scope. Of a column, those with a value in it.
    Rows { scope: Scope, rows: RowFilter },
    /// A database and its policies, also those that are made meanwhile.
    Family { database: DatabaseId },
    /// It settles for good which rows of a scope have expired.
    Expiry { scope: Scope },
    /// The rows with a value in one of these columns.
    Fields { database: DatabaseId, table: TableId, columns: ColumnSet },
    /// It changes where the writes go that name this database and no policy.
    Default { database: DatabaseId },
    /// It sets or lifts a bound on the database's schema.
    Limit { database: DatabaseId, quota: Quota, limit: Option<u64> },
}

/// The rows of one database that announced orders would take.
#[derive(Debug, Default)]
pub struct Threat {
    pub announcements: Vec<AnnouncementId>,
    /// By table, or with `None` in all.
    rows: BTreeMap<Option<TableId>, Vec<RowFilter>>,
    fields: BTreeMap<TableId, BTreeSet<ColumnId>>,
}

impl Threat {
    /// Whether they would take from the row at `time` that has these tags and fields.
    pub fn takes<'a>(
        &self,
        table: TableId,
        time: i64,
        tag: impl Fn(ColumnId) -> Option<&'a str>,
        mut fields: impl Iterator<Item = ColumnId>,
    ) -> bool {
        let mut filters = [None, Some(table)].into_iter().filter_map(|table| self.rows.get(&table)).flatten();
        filters.any(|rows| rows.matches(time, &tag))
            || self.fields.get(&table).is_some_and(|taken| fields.any(|field| taken.contains(&field)))
    }
}

wire_struct!(Announcement { what, reach });
wire_enum!(Reach { 1 => Rows { scope, rows }, 2 => Family { database }, 3 => Expiry { scope }, 4 => Fields { database, table, columns }, 5 => Default { database }, 6 => Limit { database, quota, limit } });

impl AnnouncementId {
    fn record(self, body: Option<&Announcement>) -> Change {
        let (key, tombstone) = (self.0.encode().into(), body.is_none());
        let body = body.map_or_else(Bytes::new, |it| it.encode().into());
        Change::Attach(Record {
            id: ANNOUNCEMENT,
            skip_safe: true,
            tombstone,
            scope: Scope::Cluster,
            key,
            body,
        })
    }

    pub fn begin(self, announcement: &Announcement) -> Change {
        self.record(Some(announcement))
    }

    /// Alone it calls the order off. Its intent is refused with [`Refusal::called_off`] unless the announcement stands.
    pub fn end(self) -> Change {
        self.record(None)
    }
}

impl Refusal {
    pub fn called_off() -> Self {
        Self::NotFound("the announcement of the order".into())
    }

    /// For a table or column that an announced limit would refuse. The writes of every release ask again after this kind.
    pub fn limit_is_announced() -> Self {
        Self::NotFound("room under the limit that is just being set".into())
    }
}

impl Reach {
    fn all_of(scope: Scope) -> Self {
        Self::Rows { scope, rows: EVERY_ROW }
    }

    /// One that reaches at least as far, and is likelier to have the scope of its neighbours.
    fn widened(self, to: fn(Scope) -> Scope) -> Self {
        match self {
            Self::Rows { scope, mut rows } => {
                // A tag's ID holds only in its table.
                rows.tags.retain(|_| to(scope).table().is_some());
                Self::Rows { scope: to(scope), rows }
            }
            Self::Fields { database, table, .. } => Self::all_of(to(Scope::Table(database, table))),
            Self::Expiry { scope } => Self::Expiry { scope: to(scope) },
            Self::Family { .. } | Self::Default { .. } | Self::Limit { .. } => self,
        }
    }

    /// Grows to cover `other` if that has the same scope, and says whether it now does.
    fn absorb(&mut self, other: &Self) -> bool {
        match (&mut *self, other) {
            (Self::Rows { scope, rows }, Self::Rows { scope: same, rows: more }) if scope == same => {
                (rows.first, rows.last) = (rows.first.min(more.first), rows.last.max(more.last));
                rows.tags.retain(|tag| more.tags.contains(tag));
                true
            }
            _ => self == other,
        }
    }
}

impl Change {
    /// Whether an order that is given later can overrule it. Creations have [a guard of their own](crate::freed).
    fn needs_announcing(&self) -> bool {
        let is_exempt = matches!(
            self,
            Self::EnsureDatabase { .. }
                | Self::EnsureTable { .. }
                | Self::CreateToken(_)
                | Self::CreateTokenWithTerms { .. }
                | Self::RevokeToken { .. }
                | Self::Forget { .. }
                | Self::Asset { change: AssetChange::SetTurn { .. }, .. }
                | Self::Record(_)
                | Self::Attach(Record { id: ROLL, .. })
        );
        !is_exempt && !self.is_for_created()
    }
}

impl Intent {
    /// Moves on the times by which its changes settle what has expired.
    pub fn advance_to(&mut self, time: i64) {
        for change in &mut self.changes {
            if let Change::SetRetention { now, .. }
            | Change::Rollup { change: RollupChange::Create { now, .. }, .. } = change
            {
                *now = time.max(*now);
            }
        }
    }
}

impl Catalog {
    /// The announcement of an order that is given at the time `now`, unless it needs none.
    pub fn announcement_of(&self, order: &Intent, what: &str, now: i64) -> Option<Announcement> {
        let mut changes = order.changes.iter().filter(|change| change.needs_announcing()).peekable();
        changes.peek()?;
        let mut reach: Vec<_> = changes.flat_map(|change| self.reach_of(change, now)).collect();
        let steps: [fn(Scope) -> Scope; 3] = [
            |scope| scope.table().map_or(scope, |(database, table)| Scope::Table(database, table)),
            |scope| scope.database().map_or(scope, Scope::Database),
            |_| Scope::Cluster,
        ];
        for step in steps {
            if reach.encode().len() > MAX_REACH_BYTES {
                reach = reach.into_iter().map(|it| it.widened(step)).collect();
                reach.dedup_by(|next, kept| kept.absorb(next));
            }
        }
        Some(Announcement { what: what.into(), reach })
    }

    fn reach_of(&self, change: &Change, now: i64) -> Vec<Reach> {
        let within = |database, table: Option<TableId>| {
            table.map_or(Scope::Database(database), |table| Scope::Table(database, table))
        };
        // What expires while the order is on its way would have done so under a prompt one too.
        let too_old = |database, table: Option<TableId>, retention: Option<_>| {
            let inherited = || self.database(database).filter(|_| table.is_some())?.shown_retention();
            let last = kept_from(retention.or_else(inherited), now).checked_sub(1)?;
            Some(Reach::Rows { scope: within(database, table), rows: RowFilter { last, ..EVERY_ROW } })
        };
        let reach = match *change {
            Change::DeleteRows { database, table, ref rows, .. } => {
                Reach::Rows { scope: Scope::Table(database, table), rows: rows.clone() }
            }
            Change::DropDatabase { database } | Change::DropDatabaseAndGrants { database } => {
                Reach::all_of(Scope::Database(database))
            }
            Change::DropTable { database, table } => Reach::all_of(Scope::Table(database, table)),
            Change::DropField { database, table, column }
            | Change::RenameField { database, table, column, .. } => {
                Reach::all_of(Scope::Column(database, table, column))
            }
            Change::DropFields { database, table, ref columns } => {
                Reach::Fields { database, table, columns: columns.clone() }
            }
            Change::Hide { scope, .. } => Reach::all_of(scope),
            // No row is written to a dropped table, but a line must not be refused by a period that its return would replace.
            // Nor by a limit on columns, if it names a field that returns.
            Change::Unhide { scope: scope @ (Scope::Table(..) | Scope::Column(..)), .. } => {
                Reach::all_of(scope)
            }
            Change::Shorten { database, table, shortening: Shortening { retention, .. } } => {
                return too_old(database, table, retention).into_iter().collect();
            }
            Change::SetRetention { database, table, retention, .. } => {
                let expiry = Reach::Expiry { scope: within(database, table) };
                return too_old(database, table, retention).into_iter().chain([expiry]).collect();
            }
            Change::Rollup { database, change: RollupChange::Create { .. } } => {
                Reach::Expiry { scope: Scope::Database(database) }
            }
            Change::Attach(Record {
                id: DEFAULT_POLICY, scope: Scope::Database(database), ref body, ..
            }) => {
                let present = self.database(database).and_then(|it| it.default_policy()).unwrap_or(AUTOGEN);
                return Vec::from_iter((present.as_bytes() != body).then_some(Reach::Default { database }));
            }
            Change::Attach(
                ref record @ Record { id: DATABASE_LIMIT, scope: Scope::Database(database), .. },
            ) => {
                let reach = |(quota, limit)| Reach::Limit { database, quota, limit };
                return Vec::from_iter(Quota::set_by(record).map(reach));
            }
            Change::Unhide { scope: scope @ Scope::Database(policy), .. } => {
                let dropped = self.database(policy).zip(self.hidden(scope));
                let taken =
                    dropped.into_iter().flat_map(|(policy, hidden)| Taken::with(policy, hidden.until));
                let default = |taken| match taken {
                    Taken::DefaultOf { database } => Some(Reach::Default { database }),
                    Taken::Grant { .. } | Taken::Forfeit { .. } => None,
                };
                return taken.filter_map(default).collect();
            }
            _ => {
                return change
                    .marked_family()
                    .map(|database| Reach::Family { database })
                    .into_iter()
                    .collect();
            }
        };
        vec![reach]
    }

    /// Those that stand. One of a later release that cannot be read reaches everything.
    pub fn announcements(&self) -> impl Iterator<Item = (AnnouncementId, Announcement)> {
        self.attachments.of_type(ANNOUNCEMENT).filter_map(|record| {
            let announcement = Announcement::decode(&record.body).unwrap_or_else(|_| Announcement {
                what: "an order of a later release".into(),
                reach: vec![Reach::all_of(Scope::Cluster), Reach::Expiry { scope: Scope::Cluster }],
            });
            Some((AnnouncementId(u64::decode(&record.key).ok()?), announcement))
        })
    }

    pub fn is_announced(&self, id: AnnouncementId) -> bool {
        self.attachments.get(ANNOUNCEMENT, Scope::Cluster, &id.0.encode()).is_some()
    }

    /// What announced orders would take from a database, if anything.
    pub fn threat_to(&self, database: DatabaseId) -> Option<Threat> {
        let mut threat = Threat::default();
        for (id, reach) in self.announced() {
            match reach {
                Reach::Rows { scope: Scope::Column(of, table, column), .. } if of == database => {
                    threat.fields.entry(table).or_default().insert(column);
                }
                Reach::Fields { database: of, table, columns } if of == database => {
                    threat.fields.entry(table).or_default().extend(columns.ids().into_iter().flatten());
                }
                Reach::Rows { scope, rows } if scope.database().is_none_or(|it| it == database) => {
                    threat.rows.entry(scope.table().map(|(_, table)| table)).or_default().push(rows);
                }
                Reach::Family { database: head } if self.is_of_family(database, head) => {
                    threat.rows.entry(None).or_default().push(EVERY_ROW);
                }
                // A write to `autogen` does not say whether its sender named that.
                Reach::Default { database: of } if of == database => {
                    threat.rows.entry(None).or_default().push(EVERY_ROW);
                }
                _ => continue,
            }
            threat.announcements.push(id);
        }
        threat.announcements.dedup();
        (!threat.announcements.is_empty()).then_some(threat)
    }

    fn is_of_family(&self, database: DatabaseId, head: DatabaseId) -> bool {
        let both = self.database(database).zip(self.database(head));
        both.is_some_and(|(database, head)| goes_with(&database.name, &head.name))
    }

    /// The announced orders that may take a name from a database, or from one of its tables or fields, or bring a table back.
    /// Each comes with the table that it is about, or with `None` if that may be any.
    pub fn announced_drops(&self, of: DatabaseId) -> Vec<(AnnouncementId, Option<TableId>)> {
        let table_of = |reach: Reach| match reach {
            Reach::Rows { scope, rows } => (rows == EVERY_ROW && scope.database().is_none_or(|it| it == of))
                .then(|| scope.table().map(|(_, table)| table)),
            Reach::Fields { database, table, .. } => (database == of).then_some(Some(table)),
            Reach::Family { database } => self.is_of_family(of, database).then_some(None),
            Reach::Expiry { .. } | Reach::Default { .. } | Reach::Limit { .. } => None,
        };
        let mut drops: Vec<_> =
            self.announced().filter_map(|(id, reach)| Some((id, table_of(reach)?))).collect();
        drops.dedup();
        drops
    }

    /// The announced orders that would settle what has expired in a table, or with `None` in any of a database.
    /// They do so by a time that is read after their announcement, so until they end nobody may go by a later one.
    pub fn announced_expiries(&self, database: DatabaseId, table: Option<TableId>) -> Vec<AnnouncementId> {
        let reaches = |scope: Scope| {
            scope.database().is_none_or(|it| it == database)
                && scope.table().zip(table).is_none_or(|((_, own), table)| own == table)
        };
        let fits = |reach: &Reach| matches!(*reach, Reach::Expiry { scope } if reaches(scope));
        self.announced().filter(|(_, reach)| fits(reach)).map(|(id, _)| id).collect()
    }

    /// The announced orders that would change the default policy of a database.
    pub fn announced_defaults(&self, name: &str) -> Vec<AnnouncementId> {
        let reach = self.database_named(name).map(|it| Reach::Default { database: it.id });
        self.announced().filter(|(_, it)| Some(it) == reach.as_ref()).map(|(id, _)| id).collect()
    }

    /// The announced orders that would set or lift a limit of a database, each with that limit.
    pub fn announced_limits(
        &self,
        of: DatabaseId,
    ) -> impl Iterator<Item = (AnnouncementId, Quota, Option<u64>)> {
        self.announced().filter_map(move |(id, reach)| match reach {
            Reach::Limit { database, quota, limit } if database == of => Some((id, quota, limit)),
            _ => None,
        })
    }

    /// The time by which a database's raw rows may be freed, if it is `now`.
    pub fn freeing_time(&self, database: DatabaseId, now: i64) -> i64 {
        if self.announced_expiries(database, None).is_empty() { now } else { i64::MIN }
    }

    fn announced(&self) -> impl Iterator<Item = (AnnouncementId, Reach)> {
        self.announcements().flat_map(|(id, it)| it.reach.into_iter().map(move |reach| (id, reach)))
    }
}
