//! Which time to believe, given clocks that may disagree. No I/O.
//!
//! There are three sources: this node's wall clock, the store's, and the *count*, which is the time last
//! recorded in the bucket plus the time that this process has run since. The middle one is believed, so one
//! that is wrong, either way, changes nothing.
//!
//! A node and the store may be on one machine, and then their clocks are one source. When both leave the
//! count far behind, either that clock is wrong or the cluster was stopped, and nothing can tell which. So
//! the count follows only once the jump has stood for a while.
//!
//! A node that starts while the record is old, as it is after an outage of the store, sees the same jump. A member
//! that was there before knows better, so the new node waits for it to move the record.

use std::time::Duration;

use tokio::time::Instant;

/// Clocks this close agree. Rows are destroyed this long after they expire, so such an error loses none.
pub(super) const TOLERANCE: Duration = Duration::from_secs(60);
/// The store's clock is read again, which takes a put, only while this node's is further from it than this.
pub(super) const NEAR: Duration = Duration::from_secs(5);
/// A jump must stand for as long as it is large, or for this long: time for someone to mend a clock.
const LONGEST_DOUBT: Duration = Duration::from_secs(6 * 3600);

/// A time, in nanoseconds since 1970, that goes on by the monotonic clock.
#[derive(Clone, Copy)]
pub(super) struct Steady {
    nanos: i64,
    at: Instant,
}

impl Steady {
    pub fn new(nanos: i64) -> Self {
        Self { nanos, at: Instant::now() }
    }

    pub fn now(self) -> i64 {
        self.nanos.saturating_add(self.at.elapsed().as_nanos() as i64)
    }

    /// Moves `clock` forward to `nanos` if it is behind that, and reads it.
    fn raise(clock: &mut Option<Self>, nanos: i64) -> i64 {
        clock.take_if(|clock| clock.now() < nanos);
        clock.get_or_insert_with(|| Self::new(nanos)).now()
    }
}

/// A time that both wall clocks support, far from the count.
struct Jump {
    to: Steady,
    forward: bool,
    since: Instant,
}

/// Each method takes this node's wall clock as `wall`.
#[derive(Default)]
pub(super) struct Sources {
    store: Option<Steady>,
    /// Begins when the two wall clocks first agree, in the life of the cluster.
    count: Option<Steady>,
    recorded: Option<i64>,
    jump: Option<Jump>,
    /// The count has been near the wall clocks, or another node has moved the record. So it is not merely old.
    is_current: bool,
    /// A time that the clock of every member has passed.
    members: Option<Steady>,
}

pub(super) fn distance(a: i64, b: i64) -> Duration {
    Duration::from_nanos(a.abs_diff(b))
}

impl Sources {
    pub fn store(&self) -> Option<i64> {
        self.store.map(Steady::now)
    }

    pub fn recorded(&self) -> Option<i64> {
        self.recorded
    }

    /// Takes a time that the store's clock has just shown.
    pub fn hear_store(&mut self, nanos: i64) {
        self.store = Some(Steady::new(nanos));
    }

    /// Takes the time that is recorded in the bucket. It falls only if a node has believed a jump back.
    pub fn hear_record(&mut self, nanos: i64) {
        self.is_current |= self.recorded.is_some_and(|before| before != nanos);
        if self.recorded.replace(nanos) > Some(nanos) {
            self.count = None;
        }
        if windlass_base::obeys("Expiry needs the store's clock too") {
            Steady::raise(&mut self.count, nanos);
        }
    }

    /// Moves the count towards the wall clocks as far as is safe, and returns it.
    pub fn weigh(&mut self, wall: i64) -> Option<i64> {
        let (early, late) = self.walls(wall)?;
        let Some(count) = self.count.map(Steady::now) else {
            self.count = (distance(early, late) <= TOLERANCE).then(|| Steady::new(early));
            self.is_current = true;
            return self.count.map(Steady::now);
        };
        let mut middle = count.clamp(early, late);
        let jump = self.jump.take();
        if distance(middle, count) > TOLERANCE {
            let forward = middle > count;
            let mut since = Instant::now();
            if let Some(jump) = jump.filter(|jump| jump.forward == forward) {
                // A second jump does not inherit the standing of the first.
                let first = jump.to.now();
                (middle, since) = (if forward { first.min(middle) } else { first.max(middle) }, jump.since);
            }
            if windlass_base::obeys("A jump of both clocks must stand")
                && since.elapsed() < LONGEST_DOUBT.min(distance(middle, count))
            {
                self.jump = Some(Jump { to: Steady::new(middle), forward, since });
                return Some(count);
            }
        }
        (self.count, self.is_current) = (Some(Steady::new(middle)), true);
        Some(middle)
    }

    /// How far both wall clocks are from the count, while that is not believed.
    pub fn doubted(&self) -> Option<Duration> {
        Some(distance(self.jump.as_ref()?.to.now(), self.count?.now()))
    }

    /// The present as a user means it: `wall` if the store's clock bears it out, and else the middle source.
    pub fn present(&self, wall: i64) -> Option<i64> {
        let (early, late) = self.walls(wall)?;
        if distance(early, late) <= NEAR {
            return Some(wall);
        }
        self.count.map(|count| count.now().clamp(early, late))
    }

    /// The present to the second, for what ends soon after it begins. The count lags by as much as the record did, so
    /// it only says which wall clock is wrong. Where it cannot, the store's is the one that all nodes share.
    pub fn exact(&self, wall: i64) -> Option<i64> {
        let store = self.store()?;
        let blames_store = |count| distance(count, store) > TOLERANCE.max(distance(count, wall));
        let is_right = distance(wall, store) <= NEAR || self.count.map(Steady::now).is_some_and(blames_store);
        Some(if is_right { wall } else { store })
    }

    /// The time for decisions that cannot be undone.
    pub fn settled(&self, wall: i64) -> Option<i64> {
        let (early, late) = self.walls(wall)?;
        let count =
            self.count.filter(|_| windlass_base::obeys("Expiry never goes back before the recorded time"));
        Some(count.map_or(early, |count| count.now().min(late)))
    }

    /// The time for queries. It follows a jump at once if every member's clock had made it by the time that
    /// member joined, as after a stop of the whole cluster. `first_join` is the earliest of those times.
    pub fn shown(&mut self, wall: i64, first_join: i64) -> Option<i64> {
        let (early, _) = self.walls(wall)?;
        let passed =
            self.jump_ahead().filter(|_| self.all_joined_after_jump(first_join)).unwrap_or(first_join);
        Some(self.settled(wall)?.max(early.min(Steady::raise(&mut self.members, passed))))
    }

    /// Whether the count may only be old, and some member may know. Then this node must neither hide rows by it nor
    /// record it.
    pub fn awaits_record(&self, first_join: i64) -> bool {
        !self.is_current && self.jump_ahead().is_some() && !self.all_joined_after_jump(first_join)
    }

    fn jump_ahead(&self) -> Option<i64> {
        self.jump.as_ref().filter(|jump| jump.forward).map(|jump| jump.to.now())
    }

    fn all_joined_after_jump(&self, first_join: i64) -> bool {
        self.count
            .map(Steady::now)
            .is_some_and(|count| first_join > count && distance(first_join, count) > TOLERANCE)
    }

    fn walls(&self, wall: i64) -> Option<(i64, i64)> {
        let store =
            if windlass_base::obeys("Expiry needs the store's clock too") { self.store()? } else { wall };
        Some((store.min(wall), store.max(wall)))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const HOUR: i64 = 3_600_000_000_000;
    const YEAR: i64 = 8760 * HOUR;

    /// Lets an hour pass, with both wall clocks then reading `wall`.
    async fn hour(sources: &mut Sources, wall: i64) -> Option<i64> {
        advance(Duration::from_secs(3600)).await;
        sources.hear_store(wall);
        sources.weigh(wall)
    }

    fn started(recorded: i64, wall: i64) -> Sources {
        let mut sources = Sources::default();
        sources.hear_record(recorded);
        sources.hear_store(wall);
        sources.weigh(wall);
        sources
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_long_stop_queries_move_on_at_once_and_the_count_hours_later() {
        let mut it = started(0, YEAR);
        assert_eq!((it.shown(YEAR, -HOUR), it.settled(YEAR)), (Some(0), Some(0)));
        assert_eq!((it.shown(YEAR, YEAR), it.settled(YEAR)), (Some(YEAR), Some(0)));
        for hours in 1..6 {
            assert_eq!(hour(&mut it, YEAR + hours * HOUR).await, Some(hours * HOUR));
        }
        assert_eq!(hour(&mut it, YEAR + 6 * HOUR).await, Some(YEAR + 6 * HOUR));
    }

    #[tokio::test(start_paused = true)]
    async fn one_wrong_clock_and_a_lagging_record_leave_the_exact_time_right() {
        const SECOND: i64 = HOUR / 3600;
        let wrong_here = [-HOUR, -20 * SECOND, 20 * SECOND, HOUR].map(|wall| (wall, 0));
        for (wall, store) in wrong_here.into_iter().chain([(0, -HOUR), (0, HOUR), (0, SECOND)]) {
            let mut it = Sources::default();
            it.hear_record(-30 * SECOND);
            it.hear_store(store);
            it.weigh(wall);
            assert_eq!(it.exact(wall), Some(0), "{wall} {store}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_joins_later_after_a_long_stop_does_not_lag() {
        assert_eq!(started(0, YEAR + HOUR).shown(YEAR + HOUR, YEAR), Some(YEAR + HOUR));
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_record_is_not_believed_until_an_older_member_has_moved_it() {
        for moved_to in [HOUR, 1] {
            let mut it = started(0, HOUR);
            assert!(it.awaits_record(-HOUR) && !it.awaits_record(HOUR));
            it.hear_record(moved_to);
            it.weigh(HOUR);
            assert_eq!((it.awaits_record(-HOUR), it.shown(HOUR, -HOUR)), (false, Some(moved_to)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shared_clock_that_is_mended_in_time_leaves_no_trace() {
        for error in [YEAR, -YEAR] {
            let mut it = started(0, error);
            it.shown(error, error);
            assert_eq!(hour(&mut it, HOUR).await, Some(HOUR));
            assert_eq!((it.shown(HOUR, error), it.doubted()), (Some(HOUR), None));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_second_jump_must_stand_on_its_own() {
        let mut it = started(0, HOUR);
        assert_eq!(hour(&mut it, YEAR).await, Some(2 * HOUR));
        assert_eq!(hour(&mut it, YEAR + HOUR).await, Some(3 * HOUR));
    }

    #[tokio::test(start_paused = true)]
    async fn a_record_in_the_future_is_outvoted_and_then_given_up() {
        let (mut it, mut other) = (started(YEAR, 0), started(YEAR, 0));
        assert_eq!(it.shown(0, 0), Some(0));
        for hours in 1..6 {
            hour(&mut it, hours * HOUR).await;
        }
        assert_eq!(hour(&mut it, 6 * HOUR).await, Some(6 * HOUR));
        other.hear_record(6 * HOUR);
        assert_eq!(other.weigh(6 * HOUR), Some(6 * HOUR));
    }

    #[tokio::test(start_paused = true)]
    async fn the_count_does_not_begin_until_two_clocks_agree() {
        let mut it = Sources::default();
        it.hear_store(0);
        assert_eq!((it.weigh(-YEAR), it.weigh(YEAR), it.settled(YEAR)), (None, None, Some(0)));
        assert_eq!(it.weigh(1), Some(0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_present_survives_one_wrong_clock() {
        let mut sources = Sources::default();
        hour(&mut sources, YEAR).await;
        assert_eq!(sources.present(YEAR + 1), Some(YEAR + 1));
        assert_eq!([YEAR - HOUR, YEAR + HOUR].map(|wall| sources.present(wall)), [Some(YEAR); 2]);
        sources.hear_store(YEAR + HOUR);
        assert_eq!(sources.present(YEAR), Some(YEAR));
    }
}
