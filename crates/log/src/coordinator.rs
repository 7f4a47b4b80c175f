//! Judging everybody's intents and putting them as one entry.
//!
//! Every log runs this, and any may be asked to commit. Two doing so at once are slow but safe, since only
//! one put of an entry can win.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use windlass_base::metrics::{Counter, Histogram};
use windlass_base::{HashMap, HashSet, Sequence, Task};
use windlass_blob::Created;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Author, Catalog, Change, Draft, Entry, Intent, Part, PartState, Verdict};

use crate::inbox::{BATCH_LIFETIME, Waiting};
use crate::message::{Ask, Batch, Header, Outcome, Reply, Role};
use crate::replica::Replica;
use crate::stored::{decode_entry, entry_key};
use crate::{LogError, bulk, wish};

/// An entry takes no further batch once it is this large.
const ENTRY_BYTES: usize = 1 << 20;
/// Or once it has judged this many intents, which keep the thread from probes for some tens of milliseconds.
const ENTRY_INTENTS: usize = 8192;
/// The least time between entries grows with the number of members that each is pushed to.
const PERIOD_PER_MEMBER: Duration = Duration::from_micros(200);
const MIN_PERIOD: Duration = Duration::from_millis(4);
const MAX_PERIOD: Duration = Duration::from_millis(40);
/// An entry costs the same whatever it holds, so after a burst they come this far apart: further if each goes to
/// many nodes.
const SUSTAINED_PERIOD: Duration = Duration::from_millis(10);
const SUSTAINED_PERIOD_PER_PUSH: Duration = Duration::from_micros(1250);
const SUSTAINED_DEAR_PERIOD: Duration = Duration::from_millis(25);
const BURST_ENTRIES: u32 = 64;
/// How often a busy coordinator pauses for long enough that a challenger's put can land.
const GAP_EVERY: Duration = Duration::from_secs(1);
const MAX_GAP: Duration = Duration::from_millis(200);
/// A coordinator that has not seen the log's end for this long looks for it before it puts.
const MAX_LAPSE: Duration = Duration::from_secs(1);
/// How often a guest asks the coordinator for entries while its own is being put.
const ASK_EVERY: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// The entries since the checkpoint may take twice the memory for schemas, within these bounds.
const TAIL_BYTES: [usize; 2] = [32 << 20, 128 << 20];

impl Replica {
    /// Queues wishes and waits for their outcomes.
    pub async fn take_wishes(&self, header: Header, wishes: Vec<Ask>) -> Reply {
        // No wish may hold anything but tables, so this one is sent back as outdated.
        let unreadable = |_| Intent::from(Change::Hold);
        let decode = |wish: &Ask| (Intent::decode(&wish.intent).unwrap_or_else(unreadable), wish.seen);
        let (intents, seen) = wishes.iter().map(decode).unzip();
        self.take_batch(Batch { header, intents }, Some(seen)).await
    }

    /// Queues a batch and waits for its verdicts.
    pub async fn take_batch(&self, batch: Batch, seen: Option<Vec<Sequence>>) -> Reply {
        let (header, wishes) = (batch.header, seen.is_some());
        // A gatherer may lack an entry that one of its askers has.
        let needed = seen.iter().flatten().copied().fold(header.have, Sequence::max);
        self.inbox.taken.inc();
        // In this order, since the entry that made us a member may not have reached us yet.
        let caught_up = self.catch_up(needed).await;
        if caught_up.is_err() || header.to != self.chain.me() {
            return Reply::Gone;
        }
        // Loading here, side by side, keeps one cold table from holding up everybody's entry. The batch takes
        // its place first, or its sender's next one would overtake it and have it sent back.
        let ((_warm, cold), loading) = (self.pin_tables(&batch.intents), Arc::new(()));
        let (answer, answered) = oneshot::channel();
        let bulk_bytes =
            bulk::schema_bytes(&batch.intents).filter(|&it| wishes && bulk::is_bulk(it)).unwrap_or(0);
        let waiting = Waiting {
            batch,
            seen,
            bulk_bytes,
            arrived: Instant::now(),
            loading: Arc::downgrade(&loading),
            answer,
        };
        self.inbox.admit(waiting);
        let _room = self.lists.for_batch(self.unloaded_lists(&cold).into_iter()).await;
        let _loaded = self.prefetch(cold).await;
        drop(loading);
        self.inbox.wake.notify_one();
        tokio::select! {
            biased;
            outcomes = answered => match outcomes {
                Ok(outcomes) if wishes => Reply::Outcomes { outcomes, news: self.news_for(&header) },
                Ok(outcomes) => match outcomes.into_iter().map(Outcome::into_verdict).collect() {
                    Some(refusals) => Reply::Judged { refusals, news: self.news_for(&header) },
                    None => Reply::Again(self.news_for(&header)),
                },
                Err(_) => Reply::Again(self.news_for(&header)),
            },
            _ = self.chain.halted() => Reply::Again(self.news_for(&header)),
        }
    }

    /// Returns `Some` once the coordinator shows that it has taken the place of a guest's `entry`. A slow store says so
    /// only after a put and a get, and by then the next place is taken too.
    async fn overtaken(&self, base: &Catalog, entry: &Entry) -> Option<()> {
        self.chain.me().filter(|_| !entry.author.takes_role)?;
        let coordinator = base.member(base.coordinator()?)?;
        while self.chain.sequence() < entry.sequence {
            sleep(ASK_EVERY).await;
            self.fetch(&coordinator.peer_address.as_str().into(), self.chain.sequence()).await?;
        }
        let author = self.chain.copy_of(entry.sequence)?.author;
        (author.takes_role && author.incarnation == coordinator.incarnation).then_some(())
    }
}

/// Commits what arrives, one entry at a time.
pub(crate) async fn commit_batches(replica: Arc<Replica>) {
    let metrics = replica.env.metrics();
    let mut committer = Committer {
        replica: &replica,
        batches: Vec::new(),
        gap_at: Instant::now(),
        next_entry: Instant::now(),
        paid_until: Instant::now(),
        spreading: Weak::new(),
        puts: metrics.counter("catalog_puts", "Catalog entries that this node tried to put"),
        commits: metrics.counter("catalog_commits", "Catalog entries that this node put"),
        drafting: metrics.seconds("catalog_draft_seconds", "Time to judge the intents of one entry"),
        putting: metrics.seconds("catalog_put_seconds", "Time to put and apply one entry"),
    };
    loop {
        // Before the pause too, so that after a hand-over the senders hear at once that they must go elsewhere.
        committer.gather(&replica.chain.current());
        if committer.batches.is_empty() {
            match committer.is_spreading() {
                // Wishes that wait for it are sent back when their time is up, or their senders would take this node for dead.
                true => _ = timeout(RETRY_AFTER, replica.inbox.wake.notified()).await,
                false => replica.inbox.wake.notified().await,
            }
            continue;
        }
        if committer.next_entry > Instant::now() {
            sleep_until(committer.next_entry).await;
        }
        if let Err(error) = committer.round().await {
            tracing::debug!(%error, "could not commit a catalog entry");
            replica.chain.escalate(error);
            sleep(replica.env.jitter(RETRY_AFTER)).await;
        }
    }
}

struct Committer<'a> {
    replica: &'a Arc<Replica>,
    /// Taken from the inbox and not yet answered, oldest first.
    batches: Vec<Waiting>,
    gap_at: Instant,
    next_entry: Instant,
    /// When the entries so far would have ended at the sustained pace.
    paid_until: Instant,
    /// Alive while the last large entry has its share of the links.
    spreading: Weak<()>,
    puts: Counter,
    commits: Counter,
    drafting: Histogram,
    putting: Histogram,
}

/// The verdicts on the first few batches, and the entry that makes them true.
struct Proposal {
    verdicts: Vec<Vec<Outcome>>,
    entry: Option<Entry>,
}

/// Why a draft must be made again.
enum Lack {
    /// These have to be loaded.
    Parts(Vec<Part>),
    /// The batch of orders at this place needs a part that cannot be.
    Stuck(usize),
}

impl Committer<'_> {
    fn is_spreading(&self) -> bool {
        self.spreading.strong_count() > 0
    }

    /// Takes no wishes in bulk until most of an entry's pushes are answered, and for as long again. So new schema has half of a
    /// link at most, and no member falls far behind.
    fn leave_room_after(&mut self, pushes: Vec<Task<()>>) {
        let (spreading, replica, began) = (Arc::new(()), self.replica.clone(), Instant::now());
        self.spreading = Arc::downgrade(&spreading);
        self.replica.env.spawn(async move {
            let most = pushes.len().div_ceil(2);
            FuturesUnordered::from_iter(pushes).take(most).count().await;
            sleep(began.elapsed()).await;
            drop(spreading);
            replica.inbox.wake.notify_one();
        });
    }

    /// Takes the batches that are ready, and sends back those that are stale. Returns whether we have the role.
    fn gather(&mut self, base: &Catalog) -> bool {
        let bulk_bytes = if self.is_spreading() { 0 } else { ENTRY_BYTES };
        self.replica.inbox.take_ready(&mut self.batches, bulk_bytes);
        let coordinating = base.coordinator().is_some() && base.coordinator() == self.replica.chain.me();
        self.batches.retain(|Waiting { batch: Batch { header, .. }, arrived, .. }| {
            let ours = header.term == base.term() && (coordinating || header.role != Role::Coordinator);
            ours && arrived.elapsed() <= BATCH_LIFETIME
        });
        coordinating
    }

    /// One try at one entry.
    async fn round(&mut self) -> Result<(), LogError> {
        // After a lapse, the empty key that would be filled may be that of a lost entry.
        if self.replica.lapse() > MAX_LAPSE {
            self.replica.fresh().await?;
        }
        let base = self.replica.chain.live()?;
        let coordinating = self.gather(&base);
        if self.batches.is_empty() {
            return Ok(());
        }
        let began = Instant::now();
        let Some(Proposal { verdicts, entry }) = self.propose(&base, coordinating).await? else {
            return Ok(());
        };
        self.drafting.observe(began.elapsed().as_secs_f64());
        let stands = match entry {
            Some(entry) => self.put(&base, entry, verdicts.len()).await?,
            // Each asker had at most this state, and is content with columns that were there in it.
            None if self.batches.iter().zip(&verdicts).all(|(waiting, outcomes)| {
                waiting.seen.is_some() && outcomes.iter().all(|outcome| *outcome == Outcome::Granted)
            }) =>
            {
                true
            }
            // With no put to prove it, only a read shows that the verdicts did not come from a stale state.
            None => self.replica.fresh().await?.sequence() == base.sequence(),
        };
        if stands {
            for (waiting, outcomes) in self.batches.drain(..verdicts.len()).zip(verdicts) {
                let _ = waiting.answer.send(outcomes);
            }
        }
        Ok(())
    }

    /// Drafts an entry, loading what it turns out to need. `None` if the log moved on meanwhile, or no batch is left.
    ///
    /// A table that cannot be loaded holds up only those who need it. Their wishes and their batches of orders go back.
    async fn propose(&mut self, base: &Catalog, coordinating: bool) -> Result<Option<Proposal>, LogError> {
        // Held here, since the cache may be too small for them.
        let (replica, mut held, mut unreadable) = (self.replica, HashMap::default(), HashSet::default());
        while !self.batches.is_empty() && replica.chain.sequence() == base.sequence() {
            let missing = match self.draft(base, coordinating, &held, &unreadable) {
                Ok(proposal) => return Ok(Some(proposal)),
                Err(Lack::Parts(missing)) => missing,
                Err(Lack::Stuck(batch)) => {
                    self.batches.remove(batch);
                    continue;
                }
            };
            let loads =
                missing.into_iter().map(|part| async move { (part, replica.load_promptly(part).await) });
            let mut loads = stream::iter(loads).buffer_unordered(ENTRY_INTENTS);
            while let Some((part, loaded)) = loads.next().await {
                match loaded {
                    Ok(state) => _ = held.insert(part, state),
                    Err(LogError::Unavailable(_)) => _ = unreadable.insert(part),
                    Err(halted) => return Err(halted),
                }
            }
        }
        Ok(None)
    }

    fn draft(
        &self,
        base: &Catalog,
        coordinating: bool,
        held: &HashMap<Part, PartState>,
        unreadable: &HashSet<Part>,
    ) -> Result<Proposal, Lack> {
        let replica = self.replica;
        let mut loaded = |part| {
            held.get(&part).cloned().or_else(|| replica.chain.schemas.lock().get_at(part, base.sequence()))
        };
        let room = replica.config.cache_bytes.saturating_mul(2).clamp(TAIL_BYTES[0], TAIL_BYTES[1]);
        let is_tail_full = replica.chain.schemas.lock().tail_bytes >= room;
        let mut limits = replica.config.limits;
        limits.databases_per_worker = limits.databases_per_worker.min(replica.smallest_worker.load(Relaxed));
        let mut draft =
            Draft::new(base, limits, &mut loaded).at(replica.env.wall_nanos()).with_full_tail(is_tail_full);
        let (mut verdicts, mut missing, mut takes_role) = (Vec::new(), Vec::new(), coordinating);
        let mut judged = 0;
        for Waiting { batch: Batch { header, intents }, seen, .. } in &self.batches {
            takes_role |= header.role == Role::Successor;
            // Orders are answered together, so all go back if one must.
            if seen.is_none() && intents.iter().any(|intent| draft.is_outdated(intent, header.have)) {
                verdicts.push(vec![Outcome::Outdated; intents.len()]);
                continue;
            }
            let mut is_stuck = false;
            let judge = |(index, intent): (_, &Intent)| {
                if seen.as_ref().is_some_and(|seen| !wish::is_current(intent, seen[index], draft.catalog())) {
                    return Outcome::Outdated;
                }
                match draft.admit(header.sender, intent) {
                    Verdict::Granted => Outcome::Granted,
                    Verdict::Refused(refusal) => Outcome::Refused(refusal),
                    Verdict::Needs(part) if unreadable.contains(&part) => {
                        is_stuck = seen.is_none();
                        Outcome::Outdated
                    }
                    Verdict::Needs(part) => {
                        missing.push(part);
                        // Or the draft would begin again for each of them.
                        missing.extend(intent.erased_tables().filter(|part| !held.contains_key(part)));
                        Outcome::Granted
                    }
                }
            };
            verdicts.push(intents.iter().enumerate().map(judge).collect());
            if is_stuck {
                return Err(Lack::Stuck(verdicts.len() - 1));
            }
            judged += intents.len();
            if draft.record_bytes() >= ENTRY_BYTES || judged >= ENTRY_INTENTS {
                break;
            }
        }
        if !missing.is_empty() {
            missing.sort_unstable();
            missing.dedup();
            return Err(Lack::Parts(missing));
        }
        // A stand-in puts even an empty entry: that ends the term, and with it the copies of these batches
        // that the silent coordinator may still hold.
        let joined = || match replica.chain.identity.name.get() {
            Some(name) => Some(draft.catalog().member_named(name)?.incarnation),
            None => Some(Author::default().incarnation),
        };
        let entry = replica.chain.me().or_else(|| joined().filter(|_| draft.record_bytes() > 0));
        let entry = entry.filter(|_| draft.record_bytes() > 0 || !coordinating).map(|incarnation| {
            let (nonce, wall_time) = (replica.env.random(), replica.env.wall_nanos());
            draft.seal(Author { incarnation, takes_role, nonce, wall_time })
        });
        Ok(Proposal { verdicts, entry })
    }

    /// Puts an entry, and applies whichever entry won. Returns whether it was this one, which
    /// answers the first `judged` batches.
    async fn put(&mut self, base: &Catalog, entry: Entry, judged: usize) -> Result<bool, LogError> {
        let (replica, began) = (self.replica, Instant::now());
        let (were_kept, anchor) = (replica.keys_are_kept(), replica.chain.anchor());
        if anchor.sequence != base.sequence() {
            return Ok(false);
        }
        self.puts.inc();
        let key = entry_key(entry.sequence);
        let create = async { Ok(replica.bucket.create(&key, entry.object.clone()).await?) };
        // A put into an emptied bucket wins too.
        let checked = futures::future::try_join(create, replica.check_anchor(anchor));
        let (created, ()) = tokio::select! {
            biased;
            outcome = checked => outcome?,
            Some(()) = replica.overtaken(base, &entry) => return Ok(false),
        };
        if !replica.may_believe(base.sequence(), were_kept).await? {
            replica.fresh().await?;
            return Ok(false);
        }
        if let Created::Lost(rival) = created {
            match decode_entry(entry.sequence, rival.body) {
                Ok(rival) => replica.chain.accept(rival)?,
                Err(halt) => return Err(replica.survive_next_entry(halt.into()).await),
            }
            replica.tail.request();
            return Ok(false);
        }
        self.commits.inc();
        // The entry stands even if it is our own eviction, or our tail read brought that just now.
        let _ = replica.chain.accept(entry.clone());
        let answered: Vec<_> =
            self.batches[..judged].iter().filter_map(|it| it.batch.header.sender).collect();
        let (pushes, large) = replica.announce(&entry, &answered);
        if !large.is_empty() {
            self.leave_room_after(large);
        }
        self.putting.observe(began.elapsed().as_secs_f64());
        self.pace(
            began,
            pushes,
            (SUSTAINED_PERIOD_PER_PUSH * pushes as u32).clamp(SUSTAINED_PERIOD, SUSTAINED_DEAR_PERIOD),
        );
        Ok(true)
    }

    /// Sets the earliest time for the next entry. Now and then that leaves a gap: a challenger learns of an
    /// entry one get after it lands, so against back-to-back puts it is always late.
    fn pace(&mut self, began: Instant, pushes: usize, sustained: Duration) {
        let (now, period) = (Instant::now(), PERIOD_PER_MEMBER * pushes as u32);
        if began > self.next_entry + MAX_GAP {
            self.gap_at = began;
        }
        self.paid_until = self.paid_until.max(began) + sustained;
        let debt = (self.paid_until - began).saturating_sub(sustained * BURST_ENTRIES);
        // Not before now, or a slow put would pass for a gap.
        self.next_entry = now.max(began + period.clamp(MIN_PERIOD, MAX_PERIOD).max(debt));
        if now - self.gap_at >= GAP_EVERY {
            self.next_entry = self.next_entry.max(now + ((now - began) * 3 / 2).min(MAX_GAP));
            self.gap_at = now;
        }
    }
}
