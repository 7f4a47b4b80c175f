//! One query's view of the catalog, and the fanning out of its scans.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{MaybeDone, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use windlass_base::{DatabaseId, Env, HashMap, Sequence, ShardId, TableId};
use windlass_catalog::records::FOLLOWERS;
use windlass_catalog::{Catalog, Directory, Member, Shard, TableSchema};
use windlass_log::{Log, Underway};
use windlass_peer::Network;
use windlass_scan::{Frame, Scan};

use crate::choice::Chooser;
use crate::cursor::{Setback, wrong_reply};
use crate::failover::{Failover, Lines};
use crate::message::{Answerer, QueryId};
use crate::offer::{Offer, Opened, for_good};
use crate::{Error, Handover};

/// The frames of one scan, from all shards in no order. An error voids those before it. Dropping this
/// cancels the scan.
pub type Frames = BoxStream<'static, Result<Frame, Error>>;

/// Begins queries. Clones are cheap.
#[derive(Clone)]
pub struct Reader {
    pub(crate) env: Env,
    pub(crate) network: Arc<dyn Network>,
    pub(crate) log: Log,
    pub(crate) pusher: Option<Arc<Pusher>>,
    pub(crate) chooser: Arc<Chooser>,
    pub(crate) lines: Arc<Lines>,
    pub(crate) handover: Option<Handover>,
    pub(crate) moments: Option<crate::Moments>,
    /// Of one that runs a part of another node's query: the shards that were burdened for that node.
    pub(crate) followed: Option<Arc<[ShardId]>>,
}

/// Gives [`Open::pushed`] for a shard as a catalog has it, and an owner that will know a sequence.
pub type Pusher = dyn Fn(&Catalog, &Shard, Sequence) -> Option<Bytes> + Send + Sync;

/// What one query reads from. Clones share it.
#[derive(Clone)]
pub struct Query(Arc<State>);

struct State {
    id: QueryId,
    reader: Reader,
    catalog: Arc<Catalog>,
    /// Its scans keep the forms that `catalog` allows, whoever owns their shards by then.
    underway: Underway,
    /// Each schema that the planner was given, and a sequence at which it was current.
    tables: Mutex<HashMap<TableId, (Arc<TableSchema>, Sequence)>>,
    /// It listed a database's tables or failed to find one, so any new table may change its answer.
    relied_on_absence: AtomicBool,
    /// It has had to plan again, so there may be a storm, and from now on every snapshot is kept.
    overtaken: AtomicBool,
    /// The shards whose owners have said that followers would pay.
    burdened: Mutex<Vec<ShardId>>,
    /// It runs on many nodes already, so each reads those shards from its own copy and hands no scan on.
    is_spread: AtomicBool,
}

impl Reader {
    pub fn new(env: &Env, network: Arc<dyn Network>, log: Log) -> Self {
        Self {
            env: env.clone(),
            network,
            log,
            pusher: None,
            chooser: Arc::default(),
            lines: Arc::default(),
            handover: None,
            moments: None,
            followed: None,
        }
    }

    #[must_use]
    pub fn pushing(self, pusher: Arc<Pusher>) -> Self {
        Self { pusher: Some(pusher), ..self }
    }

    /// `handover` is that of this node's own shards.
    #[must_use]
    pub fn taking_from(self, handover: Handover) -> Self {
        Self { handover: Some(handover), ..self }
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// Begins a query that sees every write acknowledged before this call.
    pub async fn begin(&self) -> Result<Query, Error> {
        let fresh = windlass_base::obeys("A query begins with a read of the tail");
        Ok(self.query(self.log.underway(), if fresh { self.log.fresh().await? } else { self.log.current() }))
    }

    /// Like [`Self::begin`] followed by `attempt`, in the time of the slower of the two.
    ///
    /// `attempt` runs on this node's catalog while the tail is being read. Its result, error or not, stands
    /// if the tail shows that nothing it looked at had changed: the same tenures then held every
    /// acknowledged write, and were asked after this call began. Otherwise it runs again, on the tail. So
    /// it must have no effects, and must hand nothing out except by returning it.
    pub async fn read<T, F>(&self, attempt: impl Fn(Query) -> F) -> Result<T, Error>
    where
        F: Future<Output = T>,
    {
        if self.moments.is_some() {
            return Ok(attempt(self.begin().await?).await);
        }
        let early = self.query(self.log.underway(), self.log.current());
        let mut result = pin!(MaybeDone::Future(attempt(early.clone())));
        let mut tail = pin!(self.log.fresh());
        let tail = tokio::select! {
            biased;
            tail = &mut tail => tail?,
            () = &mut result => tail.await?,
        };
        if tail.topology_sequence() == early.catalog().topology_sequence() {
            result.as_mut().await;
            if early.saw_all_of(&tail).await? {
                return Ok(result.take_output().expect("the attempt has ended"));
            }
        }
        result.set(MaybeDone::Gone);
        Ok(attempt(self.query(early.0.underway.clone(), tail)).await)
    }

    fn query(&self, underway: Underway, catalog: Arc<Catalog>) -> Query {
        let reader = self.fixed();
        let catalog = reader.moment().map_or(catalog, |moment| moment.catalog().clone());
        Query(Arc::new(State {
            id: QueryId(self.env.random()),
            burdened: Mutex::new(self.followed.as_deref().unwrap_or_default().to_vec()),
            is_spread: self.followed.is_some().into(),
            reader,
            catalog,
            underway,
            tables: Mutex::default(),
            relied_on_absence: false.into(),
            overtaken: false.into(),
        }))
    }
}

impl Query {
    pub fn reader(&self) -> &Reader {
        &self.0.reader
    }

    /// The catalog as of the query's start.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.0.catalog
    }

    pub(crate) fn spread(&self) {
        self.0.is_spread.store(true, Relaxed);
    }

    pub(crate) fn burdened(&self) -> Vec<ShardId> {
        self.0.burdened.lock().clone()
    }

    /// The names of a database's tables, at least as new as [`Self::catalog`].
    pub async fn tables(&self, database: DatabaseId) -> Result<Directory, Error> {
        self.0.relied_on_absence.store(true, Relaxed);
        Ok(self.0.reader.log.tables(database).await?)
    }

    /// A table's schema, at least as new as [`Self::catalog`]. It changes only with [`Error::Replan`].
    pub async fn table(&self, database: DatabaseId, name: &str) -> Result<Option<Arc<TableSchema>>, Error> {
        let log = &self.0.reader.log;
        let as_of = log.current().sequence();
        let Some(schema) = log.table(database, name).await? else {
            self.0.relied_on_absence.store(true, Relaxed);
            return Ok(None);
        };
        Ok(Some(self.0.tables.lock().entry(schema.id).or_insert((schema, as_of)).0.clone()))
    }

    /// Returns once every shard of the table has pinned a snapshot and sent its first frame. Only this
    /// call fails with [`Error::Replan`], never the stream. A series lies within one shard.
    pub async fn scan(&self, database: DatabaseId, scan: Scan) -> Result<Frames, Error> {
        let planned = self.0.tables.lock().get(&scan.table).cloned();
        let planned_at = planned.as_ref().map_or(self.0.catalog.sequence(), |&(_, as_of)| as_of);
        let keep_above = if self.0.overtaken.load(Relaxed) { Sequence(0) } else { planned_at };
        let mut catalog = self.0.catalog.clone();
        let opened = loop {
            let shards = crate::shards_for(catalog.database(database).ok_or(Error::Dropped)?, &scan);
            match self.open_all(&catalog, shards, &scan, keep_above).await? {
                Some(opened) => break opened,
                None => catalog = self.0.reader.log.current(),
            }
        };
        let stamp = opened.iter().map(|(_, page)| page.stamp).fold(planned_at, Ord::max);
        if windlass_base::obeys("A query catches up with its data's stamp") && stamp > planned_at {
            self.0.reader.log.catch_up(stamp).await?;
            if let Some((schema, _)) = planned {
                self.confirm(&schema).await?;
            }
        }
        let streams = opened.into_iter().map(|(cursor, first)| cursor.frames(first));
        Ok(<[_; 1]>::try_from(Vec::from_iter(streams))
            .map_or_else(|all| stream::select_all(all).boxed(), |[only]| only))
    }

    /// Whether the tables that this query looked up were as new as in `tail`.
    async fn saw_all_of(&self, tail: &Catalog) -> Result<bool, Error> {
        if tail.sequence() <= self.0.catalog.sequence() {
            return Ok(true);
        }
        let tables: Vec<_> = self.0.tables.lock().values().cloned().collect();
        for (schema, _) in tables.iter().filter(|&&(_, as_of)| as_of < tail.sequence()) {
            match self.confirm(schema).await {
                Err(Error::Replan | Error::Dropped) => return Ok(false),
                confirmed => confirmed?,
            }
        }
        // After a `Replan` that the attempt did not act on, the views above are newer than its result.
        Ok(!self.0.relied_on_absence.load(Relaxed) && !self.0.overtaken.load(Relaxed))
    }

    /// Checks that the schema that was planned with is still the current one.
    async fn confirm(&self, planned: &TableSchema) -> Result<(), Error> {
        let log = &self.0.reader.log;
        let as_of = log.current().sequence();
        let current = log.table_by_id(planned.database, planned.id).await?.ok_or(Error::Dropped)?;
        let unchanged = current.version == planned.version || *current == *planned;
        let mut tables = self.0.tables.lock();
        let view = tables.entry(planned.id).or_insert((current.clone(), as_of));
        if view.1 <= as_of {
            *view = (current, as_of);
        }
        self.0.overtaken.fetch_or(!unchanged, Relaxed);
        if unchanged { Ok(()) } else { Err(Error::Replan) }
    }

    /// `None` if one of the shards has been merged, or cut in another order. Its heir would send again what its neighbour has sent.
    async fn open_all(
        &self,
        catalog: &Arc<Catalog>,
        shards: Vec<Arc<Shard>>,
        scan: &Scan,
        keep_above: Sequence,
    ) -> Result<Option<Opened>, Error> {
        if let [only] = &shards[..] {
            return self.open(catalog.clone(), only.clone(), scan, keep_above).await;
        }
        let opens = shards.into_iter().map(|shard| self.open(catalog.clone(), shard, scan, keep_above));
        let opened: Option<Vec<_>> = try_join_all(opens).await?.into_iter().collect();
        Ok(opened.map(|opened| opened.into_iter().flatten().collect()))
    }

    /// What an owner must know. A schema may be newer than the query's catalog, and an owner that had not heard of
    /// a field's drop would send the rows that had no other, empty.
    fn sequence_for(&self, shard: &Shard, table: TableId) -> Result<Sequence, Setback> {
        let (began, latest) = (self.0.catalog.sequence(), self.0.reader.log.current());
        let invalidated = latest.database(shard.database).map_or(began, |it| it.rules(table).invalidated);
        if invalidated <= began {
            return Ok(began);
        }
        // The owner takes it that the tenure lasted until the sequence it is given.
        let lasts =
            latest.shard(shard.id).is_some_and(|now| (now.owner, now.epoch) == (shard.owner, shard.epoch));
        lasts.then_some(invalidated).ok_or_else(|| Setback::Passing("it has moved".into()))
    }

    async fn try_open(
        &self,
        catalog: &Catalog,
        shard: &Shard,
        scan: &Scan,
        keep_above: Sequence,
    ) -> Result<Opened, Setback> {
        let (State { id: query, reader, overtaken, .. }, moment) = (&*self.0, self.0.reader.moment());
        let sequence =
            if moment.is_some() { catalog.sequence() } else { self.sequence_for(shard, scan.table)? };
        let offer = Offer { reader, query: *query, catalog, shard, sequence, keep_above };
        if let Some(moment) = moment {
            return Box::pin(offer.make_as_of(&*moment, scan)).await;
        }
        let has_followers = catalog.level() >= FOLLOWERS.level();
        // A query that plans again must come back to the snapshots that were kept for it.
        let opened = match has_followers && !overtaken.load(Relaxed) && !scan.time.is_empty() {
            true if self.0.is_spread.load(Relaxed) => {
                let me = self.own_copy(catalog, shard);
                vec![Box::pin(offer.make_to(me, scan, for_good(Answerer::Follower))).await?]
            }
            true => offer.make_to_any(scan).await?,
            false => vec![offer.make_to_owner(scan, has_followers.then(|| for_good(Answerer::Owner))).await?],
        };
        if opened.iter().any(|(_, page)| page.is_burdened) {
            let mut burdened = self.0.burdened.lock();
            if !burdened.contains(&shard.id) {
                burdened.push(shard.id);
            }
        }
        Ok(opened)
    }

    /// This node, if it is to follow `shard`. A follower applies all the shard's writes, so those go first.
    fn own_copy<'c>(&self, catalog: &'c Catalog, shard: &Shard) -> Option<&'c Member> {
        let Reader { log, chooser, .. } = &self.0.reader;
        let me = catalog.member(log.incarnation())?;
        let pays = catalog.is_query_node(me) || self.0.burdened.lock().contains(&shard.id);
        (pays && chooser.may_follow(catalog, shard, me.incarnation)).then_some(me)
    }

    /// Gets the first page from whoever has a shard's rows now: its owner, the next, or its heirs' owners.
    fn open<'a>(
        &'a self,
        mut catalog: Arc<Catalog>,
        mut shard: Arc<Shard>,
        scan: &'a Scan,
        keep_above: Sequence,
    ) -> futures::future::BoxFuture<'a, Result<Option<Opened>, Error>> {
        let reader = &self.0.reader;
        let opening = async move {
            let mut failover = Failover::new();
            loop {
                let reason = match self.try_open(&catalog, &shard, scan, keep_above).await {
                    Ok(opened) => return Ok(Some(opened)),
                    Err(Setback::Heavy(_)) => return Err(wrong_reply()),
                    Err(Setback::Final(error)) => return Err(error),
                    Err(Setback::Passing(reason)) => reason,
                };
                let newer = failover.next_catalog(reader, &shard, &reason).await?;
                catalog = if reader.moments.is_some() { catalog } else { newer };
                match catalog.shard(shard.id) {
                    Some(current) => shard = current.clone(),
                    None if catalog.is_database_dropped(shard.database) => return Err(Error::Dropped),
                    None => break,
                }
            }
            let mut heirs = crate::shards_for(catalog.database(shard.database).ok_or(Error::Dropped)?, scan);
            heirs.retain(|heir| heir.range.overlaps(&shard.range));
            if heirs.iter().any(|heir| !shard.range.covers(&heir.range)) {
                return Ok(None);
            }
            self.open_all(&catalog, heirs, scan, keep_above).await
        };
        opening.boxed()
    }
}
