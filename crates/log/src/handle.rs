//! The log as the rest of a node sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use tokio::sync::watch;
use tokio::time::Instant;
use windlass_base::{DatabaseId, Env, Incarnation, Level, Sequence, TableId};
use windlass_blob::Bucket;
use windlass_catalog::records::PEER_V3;
use windlass_catalog::wire::Wire;
use windlass_catalog::{
    Catalog, Change, Database, Departure, Directory, Intent, Member, NodeInfo, Part, Refusal, TableSchema,
};
use windlass_peer::{Network, Service};

use crate::message::{News, Outcome, Reply, Request};
use crate::outbox::{BATCH_INTENTS, Lane};
use crate::repair::likely_holders;
use crate::replica::Replica;
use crate::stored::entry_key;
use crate::{
    CommitError, Halt, LogConfig, LogError, base, bulk, checkpoint, coordinator, history, open, order,
    outbox, repair, tail,
};

/// How long a member may take to say how far its log goes. A join does not depend on the answer.
const COMPARISON_PATIENCE: Duration = Duration::from_millis(250);
/// Each earlier run of a node may have left one join on its way, which can overtake this run's once.
const MAX_JOIN_ATTEMPTS: usize = 16;
/// The most entries that go along with another message. Its receiver may get many such at once, and can fetch the rest.
pub(crate) const SIDE_NEWS_BYTES: usize = 64 << 10;
const PRELOAD_STRETCH: usize = 16;
/// Few, since the store process that has the checkpoint also answers everybody's reads of the tail.
const PRELOADS_AT_ONCE: usize = 8;
/// Their blocks, which take 16 MB at most unless a part is large, are read first and together.
const READ_AHEAD_PARTS: usize = 256;

/// One incarnation's view of the catalog. Clones share it.
///
/// It runs until its `Env` is cancelled or it halts. Calls keep trying for several seconds, and may be
/// dropped at any time.
#[derive(Clone)]
pub struct Log(pub(crate) Arc<Replica>);

impl Log {
    /// Reads the catalog up to its tail and starts following it. This needs no peer.
    pub async fn open(
        env: &Env,
        bucket: Bucket,
        network: Arc<dyn Network>,
        config: LogConfig,
    ) -> Result<Self, LogError> {
        let replica = Arc::new(open::open(env, bucket, network, config).await?);
        replica.chain.identity.may_commit.store(true, SeqCst);
        replica.follow();
        for lane in Lane::ALL {
            replica.spawn(outbox::send_batches(replica.clone(), lane));
        }
        replica.spawn(coordinator::commit_batches(replica.clone()));
        replica.tend();
        Ok(Self(replica))
    }

    /// Becomes a member, in place of any earlier one of this name. After an error it may be called again.
    ///
    /// # Panics
    /// If this log has tried to join under another name.
    pub async fn join(&self, name: &str, url: &str, version: &str) -> Result<Incarnation, CommitError> {
        self.join_with([name, url, version], |_| Vec::new()).await
    }

    /// Joins and, in the same entry, makes the changes that `migration` finds due in a catalog. They end with a raise.
    pub async fn join_with(
        &self,
        node: [&str; 3],
        migration: fn(&Catalog) -> Vec<Change>,
    ) -> Result<Incarnation, CommitError> {
        self.enter(node, false, migration).await
    }

    /// The same for a process that was evicted. It halts if one at another address has been started in its place.
    pub async fn rejoin(&self, name: &str, url: &str, version: &str) -> Result<Incarnation, CommitError> {
        self.enter([name, url, version], true, |_| Vec::new()).await
    }

    async fn enter(
        &self,
        [name, url, version]: [&str; 3],
        gives_way: bool,
        migration: fn(&Catalog) -> Vec<Change>,
    ) -> Result<Incarnation, CommitError> {
        let replica = &self.0;
        assert_eq!(
            replica.chain.identity.name.get_or_init(|| name.into()),
            name,
            "a log joins under one name"
        );
        if replica.config.query_node {
            let (needed, supported) = (windlass_catalog::records::QUERY_ROLE.level(), replica.config.level);
            if supported < needed {
                let why = format!(
                    "a query node needs feature level {needed}, but this binary supports {supported}"
                );
                return Err(CommitError::Refused(Refusal::Invalid(why)));
            }
            // An older coordinator would not say why it refuses.
            Intent::from(Change::query_role(name))
                .check_level(&self.current())
                .map_err(CommitError::Refused)?;
        }
        self.refuse_a_copy().await?;
        self.serve_peers();
        let peer_address = replica.network.address().to_string();
        let node = NodeInfo { name: name.into(), url: url.into(), peer_address, version: version.into() };
        let (level, nonce, joined_at) =
            (replica.config.level, replica.chain.identity.nonce, replica.env.wall_nanos());
        for attempt in 1.. {
            let (follows, namesake, mut changes) = {
                let catalog = self.current();
                (catalog.last_run_of(name), catalog.member_named(name).cloned(), migration(&catalog))
            };
            if gives_way && namesake.is_some_and(|it| it.peer_address != node.peer_address) {
                return Err(replica.chain.stop(Halt::Departed(Departure::Replaced)).into());
            }
            changes.insert(0, Change::Join { node: node.clone(), follows, level, joined_at, nonce });
            changes.extend(replica.config.query_node.then(|| Change::query_role(name)));
            match self.commit(changes).await {
                Ok(_) => break,
                Err(CommitError::Refused(Refusal::Overtaken)) if attempt < MAX_JOIN_ATTEMPTS => {}
                Err(error) => return Err(error),
            }
        }
        // The join was put in the coordinator's bucket, and ours may be a restored copy of that. Behind a
        // relay we would not notice for seconds, and would acknowledge writes that only the copy holds.
        replica.patiently(replica.check_anchor(replica.chain.anchor())).await?;
        replica.chain.identity.has_joined.store(true, SeqCst);
        replica.spawn(order::call_off_abandoned(replica.clone()));
        // Granted but not a member: a namesake joined in the same entry.
        Ok(replica.chain.me().ok_or_else(|| replica.chain.stop(Halt::Departed(Departure::Replaced)))?)
    }

    /// Halts if the member that would commit our join has entries that our bucket lacks. The join would land in
    /// that member's bucket, and disturb its cluster.
    async fn refuse_a_copy(&self) -> Result<(), LogError> {
        // If it is silent, the join would go to another.
        if let Some(member) = self.0.route(&self.current()).to
            && !self.compare_with([member]).await?
        {
            self.meets_running_member().await?;
        }
        Ok(())
    }

    /// Whether one of the coordinator and the newest members runs, and reads its bucket. Halts if it has entries that
    /// our bucket lacks.
    pub async fn meets_running_member(&self) -> Result<bool, LogError> {
        self.compare_with(likely_holders(&*self.0.network, &self.current()).cloned().collect::<Vec<_>>())
            .await
    }

    /// Returns whether any of `members` said how far its log goes.
    async fn compare_with(&self, members: impl IntoIterator<Item = Arc<Member>>) -> Result<bool, LogError> {
        let (replica, have) = (&self.0, self.current().sequence());
        let ask = |member: Arc<Member>| async move {
            let address = member.peer_address.as_str().into();
            let ask = replica.network.call(&address, Service::Tail, have.encode().into());
            let reply = tokio::time::timeout(COMPARISON_PATIENCE, ask).await.ok()?.ok()?;
            Some((Option::<News>::decode(&reply).ok()??.sequence, member))
        };
        let mut answers: FuturesOrdered<_> = members.into_iter().map(ask).collect();
        while let Some(answer) = answers.next().await {
            let Some((sequence, member)) = answer else { continue };
            if sequence <= have || sequence <= self.fresh().await?.sequence() {
                return Ok(true);
            }
            let why = format!("it lacks entry {sequence}, which the running member '{}' has", member.name);
            return Err(replica.chain.stop(Halt::WrongBucket(why)));
        }
        Ok(false)
    }

    /// Halts unless the log reaches an entry that the object `witness` names.
    pub async fn require(&self, sequence: Sequence, witness: &str) -> Result<(), LogError> {
        if sequence <= self.current().sequence() {
            return Ok(());
        }
        let end = self.fresh().await?.sequence();
        if sequence <= end {
            return Ok(());
        }
        let why = format!(
            "{} is missing, yet {witness} was written under entry {sequence}; `windlass repair` puts it back from a backup, or says what giving it up would cost",
            entry_key(end.next())
        );
        Err(self.0.chain.stop(Halt::Damaged(why)))
    }

    /// This node's incarnation.
    ///
    /// # Panics
    /// If it has not joined.
    pub fn incarnation(&self) -> Incarnation {
        let of_mirror = || Some(self.0.chain.identity.mirror.get()?.me);
        self.0.chain.me().or_else(of_mirror).expect("the log has joined")
    }

    /// The bucket that the log is in.
    pub fn bucket(&self) -> &Bucket {
        &self.0.bucket
    }

    /// The highest level that this node supports.
    pub fn supported_level(&self) -> Level {
        self.0.config.level
    }

    /// The newest catalog that this node has. Others may have newer ones.
    pub fn current(&self) -> Arc<Catalog> {
        self.veiled(self.0.chain.current())
    }

    /// Follows [`Self::current`].
    pub fn subscribe(&self) -> watch::Receiver<Arc<Catalog>> {
        self.0.chain.every_entry.subscribe()
    }

    /// Follows [`Self::current`], but not through entries that only create tables and columns.
    pub fn subscribe_topology(&self) -> watch::Receiver<Arc<Catalog>> {
        self.0.chain.topology.subscribe()
    }

    /// A catalog with every entry that was committed before this future was first polled.
    /// It is never one in which this incarnation has departed.
    pub fn fresh(&self) -> BoxFuture<'_, Result<Arc<Catalog>, LogError>> {
        // Boxed, or every request that may have to read would carry the room for it, and copy that.
        Box::pin(async { Ok(self.veiled(self.0.fresh().await?)) })
    }

    /// A moment at most `age` before the call, and a catalog with every entry that was committed before then.
    /// On a busy node this takes no read.
    pub async fn recent(&self, age: Duration) -> Result<(Instant, Arc<Catalog>), LogError> {
        self.0.recent(age).await.map(|(at, catalog)| (at, self.veiled(catalog)))
    }

    /// A catalog at least as new as `sequence`, which some node must already have seen.
    pub async fn catch_up(&self, sequence: Sequence) -> Result<Arc<Catalog>, LogError> {
        if self.0.chain.sequence() >= sequence { self.0.chain.live() } else { self.wait_for(sequence).await }
    }

    fn wait_for(&self, sequence: Sequence) -> BoxFuture<'_, Result<Arc<Catalog>, LogError>> {
        Box::pin(self.0.catch_up(sequence))
    }

    /// What a node whose last entry is `have` needs in order to be as far as this one. Sent along with a message
    /// that names a sequence, it spares the receiver a call of its own.
    pub fn news(&self, have: Sequence) -> News {
        self.0.chain.news_within(have, SIDE_NEWS_BYTES)
    }

    /// An entry that this node has applied, if it is still in memory.
    pub fn held_entry(&self, sequence: Sequence) -> Option<windlass_catalog::Entry> {
        self.0.chain.copy_of(sequence)
    }

    /// Applies the entries in some news, as far as they follow on from this node's.
    pub fn hear(&self, news: News) {
        let _ = self.0.hear(news);
    }

    /// A catalog at least as new as that of the node which gave this news. If that node took the news after a
    /// [`Self::fresh`] which it began on our request, this one is fresh too.
    pub async fn learn(&self, news: News) -> Result<Arc<Catalog>, LogError> {
        self.0.learn(news).await?;
        self.0.chain.live()
    }

    /// Whether the cluster is so large that a node would meet a table too seldom to keep it at hand.
    pub fn refers(&self, catalog: &Catalog) -> bool {
        catalog.members().len() > self.0.config.direct_readers && catalog.level() >= PEER_V3.level()
    }

    /// When this node last saw a member join or depart, or a standby's nodes change, by its monotonic and wall clocks.
    pub fn members_changed_at(&self) -> (Instant, i64) {
        self.0.chain.members_changed_at()
    }

    /// A table as of [`Self::current`] at some moment during the call.
    ///
    /// To stamp work with the sequence it was resolved at, take `current()` before and after the lookups, and
    /// use the later one unless it is [`Catalog::invalidated_since`] the earlier.
    pub async fn table(
        &self,
        database: DatabaseId,
        name: &str,
    ) -> Result<Option<Arc<TableSchema>>, LogError> {
        if let Some(known) = self.0.chain.schemas.lock().table(database, name) {
            return Ok(known);
        }
        let _lease = self.0.lease_list(database, true).await?;
        self.0.load_table(database, name).await
    }

    /// Like [`Self::table`], by ID.
    pub async fn table_by_id(
        &self,
        database: DatabaseId,
        table: TableId,
    ) -> Result<Option<Arc<TableSchema>>, LogError> {
        Ok(self.0.load(Part::table(database, table)).await?.into_table())
    }

    /// What [`Self::table`] would give, if the table exists and is in memory.
    pub fn cached_table(&self, database: DatabaseId, name: &str) -> Option<Arc<TableSchema>> {
        self.0.chain.schemas.lock().table(database, name).flatten()
    }

    /// A database's tables, as of [`Self::current`] at some moment during the call.
    pub async fn tables(&self, database: DatabaseId) -> Result<Directory, LogError> {
        let _lease = self.0.lease_list(database, true).await?;
        Ok(self.0.load(Part::directory(database)).await?.into_directory())
    }

    /// Keeps a database's directory in memory until the result is dropped. Where directories do not all fit in the cache, each
    /// of many lookups might otherwise load it again.
    pub async fn hold_tables(&self, database: DatabaseId) -> Result<impl Send + use<>, LogError> {
        let lease = self.0.lease_list(database, false).await?;
        Ok(self.0.hold_directory(database).await?.map(|pin| (pin, lease)))
    }

    /// Those that this node's own memory gives.
    pub fn own_limits(&self) -> windlass_catalog::Limits {
        self.0.config.limits
    }

    /// While this node coordinates, it takes no more databases for each worker than this.
    pub fn note_smallest_worker(&self, databases: usize) {
        self.0.smallest_worker.store(databases, SeqCst);
    }

    /// The directories and then the tables that are in memory, for [`Self::preload`] after a restart.
    pub fn loaded_parts(&self) -> Vec<Part> {
        let mut parts = self.0.chain.schemas.lock().parts();
        parts.sort_unstable_by_key(|&part| (part.table.is_some(), part));
        parts
    }

    /// Brings those of these parts into memory that exist. A failure shows up again when one is used.
    pub async fn preload(&self, parts: Vec<Part>) {
        // Neighbours share their blocks, so each task takes a stretch and none waits for another's read.
        let load = |stretch: Vec<Part>| async move {
            for part in stretch {
                let _ = self.0.load(part).await;
            }
            // Loads from cached blocks never wait, and the caller's time limit must get its turn.
            tokio::task::yield_now().await;
        };
        for parts in parts.chunks(READ_AHEAD_PARTS) {
            self.0.read_ahead(parts, PRELOADS_AT_ONCE).await;
            let loads: Vec<_> = parts.chunks(PRELOAD_STRETCH).map(Vec::from).map(load).collect();
            futures::stream::iter(loads).for_each_concurrent(PRELOADS_AT_ONCE, |load| load).await;
        }
    }

    /// Has an intent granted, and returns a catalog that is at least that new.
    ///
    /// If the first answer is lost, the answer given is that of a second try, which a conditional change
    /// fails because the first succeeded.
    pub async fn commit(&self, intent: impl Into<Intent>) -> Result<Arc<Catalog>, CommitError> {
        self.commit_in(Lane::Orders, intent.into()).await
    }

    pub(crate) async fn commit_in(&self, lane: Lane, intent: Intent) -> Result<Arc<Catalog>, CommitError> {
        let leaving = self.0.is_own_leave(&intent);
        match self.judge(lane, None, vec![intent]).await {
            Ok(mut verdicts) => verdicts.pop().expect("one verdict for one intent")?,
            Err(LogError::Halted(Halt::Departed(Departure::Left))) if leaving => {}
            Err(error) => return Err(error.into()),
        }
        Ok(self.current())
    }

    /// Has intents judged in order, each on its own. On return [`Self::current`] shows those granted.
    pub async fn commit_all(&self, intents: Vec<Intent>) -> Result<Vec<Result<(), Refusal>>, LogError> {
        self.commit_within(None, intents).await
    }

    /// [`Self::commit_all`] for intents that name `database`. Once that has been dropped they fail, and do not create
    /// another of its name.
    pub async fn commit_within(
        &self,
        database: Option<&Arc<Database>>,
        intents: Vec<Intent>,
    ) -> Result<Vec<Result<(), Refusal>>, LogError> {
        self.judge(Lane::Orders, database, intents).await
    }

    /// From then on it believes no key of an entry without looking for its pack.
    pub fn has_asked_to_leave(&self) -> bool {
        self.0.chain.identity.is_leaving.load(SeqCst)
    }

    async fn judge(
        &self,
        lane: Lane,
        database: Option<&Arc<Database>>,
        intents: Vec<Intent>,
    ) -> Result<Vec<Result<(), Refusal>>, LogError> {
        if intents.iter().any(|intent| self.0.is_own_leave(intent)) {
            self.0.chain.identity.is_leaving.store(true, SeqCst);
        }
        // Nothing above the level is sent, since an older coordinator could not even read it.
        let mut catalog = self.0.chain.live()?;
        if intents.iter().any(|intent| intent.check_level(&catalog).is_err()) {
            catalog = self.fresh().await?;
        }
        let mut verdicts: Vec<_> = intents.iter().map(|intent| intent.check_level(&catalog)).collect();
        self.0.refuse_past_limits(&intents, &mut verdicts).await?;
        // The first makes the database, so that the others are wishes and stand in no order's way.
        let is_bulk = bulk::schema_bytes(&intents).is_some_and(bulk::is_bulk);
        let mut count = if is_bulk && self.0.wishes_for(&intents[..1]).is_none() { 1 } else { BATCH_INTENTS };
        let mut open = verdicts.iter_mut().zip(intents).filter(|(verdict, _)| verdict.is_ok());
        loop {
            let (verdicts, batch): (Vec<_>, Vec<_>) =
                open.by_ref().take(std::mem::replace(&mut count, BATCH_INTENTS)).unzip();
            if batch.is_empty() {
                break;
            }
            for (verdict, refusal) in verdicts.into_iter().zip(self.0.submit(lane, batch, database).await?) {
                *verdict = refusal.map_or(Ok(()), Err);
            }
        }
        Ok(verdicts)
    }

    /// Asks for tables and columns on behalf of a node whose catalog was at `seen`, and returns whether all were
    /// granted. None is if something in their database has been dropped since, as it might bring that back.
    pub async fn wish_all(&self, intents: Vec<Intent>, seen: Sequence) -> Result<bool, LogError> {
        let is_plain = intents.len() <= BATCH_INTENTS && !self.0.meets_limits(&intents);
        let Some(mut wishes) = self.0.wishes_for(&intents).filter(|_| is_plain) else { return Ok(false) };
        wishes.iter_mut().for_each(|wish| wish.seen = seen);
        let _lease = self.0.lease_list_for(&intents).await?;
        Ok(self.0.wish(wishes, None).await?.iter().all(|outcome| *outcome == Outcome::Granted))
    }

    /// Says which members are thought dead, in place of those said before. Commits go round them at once.
    pub fn suspect(&self, members: impl IntoIterator<Item = Incarnation>) {
        let suspects = members.into_iter().filter(|&member| Some(member) != self.0.chain.me()).collect();
        self.0
            .chain
            .doubts
            .send_if_modified(|doubts| std::mem::replace(&mut doubts.suspects, suspects) != doubts.suspects);
    }

    /// The coordinator or, if it is suspected, the member whose next commit would take its place.
    pub fn acting_coordinator(&self) -> Option<Incarnation> {
        self.0.chain.doubts.borrow().candidates(&self.current()).next().map(|member| member.incarnation)
    }

    /// Why the log has halted, if it has.
    pub fn halt(&self) -> Option<Halt> {
        if let Err(LogError::Halted(halt)) = self.0.chain.live() { Some(halt) } else { None }
    }

    /// Waits until the log halts. It has then applied nothing past the entry that caused it.
    pub async fn stopped(&self) -> Halt {
        self.0.chain.halted().await
    }

    fn serve_peers(&self) {
        self.serve(Service::Tail, |replica, request| async move { replica.relay(request).await });
        self.serve(Service::Block, |replica, request| async move { replica.keep_block(request).await });
        self.serve(Service::Log, |replica, request| async move {
            let Ok(request) = Request::decode(&request) else { return Reply::Gone.encode().into() };
            let reply = replica.answer(request).await;
            replica.chain.unsent.count(reply.encode())
        });
    }

    /// A log that has been dropped answers with no bytes, which every caller takes for "gone".
    fn serve<F>(&self, service: Service, answer: fn(Arc<Replica>, Bytes) -> F)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        // Weak, since the network would otherwise keep a log alive that keeps the network alive.
        let replica = Arc::downgrade(&self.0);
        let handler = move |request| {
            let answer = replica.upgrade().map(|replica| answer(replica, request));
            async move { futures::future::OptionFuture::from(answer).await.unwrap_or_default() }
        };
        self.0.network.serve(&self.0.env, service, Arc::new(handler));
    }
}

impl Replica {
    pub(crate) fn follow(self: &Arc<Self>) {
        self.spawn(tail::serve_readers(self.clone()));
        self.spawn(tail::poll(self.clone()));
    }

    pub(crate) fn tend(self: &Arc<Self>) {
        self.spawn(checkpoint::keep_tail_short(self.clone()));
        self.spawn(repair::repair_checkpoints(self.clone()));
        self.spawn(history::pack_old_entries(self.clone()));
        self.spawn(repair::scrub(self.clone()));
        self.spawn(base::keep_base(self.clone()));
    }

    fn is_own_leave(&self, intent: &Intent) -> bool {
        intent
            .changes
            .iter()
            .any(|change| matches!(*change, Change::Leave { member } if Some(member) == self.chain.me()))
    }

    pub(crate) async fn answer(&self, request: Request) -> Reply {
        match request {
            Request::Commit(batch) => return self.take_batch(batch, None).await,
            Request::Grant { header, wishes } => return self.take_wishes(header, wishes).await,
            Request::Gather { have, wishes } => return self.gather(have, wishes).await,
            Request::Fetch { have, through } => return self.hand_out(have, through).await,
            Request::Promise { kept } => return self.promise(kept).await,
            Request::Push { entry, through } => self.pushed(entry, through).await,
            Request::Repair(damage) => self.repair_for_peer(damage).await,
        }
        Reply::Gone
    }
}
