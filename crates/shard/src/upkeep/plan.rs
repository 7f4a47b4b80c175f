//! Choosing a shard's next job. This does no I/O, and reads no clock.
//!
//! A *run* of a job takes one or more steps. Steps that change the manifest go one at a time. An erasure that is ready gets
//! the next of them, and then every second one, so one that takes hours lets merges through. Of the other jobs, that which has
//! been passed over most often goes first, and of equals the most urgent.

#[cfg(test)]
mod tests;

use std::time::Duration;

use tokio::time::Instant;
use windlass_base::Sequence;

/// A shard that has not changed for this many flush intervals is idle.
pub(super) const IDLE_INTERVALS: u32 = 10;
/// After this many it rolls up its open buckets too.
const OPEN_BUCKET_INTERVALS: u32 = 2;
/// A shard that was flushed for a move has left by then, and the move would have cut its merge short.
const MOVE_TIME: Duration = Duration::from_secs(5);
/// The newest rows that a final shortening erases may go a minute later, so the next look comes this soon.
const AFTER_A_SHORTENING: Duration = Duration::from_secs(120);

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Job {
    /// Frees the erased rows of all segments.
    Erase,
    /// The same for those that have not been looked at since, whose flush may have begun before an erasure.
    Sift,
    /// Carries out restores and undeletes. Only on order.
    Graft,
    /// Rolls up all that the catalog has closed. Only on order.
    Seal,
    RollUp,
    Merge,
    /// Merges as far as segments go. Only on order.
    Compact,
    /// The same for an idle shard, as far as its flushes have earned it.
    Settle,
    /// Puts old segments in volumes.
    Bind,
    /// Rewrites segments of the first format.
    Renew,
    /// Rewrites the segments of an earlier order for which a merge waits.
    Resort,
    /// Fetches the newest segments of an earlier owner.
    Warm,
    /// Deletes what earlier owners left unlisted.
    Sweep,
    /// Deletes the segments of the database's forgotten shards.
    Forget,
}

use Job::*;

impl Job {
    pub const ALL: [Self; 14] =
        [Erase, Sift, Graft, Seal, RollUp, Merge, Compact, Settle, Bind, Renew, Resort, Warm, Sweep, Forget];

    /// The others mostly wait for scans or the store, so each runs beside all else.
    pub fn changes_manifest(self) -> bool {
        self < Warm
    }

    fn is_erasure(self) -> bool {
        self <= Sift
    }

    /// Whether it waits while its node rests.
    fn is_paced(self) -> bool {
        self == RollUp
    }

    /// The jobs whose runs must end before its next step. An erasure opens volumes, and binds them again as it goes.
    fn waits_for(self) -> &'static [Self] {
        match self {
            Sift => &[Erase],
            Bind => &[Erase, Sift],
            _ => &[],
        }
    }

    /// What goes on after its failure. Whoever gives an order hears of that, and may give it again.
    fn retry(self) -> Option<Self> {
        match self {
            Erase => Some(Sift),
            Graft | Seal | Compact => None,
            other => Some(other),
        }
    }
}

/// A shard's waits. The caller adds the jitter, which spreads out shards that began together.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Waits {
    pub flush_interval: Duration,
    /// From the takeover. A shard that has only been lent, while its own node restarts, is gone again before this.
    pub first_merge: Duration,
    /// From the takeover too. By then routine merges have taken the small segments.
    pub renewal: Duration,
    /// From the takeover or a change of [`Terms`]. Deletes come in runs.
    pub erasure: Duration,
    pub retry: Duration,
}

/// What the catalog says of a shard's database, as far as that makes work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Terms {
    /// The last entry that erased rows or changed a rollup.
    pub invalidated: Sequence,
    pub shortest_retention: Option<Duration>,
    /// The databases whose segments it lists may have erased rows that are stamped below this.
    pub erased_by_lenders: Sequence,
    /// The last entry that shortened a retention for good.
    pub shortened: Option<Sequence>,
    pub has_rollups: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// It has new or mended segments. They may be of a flush for a planned move.
    Changed {
        is_leaving: bool,
    },
    /// The catalog may have changed.
    Terms(Terms),
    /// Somebody waits for a run that begins from now on.
    Ordered(Job),
    Stepped(Job, Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The run goes on, after a rest.
    More(Duration),
    Done,
    /// It has done all that it can without a missing or damaged object, whose return is a change.
    Damaged,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    Step(Step),
    /// Nothing until then, or until an event.
    Wait(Option<Instant>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub job: Job,
    pub begins_run: bool,
    /// No more rows are expected for the shard's open buckets.
    pub is_quiet: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Run {
    #[default]
    None,
    Stepping,
    ResumesAt(Instant),
}

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    /// When its next run is wanted.
    due: Option<Instant>,
    run: Run,
    /// The steps that have gone first while it was ready.
    passed: u32,
}

/// All that decides what one shard does next.
#[derive(Clone, Debug)]
pub(crate) struct Agenda {
    slots: [Slot; Job::ALL.len()],
    waits: Waits,
    terms: Terms,
    changed_at: Instant,
    shortened_at: Option<Instant>,
    /// Until its first erasure, all segments would count as new.
    sifts: bool,
    /// The last step that changed the manifest was an erasure's.
    has_just_erased: bool,
}

impl Agenda {
    pub fn new(now: Instant, waits: Waits, terms: Terms) -> Self {
        let mut agenda = Self {
            slots: Default::default(),
            waits,
            terms: Terms::default(),
            changed_at: now,
            shortened_at: None,
            sifts: false,
            has_just_erased: false,
        };
        agenda.want(Merge, now + waits.first_merge);
        agenda.want(Erase, now + waits.erasure);
        agenda.want(Renew, now + waits.renewal);
        agenda.note(now, Event::Terms(terms));
        agenda
    }

    /// Has a run of `job` begin by `at`, or as soon after as it can.
    pub fn want(&mut self, job: Job, at: Instant) {
        let due = &mut self.slots[job as usize].due;
        *due = Some(due.map_or(at, |due| due.min(at)));
    }

    pub fn note(&mut self, now: Instant, event: Event) {
        match event {
            Event::Changed { is_leaving } => {
                self.changed_at = now;
                self.slots[Settle as usize].due = None;
                if is_leaving {
                    self.slots[Merge as usize].due = Some(now + MOVE_TIME);
                } else {
                    self.want(Merge, now);
                }
                if self.sifts {
                    self.want(Sift, now);
                }
                if self.terms.has_rollups {
                    self.want(RollUp, now);
                }
            }
            Event::Terms(terms) if terms == self.terms => {}
            Event::Terms(terms) => {
                self.want(Erase, now + self.waits.erasure);
                if terms.shortened > self.terms.shortened {
                    self.shortened_at = Some(now + self.waits.erasure);
                }
                if terms.has_rollups {
                    self.want(RollUp, now);
                }
                self.terms = terms;
            }
            Event::Ordered(job) => self.want(job, now),
            Event::Stepped(job, outcome) => self.end_step(now, job, outcome),
        }
    }

    fn end_step(&mut self, now: Instant, job: Job, outcome: Outcome) {
        self.slots[job as usize].run = Run::None;
        match (outcome, job) {
            (Outcome::More(rest), _) => self.slots[job as usize].run = Run::ResumesAt(now + rest),
            (Outcome::Failed, _) => {
                job.retry().into_iter().for_each(|it| self.want(it, now + self.waits.retry))
            }
            (_, Merge) => {
                self.want(Bind, now);
                // A change during the run has made the next one due.
                if self.slots[Merge as usize].due.is_none() {
                    self.want(Settle, now + self.waits.flush_interval * IDLE_INTERVALS);
                }
            }
            (_, Settle | Renew) => self.want(Bind, now),
            _ => {}
        }
    }

    /// What to do `now`, on a node that will have rested by `rested_at`.
    pub fn next(&self, now: Instant, rested_at: Instant) -> Next {
        let is_busy = Job::ALL.iter().any(|&it| it.changes_manifest() && self.run_of(it) == Run::Stepping);
        let is_free = |job: &Job| {
            !(is_busy && job.changes_manifest())
                && job.waits_for().iter().all(|&it| self.run_of(it) == Run::None)
        };
        let times =
            Job::ALL.into_iter().filter(is_free).filter_map(|it| Some((it, self.ready_at(it, rested_at)?)));
        let claim = |job: Job| (job.is_erasure() != self.has_just_erased, self.slots[job as usize].passed);
        let ready = times.clone().filter(|&(_, at)| at <= now).map(|(job, _)| job);
        match ready.min_by_key(|&job| std::cmp::Reverse(claim(job))) {
            Some(job) => Next::Step(Step {
                job,
                begins_run: self.run_of(job) == Run::None,
                is_quiet: now >= self.quiet_at(),
            }),
            None => Next::Wait(times.map(|(_, at)| at).min()),
        }
    }

    /// The step that [`Self::next`] has named for these arguments is taken.
    pub fn begin(&mut self, now: Instant, rested_at: Instant, Step { job, begins_run, is_quiet }: Step) {
        for other in Job::ALL.into_iter().filter(|it| it.changes_manifest() && job.changes_manifest()) {
            let is_ready = self.ready_at(other, rested_at).is_some_and(|at| at <= now);
            self.slots[other as usize].passed += u32::from(is_ready);
        }
        if job.changes_manifest() {
            self.has_just_erased = job.is_erasure();
        }
        let slot = &mut self.slots[job as usize];
        *slot = Slot { due: slot.due.filter(|_| !begins_run), run: Run::Stepping, passed: 0 };
        match job {
            Erase if begins_run => {
                self.sifts = true;
                let is_shortened = self.shortened_at.is_some_and(|at| now < at + AFTER_A_SHORTENING);
                let longest = if is_shortened { AFTER_A_SHORTENING } else { Duration::MAX };
                if let Some(period) = self.terms.shortest_retention {
                    self.want(
                        Erase,
                        now + windlass_catalog::expiry_step(period).min(longest) + self.waits.erasure,
                    );
                }
            }
            RollUp if !is_quiet => self.want(RollUp, self.quiet_at()),
            _ => {}
        }
    }

    fn run_of(&self, job: Job) -> Run {
        self.slots[job as usize].run
    }

    fn ready_at(&self, job: Job, rested_at: Instant) -> Option<Instant> {
        let at = match self.run_of(job) {
            Run::None => self.slots[job as usize].due?,
            Run::Stepping => return None,
            Run::ResumesAt(at) => at,
        };
        Some(if job.is_paced() { at.max(rested_at) } else { at })
    }

    fn quiet_at(&self) -> Instant {
        self.changed_at + self.waits.flush_interval * OPEN_BUCKET_INTERVALS
    }
}
