//! What a site has taken away for good: tokens, and data that it has erased.
//!
//! Another site that shares the history before that must follow, though it lacks the entries between. A standby that is behind
//! [hides](Catalog::without) all of it, and [makes it](crate::SinceCut) when it is promoted. A primary is handed it by the site that it has superseded.

mod gather;
mod periods;

use std::time::Duration;

use windlass_base::{ColumnId, DecodeError, RollupId, Sequence, TableId};

pub use self::gather::Withdrawals;
pub use self::periods::Expired;
use crate::records::{DeleteRows, DropDatabase, DropFields, DropRollup, Event};
use crate::{Catalog, Change, ColumnSet, RollupChange, RowFilter, Scope, TokenHash, wire_enum, wire_struct};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// The entry that made it.
    pub sequence: Sequence,
    pub scope: Scope,
    pub what: Withdrawn,
    /// It is a drop or a period that followed a copy of its rows, or a new rollup of them, so it may have been the end of a move.
    pub may_have_moved: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Withdrawn {
    Token(TokenHash),
    /// The database or the table.
    All,
    Fields(ColumnSet),
    Rows(RowFilter),
    Rollup(RollupId),
    /// A record, which takes nothing by itself. [`Catalog::as_taken`] tells what a run of them has.
    Period {
        retention: Option<Duration>,
        now: i64,
    },
    /// This and the following need the level of [`crate::records::REPRIEVE`].
    Expired(Expired),
    /// The database, whose name stays in the tokens and groups.
    AllButGrants,
    /// It follows one of a database, and says that only these of its tables may have moved.
    OnlyMoved(Vec<TableId>),
}

wire_struct!(Withdrawal { sequence, scope, what, may_have_moved });
wire_enum!(Withdrawn {
    1 => Token(hash),
    2 => All,
    3 => Fields(columns),
    4 => Rows(rows),
    5 => Rollup(id),
    6 => Period { retention, now },
    7 => Expired(rows),
    8 => AllButGrants,
    9 => OnlyMoved(tables),
});

impl Withdrawal {
    /// What release 0.9.0 can read of a list. It replays periods, so none of a database may come without those that followed.
    pub fn in_older_form(all: &[Self]) -> Vec<Self> {
        let is_period = |it: &Self| matches!(it.what, Withdrawn::Period { .. });
        let older = |(at, it): (usize, &Self)| match it.what {
            Withdrawn::Expired(_) | Withdrawn::OnlyMoved(_) => None,
            Withdrawn::AllButGrants => Some(Self { what: Withdrawn::All, ..*it }),
            Withdrawn::Period { .. } => {
                let mut later =
                    all[at..].iter().filter(|later| later.scope.database() == it.scope.database());
                Some(Self {
                    may_have_moved: later.any(|it| is_period(it) && it.may_have_moved),
                    ..it.clone()
                })
            }
            _ => Some(it.clone()),
        };
        all.iter().enumerate().filter_map(older).collect()
    }

    /// The tables within its scope that may have moved, by the list that it is from. `None` if all may have.
    pub(crate) fn moved<'a>(&self, all: &'a [Self]) -> Option<&'a [TableId]> {
        let named = |it: &'a Self| match &it.what {
            Withdrawn::OnlyMoved(tables) if (it.sequence, it.scope) == (self.sequence, self.scope) => {
                Some(&tables[..])
            }
            _ => None,
        };
        if self.may_have_moved { all.iter().find_map(named) } else { Some(&[]) }
    }

    pub(crate) fn drops_all(&self) -> bool {
        matches!(self.what, Withdrawn::All | Withdrawn::AllButGrants)
    }

    pub(crate) fn table(&self) -> Option<TableId> {
        self.scope.table().map(|it| it.1)
    }

    /// Whether `catalog` still has what it takes, as far as that tells without a schema.
    fn concerns(&self, catalog: &Catalog) -> bool {
        let database = self.scope.database().and_then(|id| catalog.database(id));
        let database =
            database.filter(|it| self.table().is_none_or(|table| catalog.may_hold_table(it.id, table)));
        match (&self.what, database, self.table()) {
            (Withdrawn::Token(hash), ..) => catalog.token_as_listed(hash).is_some(),
            (Withdrawn::All | Withdrawn::AllButGrants | Withdrawn::Expired(_), Some(_), _)
            | (Withdrawn::Rows(_), Some(_), Some(_)) => true,
            (Withdrawn::Fields(columns), Some(database), Some(table)) => {
                columns.ids().into_iter().flatten().any(|id| !database.rules(table).is_field_dropped(id))
            }
            (&Withdrawn::Rollup(id), Some(database), None) => database.rollup(id).is_some(),
            _ => false,
        }
    }

    /// Whether it leaves nothing for `other` to take.
    pub fn covers(&self, other: &Self) -> bool {
        self.scope == other.scope
            && matches!((&self.what, &other.what), (Withdrawn::Rows(own), Withdrawn::Rows(rows)) if own.covers(rows))
    }

    /// The changes that carry it out in `catalog`. They are meant to be [final](crate::Hint::Final). A period has
    /// [some for each table](Expired::changes).
    pub fn changes(
        &self,
        catalog: &Catalog,
        has_column: impl Fn(ColumnId) -> bool,
        nonce: u64,
    ) -> Vec<Change> {
        let purge = |scope| catalog.hidden(scope).map(|it| Change::Purge { scope, until: it.until });
        let change = match (&self.what, self.scope) {
            _ if !self.concerns(catalog) => None,
            (&Withdrawn::Token(hash), _) => Some(Change::RevokeToken { hash }),
            (Withdrawn::All, Scope::Database(database)) => {
                purge(self.scope).or(Some(Change::DropDatabaseAndGrants { database }))
            }
            (Withdrawn::AllButGrants, Scope::Database(database)) => {
                purge(self.scope).or(Some(Change::DropDatabase { database }))
            }
            (Withdrawn::All, Scope::Table(database, table)) => Some(Change::DropTable { database, table }),
            (Withdrawn::Fields(columns), Scope::Table(database, table)) => {
                let ids = || columns.ids().into_iter().flatten();
                let columns: ColumnSet = ids().filter(|&id| has_column(id)).collect();
                let listed = (!columns.is_empty()).then_some(Change::DropFields { database, table, columns });
                return ids()
                    .filter_map(|id| purge(Scope::Column(database, table, id)))
                    .chain(listed)
                    .collect();
            }
            (Withdrawn::Rows(rows), Scope::Table(database, table)) => (rows
                .tags
                .iter()
                .all(|it| has_column(it.0)))
            .then(|| Change::DeleteRows { database, table, rows: rows.clone(), nonce }),
            (&Withdrawn::Rollup(id), Scope::Database(database)) => {
                Some(Change::Rollup { database, change: RollupChange::Destroy { id, until: None } })
            }
            _ => None,
        };
        Vec::from_iter(change)
    }

    fn hide_in(&self, catalog: &mut Catalog) -> Result<(), DecodeError> {
        let scope = self.scope;
        match (self.what.clone(), scope.table()) {
            (Withdrawn::Token(hash), _) => catalog
                .token_as_listed(&hash)
                .map_or(Ok(()), |token| catalog.apply_record(&token.revocation().as_raw())),
            (Withdrawn::All | Withdrawn::AllButGrants, None) => DropDatabase {}.apply(scope, catalog),
            (Withdrawn::All, Some((database, table))) => catalog.forget_table(database, table),
            (Withdrawn::Fields(columns), _) => DropFields { columns }.apply(scope, catalog),
            (Withdrawn::Rows(rows), _) => DeleteRows { rows, nonce: 0 }.apply(scope, catalog),
            (Withdrawn::Rollup(id), _) => DropRollup { id }.apply(scope, catalog),
            (Withdrawn::Expired(rows), _) => rows.hide_in(scope, catalog),
            (Withdrawn::Period { .. } | Withdrawn::AllButGrants | Withdrawn::OnlyMoved(_), _) => Ok(()),
        }
    }
}

impl Catalog {
    /// Those of `withdrawals` that may take something from it.
    pub fn outstanding<'a>(&self, withdrawals: impl Iterator<Item = &'a Withdrawal>) -> Vec<&'a Withdrawal> {
        withdrawals.filter(|it| it.concerns(self)).collect()
    }

    /// What queries may see of it, after those of `withdrawals` that came later. No entry can be applied to the result.
    pub fn without(&self, withdrawals: &[Withdrawal]) -> Self {
        // As the next entry, so that they reach all that this one has stamped.
        let mut rest = Self { sequence: self.sequence.next(), ..self.clone() };
        let taken = self.as_taken(withdrawals);
        let later = self.outstanding(taken.iter());
        for withdrawal in &later {
            if withdrawal.concerns(&rest) {
                _ = withdrawal.hide_in(&mut rest);
            }
        }
        // A query would otherwise wait for that entry.
        for it in later {
            let Some(before) = it.scope.database().and_then(|id| self.database(id)) else { continue };
            let Ok(database) = rest.database_mut(before.id) else { continue };
            database.invalidated = before.invalidated;
            if let Some(table) = it.table() {
                database.edit_rules(table, |rules| rules.invalidated = before.rules(table).invalidated);
            }
        }
        Self { sequence: self.sequence, topology: self.topology, ..rest }
    }
}
