//! Three logs under random elections, on a network that delays, repeats, reorders and loses messages.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::log::{Log, Rejected};
use crate::disk::writer::LogWriter;
use crate::layout::Slot;
use crate::raft::{Append, Ballot, LogId, ORIGIN, Vote, VoteRequest};

const SEEDS: u64 = 1000;
const STEPS: usize = 3000;
const MESSAGES_IN_FLIGHT: usize = 8;

#[derive(Clone)]
enum Message {
    Canvass(VoteRequest),
    Granted(Ballot),
    Append(Append),
    Snapshot(Vote, LogId),
    Matched(Ballot, u64),
    Outvoted(Ballot),
}

struct World {
    logs: Vec<Log>,
    applied: [LogId; 3],
    /// Every entry that any replica has applied, by index.
    history: Vec<LogId>,
    /// From, to, and what.
    network: Vec<(usize, usize, Message)>,
    random: SmallRng,
}

impl World {
    fn step(&mut self) {
        let at = self.random.random_range(0..3);
        let (other, log) = ((at + self.random.random_range(1..3)) % 3, &mut self.logs[at]);
        match (self.random.random_range(0..80), log.ballot()) {
            (0, None) => {
                let leader_id = Ballot { term: log.vote().leader_id.term + 1, node_id: Slot(at as u16) };
                log.set_vote(Vote { leader_id, committed: false });
                let request = VoteRequest { vote: log.vote(), last: Some(log.last()), handed_over_by: None };
                self.network.push((at, other, Message::Canvass(request)));
            }
            (1, _) => log.purge(self.applied[at].index.saturating_sub(self.random.random_range(0..4))),
            (2..6, Some(_)) => drop(log.propose(None)),
            (6..20, Some(_)) => {
                let known = log.matched(Slot(other as u16)).filter(|_| self.random.random_ratio(3, 4));
                let previous = known.unwrap_or(self.random.random_range(0..=log.last().index));
                let message = log.message_after(previous, true).map(|mut append| {
                    append.entries.truncate(self.random.random_range(0..4));
                    Message::Append(Append { committed: Some(self.applied[at]), ..append })
                });
                self.network.push((
                    at,
                    other,
                    message.unwrap_or(Message::Snapshot(log.vote(), self.applied[at])),
                ));
            }
            _ if !self.network.is_empty() => {
                let pick = self.random.random_range(0..self.network.len());
                let is_repeated = self.network.len() < MESSAGES_IN_FLIGHT && self.random.random_ratio(1, 4);
                let (from, to, message) =
                    if is_repeated { self.network[pick].clone() } else { self.network.swap_remove(pick) };
                if self.random.random_ratio(9, 10) {
                    let reply = self.deliver(from, to, message);
                    self.network.extend(reply.map(|reply| (to, from, reply)));
                    self.apply(to);
                }
            }
            _ => {}
        }
    }

    fn deliver(&mut self, from: usize, to: usize, message: Message) -> Option<Message> {
        let log = &mut self.logs[to];
        let (vote, matched) = match message {
            Message::Canvass(request) => {
                return log.grant(&request).map(|_| Message::Granted(request.vote.leader_id));
            }
            Message::Granted(ballot) => {
                log.begin_to_lead(ballot, false);
                return None;
            }
            Message::Matched(ballot, index) => {
                log.note_match(ballot, Slot(from as u16), index);
                return None;
            }
            Message::Outvoted(ballot) => {
                log.yield_to(ballot);
                return None;
            }
            Message::Append(append) => (append.vote, log.accept(append)),
            Message::Snapshot(vote, id) => {
                let taken = log.follow(vote).map(|()| {
                    if log.skip_to(id) {
                        self.applied[to] = id;
                    }
                    Some(id)
                });
                (vote, taken)
            }
        };
        match matched {
            Ok(id) => Some(Message::Matched(vote.leader_id, id?.index)),
            Err(Rejected::HigherVote(higher)) => Some(Message::Outvoted(higher.leader_id)),
            Err(Rejected::Conflict(_)) => None,
        }
    }

    fn apply(&mut self, at: usize) {
        while let Some((entry, _)) = self.logs[at].next_committed(self.applied[at].index) {
            self.applied[at] = entry.log_id;
            match self.history.get(entry.log_id.index as usize) {
                Some(id) => assert_eq!(*id, entry.log_id, "two entries were applied at one index"),
                None => self.history.push(entry.log_id),
            }
        }
    }
}

#[tokio::test]
async fn no_two_replicas_apply_different_entries() {
    let (mut entries, mut leaders) = (0, 0);
    for seed in 0..SEEDS {
        let (writers, _disks): (Vec<_>, Vec<_>) = (0..3).map(|_| LogWriter::detached()).unzip();
        let vote = Vote { leader_id: ORIGIN.leader_id, committed: false };
        let mut logs: Vec<_> =
            writers.into_iter().map(|it| Log::new(it, vote, ORIGIN, Default::default())).collect();
        logs.iter_mut().for_each(|log| log.takes_part = true);
        let random = SmallRng::seed_from_u64(seed);
        let mut world =
            World { logs, applied: [ORIGIN; 3], history: vec![ORIGIN], network: Vec::new(), random };
        (0..STEPS).for_each(|_| world.step());
        entries += world.history.len() as u64;
        leaders += world.history.chunk_by(|a, b| a.leader_id == b.leader_id).count() as u64;
    }
    assert!(entries > 10 * SEEDS && leaders > 4 * SEEDS, "only {entries} entries, of {leaders} leaders");
}

#[tokio::test]
async fn a_log_from_before_an_accepted_loss_takes_nothing_but_a_snapshot() {
    let old = Ballot { term: 5, node_id: Slot(1) };
    let (vote, id) =
        (Vote { leader_id: old.in_era_after(0, old.node_id), committed: true }, |leader_id, index| LogId {
            leader_id,
            index,
        });
    let (writer, _disk) = LogWriter::detached();
    let mut log = Log::new(writer, Vote { leader_id: old, committed: true }, id(old, 50), Default::default());
    let after = |previous| Append { vote, previous: Some(previous), committed: None, entries: Vec::new() };
    let (shared, new) = (id(old, 3), id(vote.leader_id, 10));
    assert_eq!(log.accept(after(shared)), Ok(Some(shared)));
    assert_eq!(log.accept(after(new)), Err(Rejected::Conflict(new)));
    assert_eq!(log.accept(after(shared)), Err(Rejected::Conflict(shared)));
    assert!(log.skip_to(new));
    assert_eq!(log.accept(after(new)), Ok(Some(new)));
}
