//! Whom to ask about a batch of gets, and when their answers can be believed.
//!
//! A round is settled by replies to questions that were sent for that very round, and so after all its gets
//! began. What a replica said earlier, and all the times here, only decide whom to ask.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::Asked;
use super::channels::{Channel, Channels};
use super::wire::{self, Answer, Get, Reply, Role, Standing};

/// Further gets wait, and then share a round.
const MAX_ROUNDS: usize = 16;

/// This often, the oldest round is put to every replica if it has lasted so long. That gets round a confirmer
/// that has stopped, and finds a new leader as soon as there is one.
const ASK_AROUND_EVERY: Duration = Duration::from_millis(15);

/// A round that lasts longer is handed back. This outlasts an election.
const PATIENCE: Duration = Duration::from_millis(1500);

/// After a round has found the leader out of reach, gets are handed back at once for this long.
const REST: Duration = Duration::from_millis(50);

/// Dropping a round hands its gets back.
struct Round {
    frame: Bytes,
    callers: Vec<oneshot::Sender<Answer>>,
    began: Instant,
    /// The latest reply of a leader.
    led: Option<Reply>,
    /// The first standing of each replica that voted. A later one could only confirm less.
    confirmers: Vec<Standing>,
    asked_around: bool,
}

impl Round {
    /// Takes a reply in, and returns whether that settled the round.
    fn hear(&mut self, reply: Reply) -> bool {
        let standing = reply.standing;
        if standing.role != Role::Recovering && self.confirmers.iter().all(|it| it.slot != standing.slot) {
            self.confirmers.push(standing);
        }
        if standing.leads() && reply.answers.len() == self.callers.len() {
            self.led = Some(reply);
        }
        let confirmed = |led: &mut Reply| self.confirmers.iter().any(|it| led.standing.is_confirmed_by(it));
        let Some(led) = self.led.take_if(confirmed) else { return false };
        self.callers.drain(..).zip(led.answers).for_each(|(caller, answer)| drop(caller.send(answer)));
        true
    }
}

pub struct Rounds {
    channels: Channels,
    rounds: BTreeMap<u64, Round>,
    next: u64,
    rest_until: Instant,
    /// Makes clients differ in the follower that they prefer as their confirmer.
    taste: RandomState,
}

impl Rounds {
    pub fn new(channels: Channels) -> Self {
        let (rounds, rest_until) = (BTreeMap::new(), Instant::now());
        Self { channels, rounds, next: 0, rest_until, taste: RandomState::new() }
    }

    pub async fn run(mut self, mut asked: mpsc::Receiver<Asked>) {
        let mut batch = Vec::new();
        // One timer, set again only after it has fired: setting an earlier one can wake another thread.
        let (mut timer, mut set) = (pin!(sleep(Duration::ZERO)), true);
        self.channels.replenish();
        loop {
            tokio::select! {
                biased;
                heard = poll_fn(|cx| self.channels.poll_reply(cx)) => match heard {
                    Some((round, reply)) => self.hear(round, reply),
                    None => self.ask_around_about_all(),
                },
                () = &mut timer, if set => {
                    set = false;
                    self.look_after();
                }
                count = asked.recv_many(&mut batch, wire::MAX_GETS), if self.rounds.len() < MAX_ROUNDS => {
                    if count == 0 {
                        return;
                    }
                    self.begin(batch.drain(..).unzip());
                    self.channels.flush();
                }
            }
            if !set && (!self.rounds.is_empty() || self.channels.open.iter().any(|it| !it.owed.is_empty())) {
                timer.as_mut().reset(Instant::now() + ASK_AROUND_EVERY);
                set = true;
            }
        }
    }

    fn begin(&mut self, (gets, callers): (Vec<Get>, Vec<oneshot::Sender<Answer>>)) {
        self.channels.replenish();
        let (number, began) = (self.next, Instant::now());
        if began < self.rest_until {
            return;
        }
        self.next += 1;
        let frame = wire::encode_gets(&gets);
        let pair = self.usual_pair();
        if let Some((leader, confirmer)) = pair {
            self.channels.open[leader].ask(number, frame.clone());
            confirmer.into_iter().for_each(|at| self.channels.open[at].ask(number, wire::encode_gets(&[])));
        }
        let round = Round { frame, callers, began, led: None, confirmers: Vec::new(), asked_around: false };
        self.rounds.insert(number, round);
        if pair.is_none() {
            self.ask_around(number);
        }
    }

    /// The channels of the replica that is thought to lead and, unless it needs none, of a confirmer.
    fn usual_pair(&self) -> Option<(usize, Option<usize>)> {
        let open = || self.channels.open.iter().enumerate();
        let (leader, Channel { standing, .. }) =
            open().filter(|(_, it)| it.standing.leads()).max_by_key(|(_, it)| it.standing.ballot)?;
        if standing.role == Role::Sole {
            return Some((leader, None));
        }
        let confirmers = open().filter(|(_, it)| standing.is_confirmed_by(&it.standing));
        let (confirmer, _) = confirmers.min_by_key(|(_, it)| {
            (self.channels.is_lossy(it), it.owed.len(), self.taste.hash_one(it.endpoint))
        })?;
        Some((leader, Some(confirmer)))
    }

    fn hear(&mut self, number: u64, reply: Reply) {
        let Some(round) = self.rounds.get_mut(&number) else { return };
        if round.hear(reply) {
            if self.rounds.remove(&number).is_some_and(|round| round.asked_around) {
                self.channels.close_silent();
                self.ask_around_about_all();
            }
        } else if self.channels.open.iter().all(|it| !it.owed.contains(&number)) {
            if !round.asked_around {
                self.ask_around(number);
            } else if !self.can_reach_leader() {
                self.rounds.remove(&number);
                self.rest_until = Instant::now() + REST;
            }
        }
    }

    /// Whether there are channels to the replica that was last voted for, and to one that could confirm it.
    fn can_reach_leader(&self) -> bool {
        let voters =
            || self.channels.open.iter().map(|it| it.standing).filter(|it| it.role != Role::Recovering);
        let latest = voters().max_by_key(|it| it.ballot);
        latest.is_some_and(|latest| voters().any(|it| it.slot == latest.ballot.1) && voters().count() > 1)
    }

    /// Puts a round to the replicas that are not at work on it, or hands it back if there are too few.
    fn ask_around(&mut self, number: u64) {
        let open = &mut self.channels.open;
        if open.len() < 2 && open.iter().all(|it| it.standing.role != Role::Sole) {
            self.rounds.remove(&number);
        }
        let Some(round) = self.rounds.get_mut(&number) else { return };
        round.asked_around = true;
        for channel in open.iter_mut().filter(|it| it.owed.len() < MAX_ROUNDS && !it.owed.contains(&number)) {
            channel.ask(number, round.frame.clone());
        }
    }

    /// Hands back the rounds that have lasted too long, and asks around about the oldest. The rest follow
    /// when that is settled, so that a leader which is only busy causes few extra questions.
    fn look_after(&mut self) {
        self.channels.close_silent();
        self.rounds.retain(|_, round| round.began.elapsed() < PATIENCE);
        let oldest = self.rounds.first_key_value().filter(|(_, it)| it.began.elapsed() >= ASK_AROUND_EVERY);
        if let Some((&number, _)) = oldest {
            self.ask_around(number);
        }
    }

    fn ask_around_about_all(&mut self) {
        self.rounds.keys().copied().collect::<Vec<_>>().into_iter().for_each(|it| self.ask_around(it));
    }
}
