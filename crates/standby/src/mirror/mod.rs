//! A node of a standby site.

mod ahead;
mod clear;
mod copy;
mod entries;
mod follow;
mod link;
mod lowering;
mod needs;
mod reels;
mod reread;
mod room;
mod seats;
mod seed;
mod stock;
mod sweep;
mod take_over;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;
use windlass_base::{ClusterId, Env, Incarnation};
use windlass_blob::pairing::{self, Pairer};
use windlass_catalog::records::SEGMENT_STORE;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Member, MemberState, NodeInfo, Shard, SiteId, SiteNode};
use windlass_gather::{Moment, Moments, Seating};
use windlass_log::{Log, LogConfig, LogError};

pub(crate) use self::copy::is_segment;
use crate::head::{Head, Held, Standing};
use crate::message::{Reply, Report, Request};
use crate::site::Shared;
use crate::{Error, Result, unavailable};

pub struct Mirror {
    pub(crate) env: Env,
    pub(crate) site: Arc<Shared>,
    pub(crate) cluster: ClusterId,
    pub(crate) id: SiteId,
    /// Tells this run from any other. It is the log's incarnation too.
    run: u64,
    config: LogConfig,
    /// The newest that this node has read or stored.
    head: watch::Sender<Arc<Head>>,
    /// There from the first cut on.
    log: OnceCell<Log>,
    shown: Mutex<Shows>,
    whole_list: Mutex<ahead::WholeList>,
    /// This site has every write that was acknowledged so long before that moment.
    whole_until: Mutex<Option<(Instant, Duration)>>,
    /// At the leader: when each run was last heard, and the oldest cut that it was reading.
    beats: Mutex<BTreeMap<u64, (Instant, u64)>>,
    is_retired: AtomicBool,
    /// At the leader: how many more bytes may go into the [reserve](room) of a full store.
    reserve: AtomicU64,
    /// When the last read of the head began that has succeeded.
    read_at: Mutex<Instant>,
    /// The head's order was given after this. `None` if that was before this node started.
    ordered_at: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Shows {
    newest: Option<Arc<Shown>>,
    /// Those that queries may still read, oldest first.
    all: Vec<Weak<Shown>>,
}

/// A cut as one node's queries read it.
pub(crate) struct Shown {
    counter: u64,
    pub held: Held,
    pub catalog: Arc<Catalog>,
    /// That, without what the primary has withdrawn since.
    visible: Arc<Catalog>,
    nodes: Vec<Arc<Member>>,
    seating: Seating,
}

impl Moment for Shown {
    #[expect(clippy::misnamed_getters, reason = "queries read it")]
    fn catalog(&self) -> &Arc<Catalog> {
        &self.visible
    }

    fn locate(&self, shard: &Shard) -> Bytes {
        self.held.cut.rows.narrowed_to(shard.id).encode().into()
    }

    fn nodes(&self) -> &[Arc<Member>] {
        &self.nodes
    }

    fn seating(&self) -> Seating {
        self.seating
    }
}

impl Mirror {
    pub(crate) async fn start(
        env: &Env,
        site: Arc<Shared>,
        head: Head,
        config: LogConfig,
    ) -> Result<Arc<Self>> {
        let (bucket, cluster) = (site.bucket.clone(), head.cluster);
        bucket.test_conditions().await?;
        if bucket.segments().has_store() {
            Pairer { env: env.clone(), bucket, cluster, level: SEGMENT_STORE.level() }.pair_at_once().await?;
        }
        pairing::attach(&site.bucket).await?;
        let mirror = Arc::new(Self {
            env: env.clone(),
            site,
            cluster,
            id: head.site,
            run: Log::new_mirror_incarnation(env).0,
            config: LogConfig { cluster: Some(cluster), ..config },
            head: watch::Sender::new(Arc::new(head)),
            log: OnceCell::new(),
            shown: Mutex::default(),
            whole_list: Mutex::default(),
            whole_until: Mutex::default(),
            beats: Mutex::default(),
            is_retired: false.into(),
            reserve: 0.into(),
            read_at: Mutex::new(Instant::now()),
            ordered_at: Mutex::default(),
        });
        env.spawn(mirror.clone().keep_seat());
        env.spawn(mirror.clone().beat());
        env.spawn(mirror.clone().lead_in_turn());
        Ok(mirror)
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Waits for the site's first cut, and gives a log that has come as far as the newest.
    pub async fn log(self: &Arc<Self>) -> Result<Log> {
        self.wait_for(|head| head.standby.as_ref().is_some_and(|it| it.shown.is_some())).await;
        let open = async || {
            let first = self.first_after_checkpoint().await?;
            let last = self.standing(|it| it.shown.as_ref().map(|it| it.cut.rows.sequence));
            self.restock_entries(first..=last.unwrap_or_default()).await?;
            let weak = Arc::downgrade(self);
            let lead = move |log| Box::pin(Self::catch_up(weak.clone(), log)) as _;
            let (bucket, config) = (self.site.bucket.clone(), self.config.clone());
            Log::open_mirror(&self.env, bucket, config, Incarnation(self.run), Box::new(lead))
                .await
                .map_err(Error::from)
        };
        let log = self.log.get_or_try_init(open).await?;
        log.fresh().await?;
        Ok(log.clone())
    }

    /// For a reader of the log that [`Self::log`] has given.
    pub fn moments(self: &Arc<Self>) -> Moments {
        let mirror = self.clone();
        Arc::new(move || mirror.shown().expect("an open log has shown a cut"))
    }

    /// Waits until the site has become the primary, or has given up the history that this node's log has read.
    pub async fn ended(&self) {
        self.wait_for(|head| {
            head.standby.as_ref().is_none_or(|it| it.shown.is_none() && self.log.initialized())
        })
        .await;
    }

    pub(crate) async fn wait_for(&self, is_so: impl Fn(&Head) -> bool) {
        drop(self.head.subscribe().wait_for(|head| is_so(head)).await);
    }

    pub(crate) fn shown(&self) -> Option<Arc<Shown>> {
        self.shown.lock().newest.clone()
    }

    /// Looks at the newest head that this node knows. After a promotion that is like an empty standby's.
    pub(crate) fn standing<T>(&self, look: impl FnOnce(&Standing) -> T) -> T {
        look(self.head.borrow().standby.as_ref().unwrap_or(&Standing::default()))
    }

    /// What a read of the catalog's tail is at a standby. So no query sees an earlier cut than one before it saw, on any node.
    async fn catch_up(mirror: Weak<Self>, log: Log) -> Result<(), LogError> {
        let show = async {
            mirror.upgrade().ok_or_else(|| unavailable("this node is stopping"))?.show_newest(&log).await
        };
        show.await.map_err(|error| {
            if let Error::Log(error) = error { error } else { LogError::Unavailable(error.to_string()) }
        })
    }

    async fn show_newest(&self, log: &Log) -> Result<()> {
        let head = self.read_head().await?;
        let shown = head.standby.as_ref().and_then(|it| Some((it.shown.as_ref()?, &it.seats)));
        let (held, seats) = shown.ok_or_else(|| unavailable("this site is changing its role"))?;
        if self.shown().is_some_and(|it| it.counter >= head.counter) {
            return Ok(());
        }
        if log.read_through(held.cut.rows.sequence).await.is_err() {
            self.restock_entries(log.current().sequence().next()..=held.cut.rows.sequence).await?;
            log.read_through(held.cut.rows.sequence).await?;
        }
        let catalog =
            log.catalog_at(held.cut.rows.sequence).ok_or_else(|| unavailable("a later cut has come"))?;
        self.read_whole_list().await?;
        self.draw_veil(log);
        let others = seats.iter().filter(|it| it.is_up && it.node.info.name != self.site.me.info.name);
        let nodes =
            others.map(|it| (&it.node, it.run)).chain([(&self.site.me, self.run)]).map(as_member).collect();
        let is_seated = seats.iter().any(|it| it.is_up && it.run == self.run);
        let seating = Seating { losses: head.losses(), is_seated };
        let mut shows = self.shown.lock();
        if shows.newest.as_ref().is_none_or(|it| it.counter < head.counter) {
            let (held, visible) = (held.clone(), log.veiled(catalog.clone()));
            let shown = Arc::new(Shown { counter: head.counter, held, catalog, visible, nodes, seating });
            shows.all.retain(|it| it.strong_count() > 0);
            shows.all.push(Arc::downgrade(&shown));
            shows.newest = Some(shown);
        }
        Ok(())
    }

    /// The number of the oldest cut that a query here may read.
    fn oldest_read(&self) -> u64 {
        self.shown.lock().all.iter().find_map(Weak::upgrade).map_or(u64::MAX, |it| it.held.number)
    }

    pub(crate) async fn read_head(&self) -> Result<Arc<Head>> {
        let asked = Instant::now();
        let (head, _) =
            Head::read(&self.site.bucket).await?.ok_or_else(|| unavailable("the bucket has been emptied"))?;
        Ok(self.note(head, asked))
    }

    /// Returns the newest head.
    fn note(&self, head: Head, asked: Instant) -> Arc<Head> {
        let before = *self.read_at.lock();
        *self.read_at.lock() = before.max(asked);
        self.head.send_if_modified(|known| {
            let is_newer = head.counter > known.counter;
            if is_newer {
                let order = |head: &Head| head.standby.as_ref().and_then(|it| it.order);
                if order(&head) != order(known) {
                    *self.ordered_at.lock() = Some(before);
                }
                *known = Arc::new(head);
            }
            is_newer
        });
        self.log.get().inspect(|log| self.draw_veil(log));
        self.head.borrow().clone()
    }

    pub(crate) async fn update(&self, change: impl Fn(&mut Standing) -> Result<()>) -> Result<()> {
        let of_standby = |head: &mut Head| {
            let standing = head.standby.as_mut().ok_or_else(|| unavailable("this site is the primary"))?;
            let seats = standing.seats.clone();
            change(standing)?;
            head.count_loss(&seats, self.is_retired().then_some(self.run));
            Ok(())
        };
        let asked = Instant::now();
        self.note(Head::update(&self.env, &self.site.bucket, of_standby).await?, asked);
        Ok(())
    }

    /// The same, unless another node has become the leader.
    async fn update_as_leader(&self, change: impl Fn(&mut Standing) + Sync) -> Result<()> {
        self.update(|it| {
            (it.leader == Some(self.run)).then(|| change(it)).ok_or_else(|| unavailable("another node leads"))
        })
        .await
    }

    /// Notes that the site has all that was acknowledged `lag` before `then`.
    fn note_lag(&self, then: Instant, lag: Duration) {
        let mut known = self.whole_until.lock();
        if known.is_none_or(|(at, before)| then.elapsed() + lag < at.elapsed() + before) {
            *known = Some((then, lag));
        }
    }

    /// The age of the oldest write that this site may lack, and the cut's time.
    ///
    /// A cut is taken after it was asked for, so the lag is timed from the question, by this site's monotonic clocks. Those
    /// stand still while a machine sleeps, and wall clocks make up for that. They may be slow, though, so the lag is unknown
    /// unless a running node has timed a cut.
    pub(crate) fn lag(&self) -> Option<(Duration, i64)> {
        let timed = self.whole_until.lock().map(|(then, lag)| then.elapsed() + lag)?;
        let (asked_at, as_of) =
            self.standing(|it| it.shown.as_ref().map(|it| (it.asked_at, it.cut.as_of)))?;
        let since = Duration::from_nanos(self.env.wall_nanos().saturating_sub(asked_at).max(0) as u64);
        Some((timed.max(since), as_of))
    }

    pub(crate) async fn answer(&self, request: Request) -> Result<Reply> {
        match request {
            Request::Report => {}
            Request::Beat { run, oldest } => drop(self.beats.lock().insert(run, (Instant::now(), oldest))),
            Request::Copy { from, keys } => return self.fetch_and_store(&from, keys).await.map(Reply::Gone),
            Request::Segment(key) => {
                let _turn = self.site.transfers.acquire().await;
                return Ok(Reply::Objects(vec![
                    self.site.bucket.segments().get(&key).await?.map(|it| it.body),
                ]));
            }
            _ => return Err(unavailable("the site that it follows is a standby too")),
        }
        let promotions = self.shown().map(|it| it.catalog.promotions().collect()).unwrap_or_default();
        Ok(Reply::Report(Report { standby: Some(self.id), promotions, lag: self.lag() }))
    }
}

fn as_member((SiteNode { info, level }, run): (&SiteNode, u64)) -> Arc<Member> {
    let (NodeInfo { name, url, peer_address, version }, state) = (info.clone(), MemberState::Active);
    let incarnation = Incarnation(run);
    Arc::new(Member {
        incarnation,
        name,
        url,
        peer_address,
        version,
        level: *level,
        state,
        joined_at: 0,
        nonce: run,
    })
}
