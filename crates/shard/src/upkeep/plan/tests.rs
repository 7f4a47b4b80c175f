//! Random histories of one shard's agenda.

use std::collections::BTreeMap;

use windlass_base::Env;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const WAITS: Waits = Waits {
    flush_interval: Duration::from_secs(60),
    first_merge: Duration::from_secs(2),
    renewal: Duration::from_secs(600),
    erasure: Duration::from_secs(15),
    retry: Duration::from_secs(10),
};
/// Each other job goes once at most before one that is ready, with a step of an erasure before it.
const MOST_PASSES: usize = 2 * Job::ALL.len();

struct Model {
    dice: Env,
    now: Instant,
    rested_at: Instant,
    agenda: Agenda,
    terms: Terms,
    stepping: Vec<Job>,
    /// The runs that have begun and not ended.
    open: Vec<Job>,
    /// The jobs of which a run must yet begin, because of an order, an erasure or a failure.
    owed: Vec<Job>,
    /// How often each job has been passed over in a row.
    passes: BTreeMap<Job, usize>,
    taken: Vec<Job>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let (now, terms) = (Instant::now(), Terms::default());
        let mut agenda = Agenda::new(now, WAITS, terms);
        let owed = vec![Erase, Merge, Renew, Warm, Sweep, Forget];
        owed[3..].iter().for_each(|&job| agenda.want(job, now));
        let (stepping, open, passes, taken) = Default::default();
        Self {
            dice: Env::seeded(seed),
            now,
            rested_at: now,
            agenda,
            terms,
            stepping,
            open,
            owed,
            passes,
            taken,
        }
    }

    fn roll(&self, sides: usize) -> usize {
        (self.dice.random() % sides as u64) as usize
    }

    fn note(&mut self, event: Event) {
        self.agenda.note(self.now, event);
    }

    /// Takes all steps that are due, checks each choice, and returns when to look again.
    fn advance(&mut self) -> Option<Instant> {
        loop {
            let step = match self.agenda.next(self.now, self.rested_at) {
                Next::Step(step) => step,
                Next::Wait(until) => {
                    assert!(until.is_none_or(|it| it > self.now), "the executor would spin");
                    return until;
                }
            };
            self.check(step);
            self.agenda.begin(self.now, self.rested_at, step);
            self.stepping.push(step.job);
            self.taken.push(step.job);
            if step.begins_run {
                self.open.push(step.job);
                self.owed.retain(|&job| job != step.job);
            }
        }
    }

    fn check(&mut self, Step { job, begins_run, .. }: Step) {
        assert!(!self.stepping.contains(&job));
        assert_eq!(begins_run, !self.open.contains(&job));
        assert!(job != RollUp || self.now >= self.rested_at, "it rolls up while its node rests");
        if !job.changes_manifest() {
            return;
        }
        assert!(!self.stepping.iter().any(|it| it.changes_manifest()), "two steps change the manifest");
        let is_erasing = self.open.contains(&Erase) || self.open.contains(&Sift);
        assert!(job != Bind || !is_erasing, "it binds what an erasure has opened");
        let last = self.taken.iter().copied().rfind(|it| it.changes_manifest());
        self.passes.remove(&job);
        for other in Job::ALL.into_iter().filter(|&it| it != job && it.changes_manifest()) {
            if self.agenda.ready_at(other, self.rested_at).is_none_or(|at| at > self.now) {
                continue;
            }
            let passes = self.passes.entry(other).or_default();
            *passes += 1;
            if other.waits_for().iter().all(|it| !self.open.contains(it)) {
                let is_its_turn = !last.is_some_and(|it| [Erase, Sift].contains(&it));
                assert!(other > Sift || job <= Sift || !is_its_turn, "{job:?} goes before {other:?}");
                assert!(!other.waits_for().is_empty() || *passes <= MOST_PASSES, "{other:?} starves");
            }
        }
    }

    fn end_step(&mut self, job: Job, outcome: Outcome) {
        self.stepping.retain(|&it| it != job);
        if !matches!(outcome, Outcome::More(_)) {
            self.open.retain(|&it| it != job);
        }
        if outcome == Outcome::Failed && ![Graft, Seal, Compact].contains(&job) {
            self.owed.push(if job == Erase { Sift } else { job });
        }
        self.note(Event::Stepped(job, outcome));
    }

    fn disturb(&mut self) {
        match self.roll(12) {
            0 | 1 => self.note(Event::Changed { is_leaving: self.roll(8) == 0 }),
            2 => {
                self.terms.invalidated = self.terms.invalidated.next();
                self.terms.has_rollups = self.roll(2) == 0;
                self.terms.shortest_retention = (self.roll(2) == 0).then_some(SECOND * 3600);
                self.owed.push(Erase);
                self.note(Event::Terms(self.terms));
            }
            3 => {
                let job = [Erase, Graft, Seal, Compact, Bind][self.roll(5)];
                self.owed.push(job);
                self.note(Event::Ordered(job));
            }
            4 => self.now += SECOND * [1, 10, 700][self.roll(3)],
            5 => self.rested_at = self.rested_at.max(self.now + SECOND * self.roll(30) as u32),
            _ if self.stepping.is_empty() => self.now += SECOND,
            _ => {
                let rest = SECOND * (self.roll(4) / 3) as u32;
                let outcomes = [Outcome::Done, Outcome::Failed, Outcome::Damaged];
                let outcome = outcomes.get(self.roll(7)).copied().unwrap_or(Outcome::More(rest));
                self.end_step(self.stepping[self.roll(self.stepping.len())], outcome);
            }
        }
    }

    /// Lets each run end at its next step, until nothing is left to do.
    fn settle(&mut self) {
        for _ in 0..10 * Job::ALL.len() {
            match (self.advance(), self.stepping.first()) {
                (_, Some(&job)) => self.end_step(job, Outcome::Done),
                (Some(until), None) => self.now = until,
                (None, None) => return,
            }
        }
        panic!("it does not settle: {:?}", &self.taken[self.taken.len().saturating_sub(20)..]);
    }
}

#[test]
fn an_agenda_puts_erasures_first_starves_nothing_and_settles() {
    for seed in 0..500 {
        let mut model = Model::new(seed);
        for _ in 0..model.roll(600) {
            model.advance();
            model.disturb();
        }
        model.terms.shortest_retention = None;
        model.note(Event::Terms(model.terms));
        model.settle();
        assert_eq!((&model.owed[..], &model.open[..]), (&[][..], &[][..]), "seed {seed}");
    }
}

#[test]
fn merges_go_on_during_an_endless_erasure_which_gets_every_second_step() {
    let mut model = Model::new(0);
    model.settle();
    model.taken.clear();
    model.note(Event::Ordered(Erase));
    for _ in 0..90 {
        model.note(Event::Changed { is_leaving: false });
        model.advance();
        let job = model.stepping[0];
        model.end_step(job, if job == Erase { Outcome::More(Duration::ZERO) } else { Outcome::Done });
    }
    let count = |job| model.taken.iter().filter(|&&it| it == job).count();
    assert_eq!((model.taken[0], count(Erase), count(Merge)), (Erase, 45, 45));
}

#[test]
fn a_shard_whose_rows_expire_is_looked_at_for_good() {
    let (mut model, period) = (Model::new(0), SECOND * 86400);
    model.note(Event::Terms(Terms { shortest_retention: Some(period), ..Terms::default() }));
    let (began, apart) = (model.now, windlass_catalog::expiry_step(period) + WAITS.erasure);
    while model.now < began + apart * 10 {
        match (model.advance(), model.stepping.first()) {
            (_, Some(&job)) => model.end_step(job, Outcome::Damaged),
            (until, None) => model.now = until.expect("it looks again"),
        }
    }
    assert_eq!(model.taken.iter().filter(|&&job| job == Erase).count(), 10);
}
