//! Greetings: each process sends every other its roster and health a few times a second. A missed reply
//! only decides how soon calls give up; no promise rests on it.

use std::collections::{HashMap, HashSet};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use windlass_tls::Secrets;

use super::joining::SHORTEST_SECRET;
use super::message::{Health, Profile, Reply, Request};
use super::{Disk, Listed, Own, Peers, Sender, zones};
use crate::beat::next_beat;
use crate::disk::sealed::{self, Loaded};
use crate::disk::{memo, report_damage, stamp};
use crate::layout::{Layout, Slot};
use crate::roster::{Generation, Member, Roster, Stored};
use crate::seating::Seating;
use crate::tls::Tls;
use crate::{Args, LEVEL, halt};

const GREET_EVERY: Duration = Duration::from_millis(200);
const GREETING_TIMEOUT: Duration = Duration::from_millis(700);

/// A reply that comes just too late means overload, and doubles the time-out up to this.
const LONGEST_GREETING_TIMEOUT: Duration = Duration::from_secs(6);

/// Each prompt reply shrinks the time-out by this factor: it halves in about three seconds.
const CALMING: f64 = 0.95;

impl Peers {
    pub fn open(args: &Args, tls: Tls) -> anyhow::Result<Arc<Self>> {
        let (layout, addresses) = Layout::parse(args.peers.as_deref().unwrap_or(&args.listen.to_string()))?;
        let (me, replicated) = (Slot(args.index), addresses.len() > 1);
        ensure!(me.index() < addresses.len(), "--index is {me}, but --peers ends at {}", addresses.len() - 1);
        let secret = args.replica_secret.clone().filter(|secret| replicated && !secret.is_empty());
        ensure!(
            secret.is_some() || !replicated,
            "--peers needs --replica-secret (WINDLASS_STORE_REPLICA_SECRET)"
        );

        let secrets = [("--secret-key", Some(&args.secret_key)), ("--replica-secret", secret.as_ref())];
        let is_short = |text: &String| {
            Secrets::of_store(text).all().iter().any(|it| it.chars().count() < SHORTEST_SECRET)
        };
        let short_secret = secrets.into_iter().find(|(_, it)| it.is_some_and(is_short)).map(|(flag, _)| flag);
        if let Some(flag) = short_secret {
            tracing::warn!(
                "{flag} has fewer than {SHORTEST_SECRET} characters, and can be guessed; change it"
            );
        }

        let mut roster = Roster::new(layout, addresses.clone());
        let path = args.dir.join("roster");
        let dir = args.dir.display();
        let holder = stamp::holder_of(&args.dir).with_context(|| format!("cannot read {dir}"))?;
        let is_the_holders = |Stored(slot, roster): &Stored| {
            roster.store.zip(holder).is_none_or(|(store, holder)| (store, *slot) == holder)
        };
        // If both copies disagree with the groups' files, it may as well be those that are out of place.
        let stored = match sealed::load(&path, is_the_holders)? {
            Loaded::Damaged => sealed::load(&path, |_| true)?,
            found => found,
        };
        if matches!(stored, Loaded::Damaged) {
            report_damage(&path, "no copy of it is intact, so this process joins anew");
        }
        let slot = match stored {
            Loaded::Intact(Stored(slot, stored)) => {
                roster.merge(&stored).with_context(|| format!("cannot use {dir}"))?;
                slot
            }
            _ => {
                roster.store = holder.map(|(store, _)| store);
                holder.map_or(me, |(_, slot)| slot)
            }
        };
        ensure!(slot == me, "{dir} holds the data of --index {slot}");
        roster.check_level()?;
        // At a new address this may be a copy of the disk, whose original can wake. So it joins as a replacement does.
        let (named, mut moved_from, mut listed) = (addresses.len(), None, HashMap::new());
        let mut has_store_moved = false;
        if roster.members[me.index()].address != addresses[me.index()] {
            if replicated && roster.generation(me) > Generation(0) {
                moved_from = Some(roster.members[me.index()].clone());
                roster.members[me.index()].generation = Generation(0);
            }
            // A whole store may have moved, or been copied, and must not reach the processes at its old addresses.
            // So unless --peers shows that some process has stayed, those that it does not name are learned anew.
            let has_any_stayed =
                roster.members.iter().zip(&addresses).any(|(member, it)| member.address == *it);
            has_store_moved = moved_from.is_some() && !has_any_stayed;
            let unknown = std::iter::repeat(String::new()).take_while(|_| !has_any_stayed);
            let addresses = addresses.into_iter().chain(unknown);
            roster.members.iter_mut().zip(addresses).for_each(|(member, address)| member.address = address);
        } else {
            let differing = roster
                .layout
                .slots()
                .zip(addresses)
                .filter(|(slot, it)| roster.members[slot.index()].address != *it);
            listed.extend(differing.map(|(slot, address)| (slot, Listed { address, is_tried: false })));
        }
        memo::keep_apart(&args.dir, has_store_moved, &roster.members[me.index()].address);
        let profile = Profile {
            zone: args.zone.clone().filter(|zone| !zone.is_empty()),
            min_free: args.min_free.as_u64(),
            ..Profile::default()
        };
        Ok(Arc::new(Self {
            me,
            accepts_loss: args.accept_loss,
            may_found: args.found || !replicated,
            vital: args.vital.clone(),
            secrets: secret.as_deref().map(Secrets::of_store),
            tls,
            roster_path: path,
            began_blank: roster.store.is_none(),
            was_founded_lately: super::forks::was_founded_lately(&args.dir, roster.store.is_none())?,
            roster: Mutex::new(roster),
            stored_zones: Mutex::new(zones::load(&args.dir)),
            has_heard: false.into(),
            has_untold_loss: false.into(),
            elders: Mutex::default(),
            health: Mutex::new(Health { level: LEVEL, ..Health::default() }),
            own: Mutex::new(Own {
                dir: args.dir.clone(),
                min_free: args.min_free.as_u64(),
                free: u64::MAX,
                small_put_bytes: 0,
                disk: Disk::Well,
                stopping: false,
                rests_until: Instant::now(),
                is_disk_trusted: false,
            }),
            profiles: Mutex::new([(me, profile)].into()),
            short_secret,
            started: Instant::now(),
            up: watch::Sender::default(),
            news: watch::Sender::default(),
            leader_needed: watch::Sender::default(),
            wal: Arc::default(),
            pools: Mutex::default(),
            last_generation: moved_from.as_ref().map_or(0, |it| it.generation.0).into(),
            moved_from,
            named,
            listed: Mutex::new(listed),
            snapshots: Mutex::default(),
            newcomers: Mutex::default(),
            first_seatings: Mutex::default(),
            rivals: Mutex::default(),
            is_disputed: false.into(),
        }))
    }

    /// Greets every process, including those of rings that are added later.
    pub async fn gossip(self: Arc<Self>) {
        let mut news = self.news.subscribe();
        let mut greeted = HashSet::from([self.me]);
        loop {
            for slot in self.roster().layout.slots().filter(|slot| greeted.insert(*slot)) {
                tokio::spawn(self.clone().keep_greeting(slot));
            }
            _ = news.changed().await;
        }
    }

    async fn keep_greeting(self: Arc<Self>, slot: Slot) {
        let mut news = self.news.subscribe();
        let (mut last_problem, mut patience) = (None, GREETING_TIMEOUT);
        loop {
            // A retired process goes on greeting the others, and so stays able to forward requests. In another
            // history it may have seats.
            while self.is_retired(slot) && self.rivals.lock().is_empty() {
                self.up.send_if_modified(|up| up.remove(&slot).is_some());
                next_beat(GREET_EVERY).await;
            }
            let sent = Instant::now();
            let mut greeting = pin!(self.greet(slot));
            let answer = match timeout(patience, &mut greeting).await {
                Ok(answer) => answer,
                // Busy, not gone: it is answering other calls.
                Err(_)
                    if self.pools.lock().get(&slot).is_some_and(|pool| pool.heard > Some(sent))
                        && self.is_up(slot) =>
                {
                    continue;
                }
                Err(_) => {
                    self.note(slot, Err(anyhow!("it does not answer")), &mut last_problem);
                    let Ok(late) = timeout(patience / 2, greeting).await else {
                        // Idle links to a machine that lost power look open until they are used.
                        self.pools.lock().entry(slot).or_default().idle.clear();
                        continue;
                    };
                    patience = LONGEST_GREETING_TIMEOUT.min(2 * patience);
                    late
                }
            };
            if sent.elapsed() < GREET_EVERY {
                patience = GREETING_TIMEOUT.max(patience.mul_f64(CALMING));
            }
            self.note(slot, answer, &mut last_problem);
            if last_problem.is_some() {
                sleep(GREET_EVERY / 10).await;
            }
            tokio::select! {
             _ = news.changed() => {}
             () = next_beat(GREET_EVERY) => {}
            }
        }
    }

    /// Whether a process's own calls arrive here. One that can only be called follows well, but cannot lead.
    pub fn calls_us(&self, slot: Slot) -> bool {
        let greeted = self.pools.lock().get(&slot).and_then(|pool| pool.greeted);
        greeted.is_some_and(|at| at.elapsed() < GREET_EVERY * 5 / 2)
    }

    fn note(&self, slot: Slot, health: anyhow::Result<Health>, last_problem: &mut Option<String>) {
        let problem = health.as_ref().err().map(|error| format!("{error:#}"));
        if problem != *last_problem {
            let address = self.address(slot).unwrap_or_else(|| "no address".into());
            match &problem {
                Some(problem) => tracing::warn!("cannot reach store process {slot} at {address}: {problem}"),
                None => tracing::info!("reached store process {slot} at {address}"),
            }
            *last_problem = problem;
        }
        if let Some(listed) = self.listed.lock().get_mut(&slot).filter(|_| health.is_err()) {
            listed.is_tried = !listed.is_tried;
        }
        self.up.send_if_modified(|up| match health {
            Ok(health) => up.insert(slot, health) != Some(health),
            Err(_) => up.remove(&slot).is_some(),
        });
    }

    async fn greet(&self, slot: Slot) -> anyhow::Result<Health> {
        let (ours, health) = (self.roster(), *self.health.lock());
        let small_put_bytes = self.own.lock().small_put_bytes;
        let greeting = match ours.level {
            1 => Request::Greet(ours, health),
            _ => Request::GreetSeated(ours.clone(), ours.seating, health),
        };
        let (Sender { generation, .. }, roster, health, profile) = match self.exchange(slot, greeting).await?
        {
            (sender, Reply::GreetedSeated(theirs, health, profile)) => {
                (sender, Roster { seating: theirs.1, ..theirs.0 }, health, *profile)
            }
            _ => bail!("it declined our greeting"),
        };
        self.learn(slot, generation, &roster)?;
        ensure!(
            generation == Generation(0) || generation == self.roster.lock().generation(slot),
            "it has been replaced"
        );
        self.note_snapshots(slot, health);
        self.first_seatings.lock().entry(slot).or_insert(roster.seating.version);
        self.profiles.lock().insert(slot, profile);
        self.pools.lock().entry(slot).or_default().small_put_bytes = small_put_bytes;
        match generation {
            Generation(0) => self.newcomers.lock().insert(slot),
            _ => self.newcomers.lock().remove(&slot),
        };
        Ok(health)
    }

    pub(super) fn greeted(
        &self,
        from: Slot,
        generation: Generation,
        roster: &Roster,
        health: Health,
    ) -> Reply {
        // If the rosters disagree, the greeter finds that out from our reply and reports it.
        if self.learn(from, generation, roster).is_ok() {
            self.pools.lock().entry(from).or_default().greeted = Some(Instant::now());
            // A retired process is not greeted, but can still hold a snapshot.
            self.note_snapshots(from, health);
            if self.health(from) != Some(health) {
                self.news.send_replace(());
            }
        }
        let (roster, own) = (self.roster(), *self.health.lock());
        let profile = self.profile(self.me).unwrap_or_default();
        Reply::GreetedSeated((roster.clone(), roster.seating).into(), own, profile.into())
    }

    /// Takes over a level and a seating that the root group has committed, where they are newer.
    pub fn follow_root(&self, level: u16, seating: &Seating) {
        let mut roster = self.roster.lock();
        // A seating may name a ring that this process is about to hear of.
        let is_known = |slot: &Slot| slot.index() < roster.members.len();
        let is_newer =
            seating.version > roster.seating.version && seating.moved.values().flatten().all(is_known);
        if is_newer || level > roster.level {
            let seating = if is_newer { seating } else { &roster.seating }.clone();
            let level = level.max(roster.level).max(if is_newer { 2 } else { 1 });
            let new = Roster { level, seating, ..roster.clone() };
            self.adopt(&mut roster, new);
        }
    }

    fn learn(&self, from: Slot, generation: Generation, theirs: &Roster) -> anyhow::Result<()> {
        let mut roster = self.roster.lock();
        let mut merged = roster.clone();
        merged.merge(theirs).inspect_err(|_| self.note_stranger(from, &roster, theirs))?;
        merged.drop_unstarted_rings(roster.members.len());
        let is_replaced = Generation(0) < generation && generation < roster.generation(from);
        if is_replaced {
            // A disk that has been replaced may be of a history that was given up.
            merged.seating = roster.seating.clone();
        }
        if let Some((sender, known)) =
            theirs.members.get(from.index()).zip(merged.members.get_mut(from.index()))
            && from != self.me
            && generation == known.generation
        {
            known.address.clone_from(&sender.address);
            self.listed.lock().remove(&from);
        }
        let own = self.own_member(&roster).generation;
        let has_had_no_say = !self.has_heard.swap(true, Ordering::Relaxed) || self.is_returning_in(&roster);
        if own == Generation(0) || merged.generation(self.me) > own {
            if own > Generation(0) && !(has_had_no_say && self.may_return(&roster, theirs)) {
                self.leave_to_successor();
            }
            self.last_generation.fetch_max(merged.generation(self.me).0, Ordering::Relaxed);
        }
        if !is_replaced && let Err(fork) = self.check_history((from, generation), &roster, theirs) {
            if !self.changes_sides(own) {
                return Err(fork);
            }
            merged.layout.shorten_to(self.named.max(theirs.members.len()));
            merged.members.truncate(merged.layout.slots().count());
            merged.members.iter_mut().zip(&theirs.members).for_each(|(ours, theirs)| ours.clone_from(theirs));
            merged.seating = theirs.seating.clone();
        }
        merged.members[self.me.index()] = roster.members[self.me.index()].clone();
        if merged != *roster {
            self.adopt(&mut roster, merged);
        }
        Ok(())
    }

    /// Stores the roster before anything is done on the strength of it. It rarely changes.
    pub(super) fn adopt(&self, roster: &mut Roster, new: Roster) {
        if let Err(error) = self.save(&new) {
            halt(format_args!("cannot write {}: {error}", self.roster_path.display()));
        }
        if let Err(error) = new.check_level() {
            halt(format_args!("{error}"));
        }
        *roster = new;
        self.up.send_modify(|_| {});
        self.news.send_replace(());
    }

    /// Writes the roster again if a copy of it is damaged or gone.
    pub fn scrub_roster(&self) -> io::Result<()> {
        let roster = self.roster.lock();
        if roster.generation(self.me) > Generation(0) && !sealed::is_sound(&self.roster_path)? {
            self.save(&roster)?;
        }
        Ok(())
    }

    /// A disk that has been replaced keeps the roster that it had.
    fn save(&self, roster: &Roster) -> io::Result<()> {
        if self.is_returning_in(roster) {
            return Ok(());
        }
        let mut stored = roster.clone();
        stored.members[self.me.index()] = self.own_member(roster).clone();
        sealed::store(&self.roster_path, roster.level.min(LEVEL), &Stored(self.me, stored))
    }

    /// Who this disk is. One that has moved is who it was until it has joined, also if it restarts meanwhile.
    fn own_member<'a>(&'a self, roster: &'a Roster) -> &'a Member {
        let member = &roster.members[self.me.index()];
        self.moved_from.as_ref().filter(|_| member.generation == Generation(0)).unwrap_or(member)
    }
}
