//! Queries at a standby site, which has no owners. Each reads one cut, and any of the site's nodes can scan any shard of it.

use std::sync::Arc;

use bytes::Bytes;
use windlass_catalog::{Catalog, Member, Shard};
use windlass_scan::Scan;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Reader;
use crate::cursor::Setback;
use crate::message::Answerer;
use crate::offer::{Offer, Opened, for_good};

/// A cut that a standby holds. It keeps the cut's objects for as long as this lives.
pub trait Moment: Send + Sync {
    fn catalog(&self) -> &Arc<Catalog>;

    /// What a node needs in order to scan a shard as of this cut. It is sent as [`crate::message::Open::pushed`].
    fn locate(&self, shard: &Shard) -> Bytes;

    /// The site's running nodes, this one among them. They are no members of the catalog.
    fn nodes(&self) -> &[Arc<Member>];

    fn seating(&self) -> Seating;
}

/// What a standby knows of its nodes' coming and going, in place of the catalog's roster.
#[derive(Clone, Copy)]
pub struct Seating {
    /// It rises whenever one goes other than in the planned way.
    pub losses: u64,
    /// Whether the others count this one.
    pub is_seated: bool,
}

/// Gives the newest cut that this node knows.
pub type Moments = Arc<dyn Fn() -> Arc<dyn Moment> + Send + Sync>;

impl Reader {
    /// Makes it a standby's.
    #[must_use]
    pub fn as_of(self, moments: Moments) -> Self {
        Self { moments: Some(moments), ..self }
    }

    /// At a standby, a reader whose queries all see the newest cut that this node knows now.
    pub(crate) fn fixed(&self) -> Self {
        match self.moment() {
            Some(moment) => self.clone().as_of(Arc::new(move || moment.clone())),
            None => self.clone(),
        }
    }

    pub(crate) fn moment(&self) -> Option<Arc<dyn Moment>> {
        self.moments.as_ref().map(|newest| newest())
    }

    /// `None` at a primary.
    pub fn seating(&self) -> Option<Seating> {
        self.moment().map(|it| it.seating())
    }

    /// The nodes of this site.
    pub fn nodes(&self) -> Vec<Arc<Member>> {
        self.moment()
            .map_or_else(|| self.log.current().members().cloned().collect(), |it| it.nodes().to_vec())
    }
}

impl Offer<'_> {
    /// All nodes ask the same one for a shard, so only that holds its unflushed rows. Failing that, the asker does.
    pub(crate) async fn make_as_of(&self, moment: &dyn Moment, scan: &Scan) -> Result<Opened, Setback> {
        let (nodes, me) = (moment.nodes(), self.reader.log.incarnation());
        let first = nodes.iter().min_by_key(|it| xxh3_64_with_seed(it.name.as_bytes(), self.shard.id.into()));
        let send = |to| self.send(to, scan, Some(for_good(Answerer::Follower)), moment.locate(self.shard));
        if let Some(other) = first.filter(|it| it.incarnation != me)
            && let Ok(opened) = send(other).await
        {
            return Ok(vec![opened]);
        }
        Ok(vec![send(nodes.iter().find(|it| it.incarnation == me).expect("this node is running")).await?])
    }
}
