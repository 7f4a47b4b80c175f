//! Two ledgers against a model of what is stored, with writes that fail or report nothing, expiry, deletes, a cut link,
//! keepers that are replaced, cold starts, censuses that no write can wait for, and more series than the limit.

use super::*;
use crate::series::census::Tally;

const LIMIT: u64 = 12;
const TICK: Duration = Duration::from_millis(100);
/// In ticks.
const WRITE_TAKES: u64 = 40;
const SLOW_CENSUS: Duration = Duration::from_secs(5);

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 += 1;
        xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) % bound
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Faults {
    deletes: bool,
    expiry: bool,
    keepers: bool,
    /// Censuses are slow. The series that are stored at first then expire one by one, and rows that are written last.
    is_large: bool,
    /// So many are stored at first.
    stored: u64,
}

struct Keeper {
    who: Incarnation,
    ledger: Ledger,
    /// What the census that is under way has seen.
    census: Option<(Book, Count)>,
}

struct Write {
    keeper: Incarnation,
    request: Request,
    sent: Instant,
    /// What was stored when it was sent, and has been ever since.
    stored: HashSet<SeriesHash>,
    /// Its series, and all that have been stored at some time since it was sent.
    together: HashSet<SeriesHash>,
    /// Once it is let in: the edition then, its series, and those that it was promised.
    taken: Option<(Edition, Vec<SeriesHash>, Vec<SeriesHash>)>,
}

struct World {
    dice: Dice,
    faults: Faults,
    now: Instant,
    edition: Edition,
    /// With when each expires.
    stored: HashMap<SeriesHash, Instant>,
    keepers: [Keeper; 2],
    is_cut: bool,
    writes: Vec<Write>,
    numbers: u64,
    /// Lines that were let in and refused.
    answers: [usize; 2],
    /// Writes that had no answer in time.
    timeouts: usize,
}

fn series(number: u64) -> SeriesHash {
    SeriesHash::of_names("t", [("id", &*number.to_string())].into_iter())
}

impl World {
    fn new(seed: u64, faults: Faults) -> Self {
        let now = Instant::now();
        let keepers =
            [1, 2].map(|it| Keeper { who: Incarnation(it), ledger: Ledger::new(now), census: None });
        let (dice, (stored, is_cut, writes, answers)) = (Dice(seed << 32), Default::default());
        let mut world = Self {
            dice,
            faults,
            now,
            edition: Edition(0),
            stored,
            keepers,
            is_cut,
            writes,
            numbers: 2,
            answers,
            timeouts: 0,
        };
        for number in 0..faults.stored {
            let lasts = if faults.is_large { TICK * world.dice.below(1500) as u32 } else { FOR_GOOD };
            world.stored.insert(series(number), now + lasts);
        }
        world.introduce();
        world
    }

    fn introduce(&mut self) {
        for at in 0..2 {
            let fellow = self.keepers[1 - at].who;
            self.keepers[at].ledger.set_fellow(Some(fellow), LIMIT, self.now);
        }
    }

    fn replace(&mut self, at: usize) {
        self.numbers += 1;
        self.keepers[at] =
            Keeper { who: Incarnation(self.numbers), ledger: Ledger::new(self.now), census: None };
    }

    fn count(&mut self, at: usize) {
        let keeper = &mut self.keepers[at];
        if keeper.ledger.begin_census(self.edition, self.now) {
            let (mut tally, is_slow) = (Tally::new(), self.faults.is_large);
            for (&series, &until) in &self.stored {
                match until - self.now {
                    lasts if lasts < ENDING_WITHIN => tally.add_ending(series, lasts),
                    lasts => tally.add_lasting(series, lasts),
                }
            }
            let (book, lasts_until) = tally.into_book(self.now, SLOW_CENSUS * is_slow.into());
            keeper.census =
                Some((book, Count { edition: self.edition, began: Some(self.now), is_slow, lasts_until }));
        }
    }

    fn exchange(&mut self, from: usize) {
        let news = self.keepers[from].ledger.take_news(self.now);
        let receipt = (!self.is_cut).then(|| self.keepers[1 - from].ledger.hear(news.clone(), self.now));
        let receipt = receipt.filter(|_| !self.faults.keepers || self.dice.below(10) > 0);
        self.keepers[from].ledger.told(news, receipt, self.now, self.now);
    }

    fn send(&mut self, wanted: Vec<SeriesHash>, is_whole: bool) {
        self.numbers += 1;
        let forced = Promise {
            claim: (Incarnation(0), self.numbers),
            turn: 1,
            lasts: UNDER_WAY_FOR,
            series: Vec::new(),
        };
        let request = Request { forced, wanted, is_whole, waited: Duration::ZERO };
        // The second keeper is asked only while something is amiss.
        let keeper = self.keepers[usize::from(self.faults.keepers && self.dice.below(3) == 0)].who;
        let stored = HashSet::from_iter(self.stored.keys().copied());
        let together = stored.iter().chain(&request.wanted).copied().collect();
        self.writes.push(Write { keeper, request, sent: self.now, stored, together, taken: None });
    }

    /// Returns whether it goes on.
    fn judge(&mut self, write: &mut Write) -> bool {
        let Some(at) = self.keepers.iter().position(|it| it.who == write.keeper) else { return false };
        let (terms, wanted) = (Terms { limit: LIMIT, edition: self.edition }, &write.request.wanted);
        let ledger = &mut self.keepers[at].ledger;
        match ledger.judge(&write.request, terms, write.sent, self.now) {
            Step::Answer(Verdict::Decided { promised, refused }) => {
                let is_taken = |at: &usize| {
                    !refused.contains(&(*at as u32)) && (refused.is_empty() || !write.request.is_whole)
                };
                let taken = Vec::from_iter((0..wanted.len()).filter(is_taken).map(|at| wanted[at]));
                for &at in &refused {
                    assert!(!write.stored.contains(&wanted[at as usize]), "a stored series is refused");
                    assert!(
                        write.together.len() as u64 > LIMIT,
                        "a line is refused though all of its request fits"
                    );
                }
                self.answers = [self.answers[0] + taken.len(), self.answers[1] + refused.len()];
                write.taken = Some((self.edition, taken, promised));
                true
            }
            Step::Wait { census, .. } if self.now < write.sent + TICK * 20 => {
                if census {
                    self.count(at);
                }
                true
            }
            _ => {
                ledger.withdraw(&write.request, self.now);
                self.timeouts += 1;
                false
            }
        }
    }

    fn end(&mut self, write: Write, is_calm: bool) {
        let (edition, taken, promised) = write.taken.expect("it was let in");
        let lasts = if self.faults.expiry { TICK * (1 + self.dice.below(400)) as u32 } else { FOR_GOOD };
        let is_saved = edition == self.edition && (is_calm || self.dice.below(5) > 0);
        for series in taken.into_iter().filter(|_| is_saved) {
            let until = self.stored.entry(series).or_insert(self.now);
            *until = (*until).max(self.now + lasts);
        }
        let keeper = self.keepers.iter_mut().find(|it| it.who == write.keeper);
        if let Some(keeper) = keeper.filter(|_| is_calm || self.dice.below(8) > 0) {
            let saved = Vec::from_iter(is_saved.then_some(Saved { edition, lasts, series: promised }));
            let promises = vec![Promise { turn: 2, ..write.request.forced }];
            keeper.ledger.report(News { saved, promises, unseen_since: None }, self.now);
        }
    }

    fn disturb(&mut self) {
        match self.dice.below(400) {
            0..=2 if self.faults.deletes => {
                self.edition.0 += 1;
                self.stored.retain(|it, _| (it.0 >> 20).wrapping_add(self.edition.0) % 2 == 0);
            }
            3..=8 if self.faults.keepers => self.is_cut = !self.is_cut,
            // A fault that takes both books is a cold start.
            9 if self.faults.keepers => {
                let at = self.dice.below(2) as usize;
                if self.keepers[1 - at].ledger.book().is_some()
                    && self.keepers[1 - at].ledger.settled_at < self.now
                {
                    self.replace(at);
                    self.introduce();
                    self.is_cut = false;
                    (0..2).for_each(|from| self.exchange(from));
                }
            }
            10 if self.faults.keepers => {
                self.writes.clear();
                (0..2).for_each(|at| self.replace(at));
                self.introduce();
            }
            11..=100 => {
                let wanted =
                    Vec::from_iter((0..1 + self.dice.below(8)).map(|_| series(self.dice.below(3 * LIMIT))));
                let is_whole = self.dice.below(4) == 0;
                self.send(wanted, is_whole);
            }
            _ => {}
        }
    }

    fn tick(&mut self, is_calm: bool) {
        self.now += TICK;
        self.stored.retain(|_, until| *until > self.now);
        for mut write in std::mem::take(&mut self.writes) {
            write.stored.retain(|it| self.stored.contains_key(it));
            write.together.extend(self.stored.keys());
            let is_due = self.now >= write.sent + TICK * WRITE_TAKES as u32;
            match write.taken.is_some() {
                true if is_due || self.dice.below(4) == 0 => self.end(write, is_calm),
                true => self.writes.push(write),
                false if self.judge(&mut write) => self.writes.push(write),
                false => {}
            }
        }
        for at in 0..2 {
            if self.dice.below(3) == 0 {
                self.exchange(at);
            }
            let is_due = |it: &Count| !it.is_slow || it.began.is_some_and(|it| it + SLOW_CENSUS <= self.now);
            if let Some(counted) =
                self.keepers[at].census.take_if(|it| is_due(&it.1) && self.dice.below(4) == 0)
            {
                self.keepers[at].ledger.end_census(Some(counted), self.now);
            }
            if self.keepers[at].ledger.is_outdated(Terms { limit: LIMIT, edition: self.edition }, self.now)
                && self.dice.below(20) == 0
            {
                self.count(at);
            }
        }
    }
}

fn run(faults: Faults, most_stored: u64) {
    let mut answers = [0; 2];
    for seed in 0..300 {
        let mut world = World::new(seed, faults);
        for _ in 0..1500 {
            world.disturb();
            let before = world.stored.len() as u64;
            world.tick(false);
            assert!(
                world.stored.len() as u64 <= most_stored.max(before),
                "seed {seed}: {} are stored",
                world.stored.len()
            );
        }
        // With the faults at an end, all the room is to be had, and then lines are refused.
        (world.is_cut, world.faults) = (false, Faults::default());
        (0..600).for_each(|_| world.tick(true));
        let (before, refused) = (world.stored.len() as u64, world.answers[1]);
        for _ in 0..5 {
            world.send(Vec::from_iter((100..100 + 2 * LIMIT).map(series)), false);
            (0..50).for_each(|_| world.tick(true));
        }
        assert!(world.stored.len() as u64 == LIMIT.max(before) && world.answers[1] > refused, "seed {seed}");
        let is_clear = |it: &Keeper| {
            it.ledger.held.is_empty() && it.ledger.promised == 0 && it.ledger.fellow.unheard.is_empty()
        };
        assert!(world.keepers.iter().all(is_clear), "seed {seed}: a promise is left");
        answers = [0, 1].map(|at| answers[at] + world.answers[at]);
    }
    assert!(answers.iter().all(|&it| it > 50_000), "{answers:?}");
}

#[test]
fn no_line_is_refused_wrongly_and_the_limit_holds_through_failed_writes_and_deletes() {
    run(Faults { deletes: true, ..Faults::default() }, LIMIT);
}

#[test]
fn so_it_is_while_series_expire() {
    run(Faults { deletes: true, expiry: true, ..Faults::default() }, LIMIT);
}

#[test]
fn so_it_is_while_keepers_are_apart_or_replaced() {
    run(Faults { keepers: true, ..Faults::default() }, LIMIT);
}

/// Series that are in one keeper's book go on, though the other may have given their places away.
#[test]
fn with_both_no_line_is_refused_wrongly() {
    run(Faults { deletes: true, expiry: true, keepers: true, ..Faults::default() }, 2 * LIMIT);
}

#[test]
fn deleted_series_do_not_come_back_past_the_limit() {
    run(Faults { deletes: true, stored: 3 * LIMIT, ..Faults::default() }, LIMIT);
}

/// Series that are not written to meanwhile count for nothing until the census has ended.
#[test]
fn at_most_the_limit_of_them_come_back_during_a_slow_census() {
    let mut world = World::new(0, Faults { is_large: true, ..Faults::default() });
    world.stored = (0..10 * LIMIT).map(|it| (series(it), world.now + FOR_GOOD)).collect();
    (0..300).for_each(|_| world.tick(true));
    world.edition.0 += 1;
    world.stored.retain(|&it, _| it == series(0));
    for wanted in [0..10 * LIMIT, 0..1].into_iter().chain((1..10 * LIMIT).map(|it| it..it + 1)) {
        world.send(wanted.map(series).collect(), false);
    }
    world.tick(true);
    assert!(world.writes[1].taken.is_some(), "a stored series waits");
    (0..300).for_each(|_| world.tick(true));
    assert_eq!(world.stored.len() as u64, LIMIT);
}

#[test]
fn so_it_is_while_a_book_follows_expiry_by_itself() {
    run(Faults { deletes: true, is_large: true, stored: LIMIT, ..Faults::default() }, LIMIT);
}

#[test]
fn no_write_waits_for_a_slow_census_because_series_expire() {
    for (seed, stored) in (0..100).zip([LIMIT, 2 * LIMIT].into_iter().cycle()) {
        let mut world = World::new(seed, Faults { is_large: true, stored, ..Faults::default() });
        (0..400).for_each(|_| world.tick(true));
        // The last write comes after the last expiry, so that no place is left.
        for number in 100..126 {
            world.send(vec![series(number), series(number + 100)], false);
            (0..45).for_each(|_| world.tick(true));
        }
        assert!(world.timeouts == 0 && world.stored.len() as u64 == LIMIT, "seed {seed}");
    }
}
