//! Which time to believe, given clocks that may disagree. No I/O.
//!
//! There are three sources: this node's wall clock, the store's, and the *count*, which is the time last
//! recorded in the bucket plus the time that this process has run since. The middle one is believed, so one
//! that is wrong, either way, changes nothing.
//!
//! A node and the store may be on one machine, and then their clocks are one source. When both leave the
//! count far behind, either that clock is wrong or the cluster was stopped, and nothing can tell which. So
//! the count follows only once the jump has stood for a while, and rows are destroyed by it only once the operator has
//! confirmed it. A machine that has not been restarted knows the length of a stop, so there the count runs through it.
//!
//! A node that starts while the record is old, as it is after an outage of the store, sees the same jump. A member
//! that was there before knows better, so the new node waits for it to move the record.

use std::time::Duration;

use tokio::time::Instant;

use crate::record::Record;

/// Clocks this close agree. Rows are destroyed this long after they expire, so such an error loses none.
pub(super) const TOLERANCE: Duration = Duration::from_secs(60);
/// The store's clock is read again at each reading, which takes a put, while this node's is further from it than this.
pub(super) const NEAR: Duration = Duration::from_secs(5);
/// More than a prompt reading of the store's clock can be off, even in S3's whole seconds.
pub(super) const JITTER: Duration = Duration::from_secs(3);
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
    /// The count when it was first seen.
    from: i64,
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
    /// How much of the count it has by jumps that the operator has not confirmed.
    unconfirmed: i64,
    /// The count has run through the time before this process began, so a jump is no stop.
    is_unbroken: bool,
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

    /// Takes a time that the store's clock has just shown. An estimate that fits it is kept, so that a drift adds up.
    pub fn hear_store(&mut self, nanos: i64) {
        self.store.take_if(|estimate| distance(estimate.now(), nanos) > JITTER);
        self.store.get_or_insert_with(|| Steady::new(nanos));
    }

    /// Takes a time that the store's clock has shown within the last second or two.
    ///
    /// The count, the wall clock and the estimate of the store's clock all run on this machine's oscillator, so they
    /// drift as one. If they have gained on the store's clock, the count is set back with the estimate. Which of two
    /// oscillators is wrong cannot be told, and the slower one loses no rows.
    pub fn check_drift(&mut self, store: i64) {
        let gain = self.store().map_or(0, |estimate| estimate.saturating_sub(store));
        if gain > 0 && (JITTER..=TOLERANCE).contains(&distance(gain, 0)) {
            self.count = self.count.map(|count| Steady::new(count.now() - gain));
        }
        self.hear_store(store);
    }

    /// The count, and how much of it is unconfirmed.
    pub fn count(&self) -> Option<(i64, i64)> {
        Some((self.count?.now(), self.unconfirmed))
    }

    /// Takes the record, with its age if this machine knows that.
    pub fn hear(&mut self, record: &Record, age: Option<Duration>, wall: i64) {
        // Copies of a running virtual machine share its boot ID. So an uptime must not side with one wrong clock.
        let early = self.walls(wall).map_or(wall, |(early, _)| early);
        let is_possible = |&now: &i64| now <= early || distance(now, early) <= TOLERANCE;
        let now = age.map(|age| record.time.saturating_add(age.as_nanos() as i64));
        let now = now.filter(|now| self.recorded.is_none() && is_possible(now));
        self.hear_record(record.time);
        if let Some(now) = now {
            Steady::raise(&mut self.count, now);
            (self.is_unbroken, self.is_current) = (true, true);
        }
        if record.is_no_stop {
            (self.is_unbroken, self.is_current) = (true, true);
        }
        // A count that is far ahead of the record may have made a jump that is not recorded yet.
        let is_ahead = self.count.is_some_and(|count| distance(count.now(), record.time) > TOLERANCE);
        self.unconfirmed = record.unconfirmed.max(if is_ahead { self.unconfirmed } else { 0 });
    }

    /// Believes the wall clocks at once, and for good.
    pub fn confirm(&mut self, wall: i64) {
        if let Some((count, (early, late))) = self.count.zip(self.walls(wall)) {
            self.count = Some(Steady::new(count.now().clamp(early, late)));
        }
        (self.jump, self.unconfirmed, self.is_current) = (None, 0, true);
    }

    /// Takes the time that is recorded in the bucket. It falls only if a node has believed a jump back.
    fn hear_record(&mut self, nanos: i64) {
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
            let (mut from, mut since) = (count, Instant::now());
            if let Some(jump) = jump.filter(|jump| jump.forward == forward) {
                // A second jump does not inherit the standing of the first.
                let first = jump.to.now();
                from = jump.from;
                (middle, since) = (if forward { first.min(middle) } else { first.max(middle) }, jump.since);
            }
            if windlass_base::obeys("A jump of both clocks must stand")
                && since.elapsed() < LONGEST_DOUBT.min(distance(middle, count))
            {
                self.jump = Some(Jump { from, to: Steady::new(middle), forward, since });
                return Some(count);
            }
            self.unconfirmed = self.unconfirmed.saturating_add(middle.saturating_sub(count)).max(0);
        }
        (self.count, self.is_current) = (Some(Steady::new(middle)), true);
        Some(middle)
    }

    /// How far both wall clocks are from the count, while that is not believed.
    pub fn doubted(&self) -> Option<Duration> {
        Some(distance(self.jump.as_ref()?.to.now(), self.count?.now()))
    }

    /// The present as a user means it: `wall` if the store's clock bears it out, and else the one of the two that is
    /// nearer to the count. The count itself would not do, since it lags by as much as the record did.
    pub fn present(&self, wall: i64) -> Option<i64> {
        let store = self.store()?;
        if distance(wall, store) <= NEAR {
            return Some(wall);
        }
        let count = self.count?.now();
        Some(if distance(count, wall) <= distance(count, store) { wall } else { store })
    }

    /// The present to the second, for what ends soon after it begins. The count lags by as much as the record did, so
    /// it only says which wall clock is wrong. Where it cannot, the store's is the one that all nodes share.
    pub fn exact(&self, wall: i64) -> Option<i64> {
        let store = self.store()?;
        let blames_store = |count| distance(count, store) > TOLERANCE.max(distance(count, wall));
        let is_right = distance(wall, store) <= NEAR || self.count.map(Steady::now).is_some_and(blames_store);
        Some(if is_right { wall } else { store })
    }

    /// The count, while both wall clocks have jumped back from it, and not merely by as much as they had jumped ahead.
    pub fn before_setback(&self) -> Option<i64> {
        let (count, to) = (self.count?.now(), self.jump.as_ref().filter(|jump| !jump.forward)?.to.now());
        (distance(count.saturating_sub(self.unconfirmed), to) > TOLERANCE).then_some(count)
    }

    /// The time for decisions that cannot be undone.
    pub fn settled(&self, wall: i64) -> Option<i64> {
        let (early, late) = self.walls(wall)?;
        let count =
            self.count.filter(|_| windlass_base::obeys("Expiry never goes back before the recorded time"));
        Some(count.map_or(early, |count| count.now().min(late)))
    }

    /// [`Self::settled`] less the jumps that nobody has confirmed, and no later than `wall`.
    pub fn confirmed(&self, wall: i64) -> Option<i64> {
        let unmoved = self.count().map_or(wall, |(count, unconfirmed)| count.saturating_sub(unconfirmed));
        Some(self.settled(wall)?.min(unmoved).min(wall))
    }

    /// The time for queries. It follows a jump at once if every member's clock had made it by the time that
    /// member joined, as after a stop of the whole cluster. `first_join` is the earliest of those times.
    pub fn shown(&mut self, wall: i64, first_join: i64) -> Option<i64> {
        let (early, _) = self.walls(wall)?;
        if self.is_unbroken && self.jump.is_some() {
            return self.settled(wall);
        }
        let passed =
            self.jump_ahead().filter(|_| self.all_joined_after_jump(first_join)).unwrap_or(first_join);
        Some(self.settled(wall)?.max(early.min(Steady::raise(&mut self.members, passed))))
    }

    /// Whether the count may only be old, and some member may know. Then this node must neither hide rows by it nor
    /// record it.
    pub fn awaits_record(&self, first_join: i64) -> bool {
        !self.is_current && self.jump_ahead().is_some() && !self.all_joined_after_jump(first_join)
    }

    pub fn jump_ahead(&self) -> Option<i64> {
        self.jump.as_ref().filter(|jump| jump.forward).map(|jump| jump.to.now())
    }

    pub fn all_joined_after_jump(&self, first_join: i64) -> bool {
        self.jump.as_ref().is_some_and(|jump| {
            !self.is_unbroken && first_join > jump.from && distance(first_join, jump.from) > TOLERANCE
        })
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
    async fn after_a_stop_of_just_over_a_minute_nobody_waits_for_the_record() {
        let joined = HOUR / 3600 * 63;
        let mut it = started(0, joined);
        advance(Duration::from_secs(10)).await;
        it.weigh(joined + HOUR / 360);
        assert!(it.doubted().is_some() && !it.awaits_record(joined));
    }

    #[tokio::test(start_paused = true)]
    async fn a_machine_that_gains_time_goes_by_the_store() {
        const GAIN: i64 = HOUR / 360;
        let mut it = started(0, 0);
        for hours in 1..100 {
            advance(Duration::from_secs(3600)).await;
            let (wall, store) = (hours * HOUR, hours * (HOUR - GAIN));
            it.check_drift(store);
            it.weigh(wall);
            assert_eq!([it.shown(wall, 0), it.settled(wall), it.exact(wall)], [Some(store); 3]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_machine_that_has_kept_running_tells_a_stop_from_a_wrong_clock() {
        for wall in [HOUR, YEAR] {
            let mut it = Sources::default();
            it.hear(
                &Record { time: 0, unconfirmed: 0, is_no_stop: false, uptimes: Vec::new() },
                Some(Duration::from_secs(3600)),
                wall,
            );
            it.hear_store(wall);
            it.weigh(wall);
            assert_eq!((it.shown(wall, wall), it.count()), (Some(HOUR), Some((HOUR, 0))));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_machine_takes_the_word_of_one_that_knows_a_jump_from_a_stop() {
        let mut it = Sources::default();
        it.hear_store(YEAR);
        it.hear(&Record { time: 0, unconfirmed: 0, is_no_stop: true, uptimes: Vec::new() }, None, YEAR);
        it.weigh(YEAR);
        assert_eq!(it.shown(YEAR, YEAR), Some(0));
    }

    #[tokio::test(start_paused = true)]
    async fn an_uptime_that_passes_either_wall_clock_does_not_back_the_other() {
        for (store, wall) in [(0, HOUR), (HOUR, 0)] {
            let mut it = Sources::default();
            it.hear_store(store);
            it.hear(
                &Record { time: 0, unconfirmed: 0, is_no_stop: false, uptimes: Vec::new() },
                Some(Duration::from_secs(3000)),
                wall,
            );
            assert_eq!((it.weigh(wall), it.shown(wall, wall)), (Some(0), Some(0)));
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
        // Nor does a count that lags, or a store that is only a little off, move it.
        let second = HOUR / 3600;
        assert_eq!(sources.present(YEAR + 20 * second), Some(YEAR + 20 * second));
        sources.hear_store(YEAR + 40 * second);
        assert_eq!(sources.present(YEAR), Some(YEAR));
    }
}
