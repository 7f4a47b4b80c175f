//! On whose behalf a write is made.

use std::sync::atomic::AtomicU64;

use windlass_catalog::Catalog;
use windlass_stream::{Author, Streams};

/// Whether a write's sender may write to the database that a name means in a catalog.
pub type Grant<'a> = &'a (dyn Fn(&Catalog, &str) -> bool + Sync);

#[derive(Clone, Copy)]
pub struct Permit<'a> {
    pub grant: Grant<'a>,
    pub author: &'a Author,
    /// Is given the points that are saved, as far as they are known.
    pub points: Option<&'a AtomicU64>,
}

/// For a write of the cluster's own.
pub const ANYWHERE: Permit<'static> = Permit {
    grant: &|_, _| true,
    author: &Author { token: None, presence: None, is_backlog: false },
    points: None,
};

impl Permit<'_> {
    /// A name can pass to another tenant during a write, so this is asked in every catalog by which the name is resolved.
    /// Nor may a client that has perhaps gone bring back what it has dropped since.
    pub(crate) fn holds(&self, streams: &Streams, catalog: &Catalog, database: &str) -> bool {
        (self.grant)(catalog, database)
            && self
                .author
                .in_doubt_since()
                .is_none_or(|since| streams.is_intact_since(catalog, database, since))
    }
}
