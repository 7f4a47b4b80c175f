//! The batches that wait for an entry, each sender's in the order of their numbers.

use std::collections::VecDeque;
use std::sync::Weak;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use windlass_base::metrics::Counter;
use windlass_base::{Env, HashMap, HashSet, Sequence};

use crate::message::{Batch, Header, Outcome};
use crate::replica::PATIENCE;

/// Further batches are sent back.
const MAX_QUEUED_BATCHES: usize = 4096;
/// A batch that has waited this long has been sent again or given up.
pub(crate) const BATCH_LIFETIME: Duration = Duration::from_secs(3);

pub(crate) struct Inbox {
    queue: Mutex<Queue>,
    pub wake: Notify,
    pub taken: Counter,
}

#[derive(Default)]
struct Queue {
    batches: VecDeque<Waiting>,
    channels: HashMap<u64, Channel>,
}

struct Channel {
    /// The highest numbers that have joined the queue, and that have left it to be judged.
    admitted: u64,
    taken: u64,
    last_heard: Instant,
}

pub(crate) struct Waiting {
    pub batch: Batch,
    /// For a batch of wishes, the entry that the asker of each had seen. They may be judged in any order.
    pub seen: Option<Vec<Sequence>>,
    /// The bytes of its wishes, if they are in [bulk](crate::bulk).
    pub bulk_bytes: usize,
    pub arrived: Instant,
    /// Alive while the tables that it needs are being loaded.
    pub loading: Weak<()>,
    /// Dropped unanswered to have the batch sent again.
    pub answer: oneshot::Sender<Vec<Outcome>>,
}

impl Inbox {
    pub fn new(env: &Env) -> Self {
        let taken =
            env.metrics().counter("catalog_batches", "Batches of intents that this node was to commit");
        Self { queue: Mutex::default(), wake: Notify::new(), taken }
    }

    /// Queues a batch, unless it is a copy or a later one of its sender has been taken.
    ///
    /// One that was merely overtaken on the way goes in front of those that overtook it, as if it had not been.
    pub fn admit(&self, waiting: Waiting) {
        let (Header { channel, number, .. }, now) = (waiting.batch.header, waiting.arrived);
        let Queue { batches, channels } = &mut *self.queue.lock();
        while batches.pop_front_if(|oldest| now - oldest.arrived > BATCH_LIFETIME).is_some() {}
        if batches.len() == MAX_QUEUED_BATCHES {
            return;
        }
        if waiting.seen.is_some() {
            return batches.push_back(waiting);
        }
        if channels.len() > MAX_QUEUED_BATCHES {
            channels.retain(|_, channel| now - channel.last_heard < PATIENCE);
        }
        let known = channels.entry(channel).or_insert(Channel { admitted: 0, taken: 0, last_heard: now });
        if number <= known.taken {
            return;
        }
        known.last_heard = now;
        if number > known.admitted {
            known.admitted = number;
            return batches.push_back(waiting);
        }
        let is_later = |Waiting { batch: Batch { header, .. }, seen, .. }: &Waiting| {
            seen.is_none() && header.channel == channel && header.number >= number
        };
        if let Some(at) =
            batches.iter().position(is_later).filter(|&at| batches[at].batch.header.number > number)
        {
            batches.insert(at, waiting);
        }
    }

    /// Moves out the batches whose tables are loaded, keeping each sender's in order. Wishes in bulk go only until
    /// `ready` has `bulk_bytes` of them.
    pub fn take_ready(&self, ready: &mut Vec<Waiting>, bulk_bytes: usize) {
        let mut taken: usize = ready.iter().map(|it| it.bulk_bytes).sum();
        let (Queue { batches, channels }, mut held_up) = (&mut *self.queue.lock(), HashSet::default());
        for waiting in std::mem::take(batches) {
            let Header { channel, number, .. } = waiting.batch.header;
            let is_wanted = waiting.arrived.elapsed() <= BATCH_LIFETIME;
            let must_wait = is_wanted
                && (waiting.loading.strong_count() > 0 || waiting.bulk_bytes > 0 && taken >= bulk_bytes);
            if waiting.seen.is_some() {
                taken += if is_wanted && !must_wait { waiting.bulk_bytes } else { 0 };
                if must_wait { batches.push_back(waiting) } else { ready.push(waiting) }
            } else if must_wait || held_up.contains(&channel) {
                held_up.insert(channel);
                batches.push_back(waiting);
            } else {
                channels.entry(channel).and_modify(|known| known.taken = number);
                ready.push(waiting);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Role;

    /// The numbers that come out when batches of one sender have arrived in this order.
    fn pass(inbox: &Inbox, numbers: &[u64]) -> Vec<u64> {
        for &number in numbers {
            let (role, term, have) = (Role::Coordinator, Sequence(1), Sequence(1));
            let header = Header { to: None, term, role, sender: None, channel: 7, number, have };
            let (batch, answer) = (Batch { header, intents: Vec::new() }, oneshot::channel().0);
            inbox.admit(Waiting {
                batch,
                seen: None,
                bulk_bytes: 0,
                arrived: Instant::now(),
                loading: Weak::new(),
                answer,
            });
        }
        let mut ready = Vec::new();
        inbox.take_ready(&mut ready, 0);
        ready.iter().map(|waiting| waiting.batch.header.number).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn an_overtaken_batch_regains_its_place_until_a_later_one_is_taken() {
        let inbox = Inbox::new(&Env::seeded(1));
        assert_eq!(pass(&inbox, &[3, 1, 5, 2, 3, 1, 5]), [1, 2, 3, 5]);
        assert_eq!(pass(&inbox, &[4, 5, 7, 6]), [6, 7]);
    }
}
