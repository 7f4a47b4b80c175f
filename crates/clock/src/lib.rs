//! The time by which rows expire. No one wall clock decides it: see [`sources`].
//!
//! The cluster keeps one small object that holds a time which has certainly passed. Its date of
//! modification is how a node reads the store's clock. Rows are destroyed only by a time that is recorded
//! there, and a new owner reads it before it answers. So an owner whose clock is behind still hides all
//! that its predecessor destroyed, which matters because a rewrite may drop an expired overwrite and leave
//! the value under it in an older segment.

mod sources;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use windlass_base::metrics::Gauge;
use windlass_base::{ClusterId, Env, Incarnation, Level, Reader, Seal, Writer, insist};
use windlass_blob::{Bucket, Object, StoreError};
use windlass_catalog::{Catalog, Member};
use windlass_log::{Log, LogError};

use self::sources::{NEAR, Sources, Steady, TOLERANCE, distance};

const KEY: &str = "cluster/time";
/// With [`RECORD_EVERY`], this keeps the record within [`TOLERANCE`] of the present.
const READ_EVERY: Duration = Duration::from_secs(30);
/// The whole cluster puts the record about this often at most.
const RECORD_EVERY: Duration = Duration::from_secs(10);
/// A wall clock that has moved this much more or less than the monotonic one was set, or the machine has slept.
const STEP: Duration = Duration::from_secs(1);
/// How long tokens wait for a reading, from when the first of them needs it.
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
    /// This node's wall clock when the last complete reading began.
    wall: Option<Steady>,
    /// Since when tokens have needed a newer reading.
    wall_doubted: Option<Instant>,
    /// This node's wall clock when it first read the record.
    first_read: Option<i64>,
    /// A recorded time, after which the catalog's tail was read.
    destroyable: Option<i64>,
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

    /// What `now()` means in a statement that erases, where too early is as bad as too late. `None` if this node's
    /// clock and the store's have never agreed, since nothing then says which is wrong.
    pub async fn present(&self) -> Result<Option<i64>, Error> {
        let _alone = self.reading.lock().await;
        self.read().await?;
        Ok(self.state.lock().sources.present(self.env.wall_nanos()))
    }

    /// The time by which tokens expire. While the wall clock is unchecked, it is the latest that any source shows.
    pub fn for_tokens(&self) -> i64 {
        let (state, wall) = (self.state.lock(), self.env.wall_nanos());
        let exact = state.sources.exact(wall).unwrap_or(wall);
        if state.has_reading_for(wall) { exact } else { exact.max(wall) }
    }

    /// Takes a reading unless there has been one since this node's wall clock last stepped, as there mostly has. If none
    /// can be had soon, the clock stays unchecked until the regular readings succeed: tokens do not depend on the record.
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
    }

    /// Takes a new reading unless the last is recent. Only a reading moves [`Self::for_destroying`].
    pub async fn catch_up(&self) -> Result<(), Error> {
        let _alone = self.reading.lock().await;
        if self.state.lock().read_at.is_some_and(|at| at.elapsed() < RECORD_EVERY) {
            return Ok(());
        }
        self.read().await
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
            let rewritten = self.rewrite(object.as_ref(), decode(self.seal, object.as_ref())).await?;
            self.state.lock().sources.hear_store(rewritten.modified);
            object = Some(rewritten);
        }
        let mut recorded = decode(self.seal, object.as_ref());
        let count = self.weigh(recorded);
        let is_due = |count: &i64| {
            recorded.is_none_or(|old| distance(*count, old) > if *count > old { age } else { TOLERANCE })
        };
        if let Some(count) = count.filter(is_due).filter(|_| !self.awaits_record()) {
            recorded = decode(self.seal, Some(&self.rewrite(object.as_ref(), Some(count)).await?));
        }
        let settled = self.state.lock().sources.settled(self.env.wall_nanos());
        if windlass_base::obeys("The tail is read before rows are destroyed") {
            self.log.fresh().await?;
        }
        let mut state = self.state.lock();
        (state.met, state.read_at, state.wall, state.destroyable) =
            (Some(demands), Some(Instant::now()), Some(wall), recorded.min(settled));
        state.wall_doubted = None;
        Ok(())
    }

    fn weigh(&self, recorded: Option<i64>) -> Option<i64> {
        let (wall, State { sources, first_read, .. }) = (self.env.wall_nanos(), &mut *self.state.lock());
        first_read.get_or_insert(wall);
        recorded.into_iter().for_each(|time| sources.hear_record(time));
        let count = sources.weigh(wall);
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
                 wrong, set it now: retention will destroy rows by it once it has stood for as long as the jump, \
                 or 6 hours"
            );
        }
        count
    }

    /// Returns an object that was put after `old` was read: ours, or a rival's, which serves as well.
    async fn rewrite(&self, old: Option<&Object>, time: Option<i64>) -> Result<Object, StoreError> {
        let body = encode(self.seal, time, self.env.random());
        match old {
            Some(old) => drop(self.bucket.swap(KEY, &old.version, body.into()).await?),
            None => drop(self.bucket.create(KEY, body.into()).await?),
        }
        self.bucket.get(KEY).await?.ok_or_else(|| StoreError::Unavailable(format!("{KEY} has vanished")))
    }
}

/// Keeps the record current even while nothing can expire, so that a wrong clock is known for one later.
async fn keep_current(clock: Arc<Clock>) {
    loop {
        insist(&clock.env, "compare clocks with the store", || clock.catch_up()).await;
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

/// A binary that does not know the record never opens it, so it needs no level.
fn seal(cluster: ClusterId) -> Seal {
    Seal { magic: *b"WLTM", level: Level(0), cluster }
}

/// The nonce makes each put differ from the last, as a compare-and-set needs.
fn encode(seal: Seal, time: Option<i64>, nonce: u64) -> Vec<u8> {
    seal.wrap(|body| {
        body.put_option(time, Writer::put_i64);
        body.put_u64(nonce);
    })
}

/// A damaged record counts as none, and is overwritten.
fn decode(seal: Seal, object: Option<&Object>) -> Option<i64> {
    let (_, body) = seal.open(&object?.body).ok()?;
    Reader::new(body).option(Reader::i64).ok()?
}

#[cfg(test)]
mod tests {
    use windlass_blob::Version;

    use super::*;

    #[test]
    fn the_record_is_pinned() {
        let bytes = encode(seal(ClusterId(7)), Some(258), 3);
        assert_eq!(bytes[..7], *b"WLTM\0\0\x07");
        assert_eq!(bytes[26..], [1, 2, 1, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0]);
        let object = Object { body: bytes.into(), version: Version("".into()), modified: 0 };
        assert_eq!([7, 8].map(|id| decode(seal(ClusterId(id)), Some(&object))), [Some(258), None]);
    }
}
