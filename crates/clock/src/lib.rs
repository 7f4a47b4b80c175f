//! The time by which rows expire, and what "now" means. No one wall clock decides it: see [`sources`].
//!
//! The cluster keeps one small object that holds a time which has certainly passed. Its date of
//! modification is how a node reads the store's clock. Rows are destroyed only by a time that is recorded
//! there, and a new owner reads it before it answers. So an owner whose clock is behind still hides all
//! that its predecessor destroyed, which matters because a rewrite may drop an expired overwrite and leave
//! the value under it in an older segment.

mod record;
mod sources;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use windlass_base::metrics::Gauge;
use windlass_base::{Backoff, ClusterId, Env, Incarnation, Seal, insist};
use windlass_blob::{Bucket, Object, StoreError};
use windlass_catalog::{Catalog, Member};
use windlass_log::{Log, LogError};

use self::record::{KEY, Record, decode, encode, seal};
use self::sources::{JITTER, NEAR, Sources, Steady, TOLERANCE, distance};

/// With [`RECORD_EVERY`], this keeps the record within [`TOLERANCE`] of the present.
const READ_EVERY: Duration = Duration::from_secs(30);
/// The whole cluster puts the record about this often at most.
const RECORD_EVERY: Duration = Duration::from_secs(10);
/// The first pause of a node that lost to a rival as it entered its machine in the record.
const ENTER_AGAIN: Duration = Duration::from_millis(250);
/// Each node puts it at least this often, to see whether its clock drifts. Only a put that takes under a second shows that.
const COMPARE_EVERY: Duration = Duration::from_secs(3600);
const PROMPT: Duration = Duration::from_secs(1);
/// A wall clock that has moved this much more or less than the monotonic one was set, or the machine has slept.
const STEP: Duration = Duration::from_secs(1);
/// How long requests wait for a reading, from when the first of them needs it.
const WALL_PATIENCE: Duration = Duration::from_secs(2);

/// The record is moved for a joiner after each of these, since it is not known when that first reads it.
const GREETING_PAUSES: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(500), Duration::from_secs(2)];

/// Why the time cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Log(#[from] LogError),
}

/// One member's view of the cluster's time.
pub struct Clock {
    env: Env,
    bucket: Bucket,
    log: Log,
    seal: Seal,
    skew: Gauge,
    unconfirmed: Gauge,
    state: Mutex<State>,
    /// Held during a reading, so that those who wait for one share it.
    reading: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    sources: Sources,
    /// How many times the last reading has been declared out of date.
    demands: u64,
    /// What `demands` was when the last complete reading began.
    met: Option<u64>,
    read_at: Option<Instant>,
    put_at: Option<Instant>,
    /// This node's wall clock when the last complete reading began.
    wall: Option<Steady>,
    /// Since when requests have needed a newer reading.
    wall_doubted: Option<Instant>,
    /// This node's wall clock when it first read the record.
    first_read: Option<i64>,
    /// A recorded time, after which the catalog's tail was read.
    destroyable: Option<i64>,
    /// The last reading tried to enter this machine in the record, and a rival's put won.
    is_left_out: bool,
}

impl State {
    /// Whether there is a reading, and the wall clock has not stepped since. After a step, the store's clock and the
    /// count are no witnesses against it: they go on by the monotonic clock, which stands while a machine sleeps.
    fn has_reading_for(&self, wall: i64) -> bool {
        self.wall.is_some_and(|steady| distance(steady.now(), wall) <= STEP)
    }
}

impl Clock {
    /// Keeps the record current until `env` is cancelled. The log must have joined.
    pub fn start(env: &Env, bucket: Bucket, log: Log) -> Arc<Self> {
        let clock = Arc::new(Self {
            env: env.clone(),
            seal: seal(log.current().cluster()),
            skew: env
                .metrics()
                .gauge("clock_skew_seconds", "How far this node's clock is ahead of the store's"),
            unconfirmed: env.metrics().gauge(
                "clock_unconfirmed_seconds",
                "How much longer expired rows are kept, for jumps of the clocks",
            ),
            state: Mutex::default(),
            reading: Default::default(),
            bucket,
            log,
        });
        env.spawn(keep_current(clock.clone()));
        env.spawn(greet_joiners(clock.clone()));
        clock
    }

    /// Makes the next [`Self::sync`] read the record again.
    pub fn outdate(&self) {
        self.state.lock().demands += 1;
    }

    /// Returns once there is a reading that began after the last [`Self::outdate`]. Mostly that is at once.
    pub async fn sync(&self) -> Result<(), Error> {
        let wanted = Some(self.state.lock().demands);
        if self.state.lock().met < wanted {
            let _alone = self.reading.lock().await;
            if self.state.lock().met < wanted {
                self.read().await?;
            }
        }
        if self.awaits_record() {
            self.outdate();
            return Err(StoreError::Unavailable(format!(
                "{KEY} is old, and no member has brought it up to date"
            ))
            .into());
        }
        Ok(())
    }

    fn awaits_record(&self) -> bool {
        let state = self.state.lock();
        state.sources.doubted().is_some()
            && state.sources.awaits_record(self.first_join(&state, &self.log.current()))
    }

    /// Since when some member has been able to keep the count. This node has only since its first reading, which a
    /// pause may have put off until the record was old.
    fn first_join(&self, state: &State, catalog: &Catalog) -> i64 {
        if self.log.is_mirror() {
            return state.first_read.unwrap_or(i64::MIN);
        }
        let since = |member: &Arc<Member>| match state.first_read {
            Some(read) if member.incarnation == self.log.incarnation() => read.max(member.joined_at),
            _ => member.joined_at,
        };
        catalog.members().map(since).min().unwrap_or(i64::MIN)
    }

    /// The time by which queries hide rows. Before the first [`Self::sync`] it hides none.
    pub fn for_queries(&self, catalog: &Catalog) -> i64 {
        let mut state = self.state.lock();
        let first_join = self.first_join(&state, catalog);
        state.sources.shown(self.env.wall_nanos(), first_join).unwrap_or(i64::MIN)
    }

    /// Whether queries hide rows by a jump of the clocks that [`Self::settled`] has not made yet.
    pub fn hides_by_doubted_jump(&self, catalog: &Catalog) -> bool {
        let (shown, settled) = (self.for_queries(catalog), self.settled_by_last_reading());
        shown > settled && distance(shown, settled) > TOLERANCE
    }

    /// The time by which rows are destroyed. Ask for it before taking the catalog: a retention that was
    /// lengthened before this time is then in that catalog, however long the node has been cut off.
    pub fn for_destroying(&self) -> i64 {
        let lag = TOLERANCE.as_nanos() as i64;
        self.state.lock().destroyable.map_or(i64::MIN, |time| time.saturating_sub(lag))
    }

    /// A time that has passed, and that is past all that any node has destroyed.
    pub async fn settled(&self) -> Result<i64, Error> {
        let _alone = self.reading.lock().await;
        self.read().await?;
        Ok(self.state.lock().sources.settled(self.env.wall_nanos()).expect("a reading has the store's time"))
    }

    /// [`Self::settled`] as the last reading gives it now. It is `i64::MIN` before the first.
    pub fn settled_by_last_reading(&self) -> i64 {
        self.state.lock().sources.settled(self.env.wall_nanos()).unwrap_or(i64::MIN)
    }

    /// The time by which undo windows end. No jump of the clocks moves it until the operator has confirmed that.
    pub fn for_undoing(&self) -> i64 {
        self.state.lock().sources.confirmed(self.env.wall_nanos()).unwrap_or(i64::MIN)
    }

    /// What was deleted before this time could no longer be taken back a `margin` ago, by this node's `window` or any offer.
    pub fn undoing_ended_before(&self, catalog: &Catalog, window: Duration, margin: Duration) -> i64 {
        let less =
            |time: i64, span: Duration| time.saturating_sub(span.as_nanos().try_into().unwrap_or(i64::MAX));
        let now = less(self.for_undoing(), margin);
        less(now, catalog.undo_window(window, now))
    }

    /// What `now()` means in a statement that erases, where too early is as bad as too late. `None` if this node's
    /// clock and the store's have never agreed, or both have made a jump that is no stop and is still in doubt.
    pub async fn present(&self) -> Result<Option<i64>, Error> {
        let _alone = self.reading.lock().await;
        self.read().await?;
        let state = self.state.lock();
        let first_join = self.first_join(&state, &self.log.current());
        let is_believed =
            state.sources.doubted().is_none() || state.sources.all_joined_after_jump(first_join);
        Ok(state.sources.present(self.env.wall_nanos()).filter(|_| is_believed))
    }

    /// The time by which tokens expire. While the wall clock is unchecked, it is the latest that any source shows.
    pub fn for_tokens(&self) -> i64 {
        let (state, wall) = (self.state.lock(), self.env.wall_nanos());
        let exact = state.sources.exact(wall).unwrap_or(wall);
        if state.has_reading_for(wall) { exact } else { exact.max(wall) }
    }

    /// The time by which cuts are dated. A jump ahead may be a stop or a sleep, but none back is believed at once.
    pub fn for_cuts(&self) -> i64 {
        let count = self.state.lock().sources.before_setback();
        self.for_tokens().max(count.unwrap_or(i64::MIN))
    }

    /// A time of the store's clock, as [`Self::for_cuts`] would have shown it.
    pub fn of_the_store(&self, time: i64) -> i64 {
        let store = self.state.lock().sources.store();
        let ahead = store.map_or(0, |store| store.saturating_sub(self.for_cuts()));
        if distance(ahead, 0) > JITTER { time.saturating_sub(ahead) } else { time }
    }

    /// Takes a reading unless there has been one since this node's wall clock last stepped, as there mostly has. If none
    /// can be had soon, the clock stays unchecked until the regular readings succeed: no request depends on the record.
    /// Call it before [`Self::for_tokens`] or [`Env::present_nanos`].
    pub async fn check_wall(&self) {
        let is_checked = || self.state.lock().has_reading_for(self.env.wall_nanos());
        if is_checked() {
            return;
        }
        let deadline = *self.state.lock().wall_doubted.get_or_insert_with(Instant::now) + WALL_PATIENCE;
        let read = async {
            let _alone = self.reading.lock().await;
            if is_checked() { Ok(()) } else { self.read().await }
        };
        if Instant::now() < deadline {
            let _ = timeout_at(deadline, read).await;
        }
        // The error that was known is of the clock before its step, which has most likely mended it.
        let state = self.state.lock();
        if !state.has_reading_for(self.env.wall_nanos()) {
            self.env.correct_clock(0);
        }
    }

    /// Takes a new reading unless the last is recent. Only a reading moves [`Self::for_destroying`].
    pub async fn catch_up(&self) -> Result<(), Error> {
        let _alone = self.reading.lock().await;
        if self.state.lock().read_at.is_some_and(|at| at.elapsed() < RECORD_EVERY) {
            return Ok(());
        }
        self.read().await
    }

    /// Takes the operator's word that the wall clocks are right, however they have jumped.
    pub async fn confirm(&self) -> Result<(), Error> {
        let _alone = self.reading.lock().await;
        self.read().await?;
        loop {
            let old = self.bucket.get(KEY).await?;
            self.state.lock().sources.confirm(self.env.wall_nanos());
            let record = self.record();
            if decode(self.seal, Some(&self.rewrite(old.as_ref(), record.as_ref()).await?)) == record {
                return self.read().await;
            }
        }
    }

    async fn read(&self) -> Result<(), Error> {
        self.read_and_record(RECORD_EVERY).await
    }

    /// Moves the record if it is older than `age`.
    async fn read_and_record(&self, age: Duration) -> Result<(), Error> {
        let (demands, wall) = (self.state.lock().demands, Steady::new(self.env.wall_nanos()));
        let mut object = self.bucket.get(KEY).await?;
        let store = self.state.lock().sources.store();
        if store.is_none_or(|store| distance(store, self.env.wall_nanos()) > NEAR) {
            object = Some(self.read_store(object).await?);
        }
        let mut recorded = decode(self.seal, object.as_ref());
        let count = self.weigh(recorded.as_ref());
        let is_due = |new: &Record| {
            recorded.as_ref().is_none_or(|old| match new.time > old.time {
                true => {
                    distance(new.time, old.time) > age
                        || old.lacks_machine_of(new)
                        || new.is_no_stop && !old.is_no_stop
                }
                false => distance(new.time, old.time) > TOLERANCE,
            })
        };
        let moved = count.and_then(|_| self.record()).filter(is_due).filter(|_| !self.awaits_record());
        if moved.is_some() || self.state.lock().put_at.is_some_and(|at| at.elapsed() > COMPARE_EVERY) {
            let new = moved.clone().map(|it| it.after(recorded.as_ref())).or(recorded);
            recorded = decode(self.seal, Some(&self.rewrite(object.as_ref(), new.as_ref()).await?));
            self.weigh(None);
        }
        self.state.lock().is_left_out =
            recorded.as_ref().zip(moved).is_some_and(|(now, own)| now.lacks_machine_of(&own));
        let settled = self.state.lock().sources.settled(self.env.wall_nanos());
        if windlass_base::obeys("The tail is read before rows are destroyed") {
            self.log.fresh().await?;
        }
        let mut state = self.state.lock();
        (state.met, state.read_at, state.wall, state.destroyable) = (
            Some(demands),
            Some(Instant::now()),
            Some(wall),
            recorded.as_ref().map(Record::confirmed).min(settled),
        );
        state.wall_doubted = None;
        let wall = self.env.wall_nanos();
        self.env.correct_clock(state.sources.present(wall).map_or(0, |present| wall.saturating_sub(present)));
        Ok(())
    }

    /// The count as it is now. A machine's uptime vouches for it, unless it lags by a stop that is still in doubt.
    fn record(&self) -> Option<Record> {
        let (state, uptime) = (self.state.lock(), self.env.uptime());
        let lags = state.sources.all_joined_after_jump(self.first_join(&state, &self.log.current()));
        let (time, unconfirmed) = state.sources.count()?;
        let is_no_stop = !lags && state.sources.jump_ahead().is_some();
        Some(Record {
            time,
            unconfirmed,
            is_no_stop,
            uptimes: uptime.filter(|_| !lags).into_iter().collect(),
        })
    }

    fn weigh(&self, recorded: Option<&Record>) -> Option<i64> {
        let (wall, State { sources, first_read, .. }) = (self.env.wall_nanos(), &mut *self.state.lock());
        first_read.get_or_insert(wall);
        recorded.into_iter().for_each(|record| sources.hear(record, record.age(self.env.uptime()), wall));
        let count = sources.weigh(wall);
        let seconds = sources.count().map_or(0, |(_, unconfirmed)| unconfirmed / 1_000_000_000);
        if self.unconfirmed.set(seconds) < seconds {
            tracing::warn!(
                seconds,
                "the time has jumped, as it does after a stop, and expired rows keep their space for that much longer. If \
                 the clocks are right, POST to /api/clock/confirm"
            );
        }
        let ahead_by_seconds = wall.saturating_sub(sources.store()?) / 1_000_000_000;
        self.skew.set(ahead_by_seconds);
        if ahead_by_seconds.unsigned_abs() > TOLERANCE.as_secs() {
            tracing::warn!(
                ahead_by_seconds,
                "this node's clock disagrees with the store's. Set whichever is wrong; until then, expired rows \
                 may be kept and shown for longer"
            );
        } else if let Some(jump) = sources.doubted() {
            tracing::warn!(
                seconds = jump.as_secs(),
                "the time has jumped since the cluster last recorded it, as it does after a stop. If the clock is \
                 wrong, set it now: it is believed once it has stood for as long as the jump, or 6 hours"
            );
        }
        count
    }

    /// Reads the store's clock by putting the record again as it is, and returns that.
    ///
    /// The store dates a put at some moment between the request and its answer. If those are far apart, it is asked once more.
    /// Within what is then left open, this node's clock is believed.
    async fn read_store(&self, mut old: Option<Object>) -> Result<Object, StoreError> {
        let mut is_last = false;
        loop {
            let began = Instant::now();
            let new = self.rewrite(old.as_ref(), decode(self.seal, old.as_ref()).as_ref()).await?;
            let open = Some(began.elapsed()).filter(|&it| it > JITTER).unwrap_or_default();
            if is_last || open.is_zero() {
                let latest = new.modified.saturating_add(open.as_nanos() as i64);
                self.state.lock().sources.hear_store(self.env.wall_nanos().clamp(new.modified, latest));
                return Ok(new);
            }
            (old, is_last) = (Some(new), true);
        }
    }

    /// Returns an object that was put after `old` was read: ours, or a rival's, which serves as well.
    async fn rewrite(&self, old: Option<&Object>, record: Option<&Record>) -> Result<Object, StoreError> {
        let (body, began) = (encode(self.seal, record, self.env.random()), Instant::now());
        match old {
            Some(old) => drop(self.bucket.swap(KEY, &old.version, body.clone().into()).await?),
            None => drop(self.bucket.create(KEY, body.clone().into()).await?),
        }
        let object = self.bucket.get(KEY).await?;
        let object = object.ok_or_else(|| StoreError::Unavailable(format!("{KEY} has vanished")))?;
        let mut state = self.state.lock();
        state.put_at = Some(began);
        if began.elapsed() < PROMPT && object.body == body {
            state.sources.check_drift(object.modified);
        }
        Ok(object)
    }
}

/// For a command outside the cluster: a time that has passed, however the clocks have jumped. While nodes run it is under a
/// minute old, besides the jumps that are not confirmed.
pub async fn time_passed(bucket: &Bucket, cluster: ClusterId) -> Result<Option<i64>, StoreError> {
    Ok(decode(seal(cluster), bucket.get(KEY).await?.as_ref()).as_ref().map(Record::confirmed))
}

/// Keeps the record current even while nothing can expire, so that a wrong clock is known for one later.
async fn keep_current(clock: Arc<Clock>) {
    loop {
        insist(&clock.env, "compare clocks with the store", || clock.catch_up()).await;
        let mut backoff = Backoff::new(ENTER_AGAIN, READ_EVERY);
        while clock.state.lock().is_left_out {
            sleep(backoff.next_pause(&clock.env)).await;
            let _alone = clock.reading.lock().await;
            // After a failure, the next turn does it.
            let _ = clock.read().await;
        }
        sleep(clock.env.jitter(READ_EVERY)).await;
    }
}

/// While this node is the oldest member, moves the record for a new one whose clock is far ahead of it. That one
/// answers no query by a retention until it has seen the record move.
async fn greet_joiners(clock: Arc<Clock>) {
    let me = clock.log.incarnation();
    let (mut catalogs, mut greeted) = (clock.log.subscribe_topology(), me);
    while catalogs.changed().await.is_ok() {
        let catalog = clock.log.current();
        let joiners = catalog.members_between(greeted, Incarnation(u64::MAX));
        let latest = joiners.inspect(|it| greeted = it.incarnation).map(|it| it.joined_at).max();
        let recorded = clock.state.lock().sources.recorded();
        let is_far_ahead =
            latest.zip(recorded).is_some_and(|(at, old)| at > old && distance(at, old) > TOLERANCE);
        if is_far_ahead && catalog.members().next().is_some_and(|oldest| oldest.incarnation == me) {
            for pause in GREETING_PAUSES {
                sleep(pause).await;
                let _alone = clock.reading.lock().await;
                // After a failure, the regular readings are left to do it.
                let _ = clock.read_and_record(Duration::ZERO).await;
            }
        }
    }
}
