//! The erasures that a promotion makes ahead of its cut.
//!
//! A client may have copied the rows elsewhere first, by writes that this site lacks and that look like any others. So each
//! erasure is made in the form that an operator can take back: no reader sees its rows, and they are still stored.

use std::time::Duration;

use crate::{Catalog, Change, RollupChange, Scope, Withdrawal, Withdrawn};

/// The `until` of such a drop, which is the start of the year 2200. It ends by `rejoin`, or by an operator's order.
pub const UNTIL_TOLD: i64 = 7_258_118_400_000_000_000;

/// What the lost primary has taken away since a cut.
#[derive(Clone, Copy, Default)]
pub struct SinceCut<'a> {
    pub withdrawn: &'a [Withdrawal],
    /// The drops of databases whose segments have gone already, to make room.
    pub given_up: &'a [Withdrawal],
    /// How long a deletion or a shorter period can be taken back. The past cannot be kept for ever.
    pub undo_window: Duration,
}

impl Withdrawal {
    /// Whether a promotion has made it in `catalog`, and it can still be taken back. This does not tell for a deletion.
    pub fn is_reprieved(&self, catalog: &Catalog) -> bool {
        let database = self.scope.database().and_then(|id| catalog.database(id));
        match self.what {
            Withdrawn::Period { retention, .. } => database
                .and_then(|it| it.shortening(self.table()))
                .is_some_and(|it| it.retention == retention),
            Withdrawn::Fields(_) => {
                let mut left = self.scopes().filter(|&it| !catalog.is_destroyed(it)).peekable();
                left.peek().is_some() && left.all(|it| catalog.is_kept_until_told(it))
            }
            _ => !self.ends_of_reprieve(catalog).is_empty(),
        }
    }

    /// The changes that destroy what a promotion has kept of it. The other reprieves end by themselves.
    pub fn ends_of_reprieve(&self, catalog: &Catalog) -> Vec<Change> {
        if let (&Withdrawn::Rollup(id), Scope::Database(database)) = (&self.what, self.scope) {
            let until = catalog.database(database).and_then(|it| it.rollup(id)?.dropped_until);
            let end = Change::Rollup { database, change: RollupChange::Destroy { id, until } };
            return Vec::from_iter((until == Some(UNTIL_TOLD)).then_some(end));
        }
        let kept = self.scopes().filter(|&it| catalog.is_kept_until_told(it));
        kept.map(|scope| Change::Purge { scope, until: UNTIL_TOLD }).collect()
    }

    /// The database, table or fields that it drops.
    fn scopes(&self) -> impl Iterator<Item = Scope> {
        let fields = match (&self.what, self.scope) {
            (Withdrawn::Fields(columns), Scope::Table(database, table)) => {
                columns.ids().ok().map(|ids| ids.map(move |id| Scope::Column(database, table, id)))
            }
            _ => None,
        };
        (self.what == Withdrawn::All).then_some(self.scope).into_iter().chain(fields.into_iter().flatten())
    }
}

impl Catalog {
    fn is_kept_until_told(&self, scope: Scope) -> bool {
        self.hidden(scope).is_some_and(|it| it.until == UNTIL_TOLD)
    }
}
