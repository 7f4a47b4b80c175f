//! A node's share of the store.
//!
//! The whole catalog is behind one store process, or one prefix of S3. In a large cluster a node therefore
//! reads it only within a share, and asks its peers for the rest. Shares are of *time*: on average the members
//! together have [`CLUSTER_READS`] reads in flight, however many they are. So a store that slows down is sent
//! less, and nobody has to decide that it is overloaded.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use windlass_catalog::Catalog;

use crate::LogConfig;
use crate::replica::Replica;

/// How many reads all members may have in flight between them, relays aside.
const CLUSTER_READS: u32 = 16;
/// A read counts as taking at least this long, which makes 4,000 a second at most.
const SHORTEST_READ: Duration = Duration::from_millis(4);
/// And at most this long, so that an outage leaves no node in debt.
const LONGEST_READ: Duration = Duration::from_millis(50);
/// A relay reads for many, and has a share of its own: 500 reads a second.
const RELAY_READ: Duration = Duration::from_millis(2);
/// On a store that charges by the request, all relays together read once in this time: $260 a month on S3 Standard.
const BILLED_READ: Duration = Duration::from_millis(8);
const LONGEST_BILLED_PAUSE: Duration = Duration::from_millis(40);
/// How much of its share a quiet node saves up, and how many reads it may have in flight: their price is known
/// only when they end. Half of each is kept for when peers fail it.
const SAVINGS: Duration = Duration::from_millis(500);
const MAX_OPEN: u32 = 4;
/// Peers that are all slow are most likely waiting for the store themselves, so they get at least this long.
const LAST_RESORT_AFTER: Duration = Duration::from_millis(100);

/// What a node's reads are charged against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPrice {
    /// The cluster is small, and the bound on each node's reads in flight is enough.
    Free,
    /// With the least time between two of its reads.
    Relay(Duration),
    /// One of this many members.
    Member(u32),
}

impl ReadPrice {
    pub fn of_member(catalog: &Catalog, config: &LogConfig) -> Self {
        let members = catalog.members().len();
        if members > config.direct_readers { Self::Member(members as u32) } else { Self::Free }
    }

    pub fn of_relay(relays: usize, nearby: bool) -> Self {
        Self::Relay(if nearby { RELAY_READ } else { (BILLED_READ * relays as u32).min(LONGEST_BILLED_PAUSE) })
    }

    /// How long the share takes to pay for a read.
    fn price(self, took: Duration) -> Duration {
        match self {
            Self::Free => Duration::ZERO,
            Self::Relay(price) => price,
            Self::Member(members) => took.clamp(SHORTEST_READ, LONGEST_READ) * members / CLUSTER_READS,
        }
    }
}

pub(crate) struct Share(Mutex<Account>);

struct Account {
    /// When the reads so far will have been paid for.
    paid_until: Instant,
    open: u32,
    /// A moving average of how long reads take, and when the last began.
    typical: Duration,
    last_begun: Instant,
}

/// Leave to read the store once. Dropping it charges for the time since it was given.
pub(crate) struct Permit<'a> {
    share: &'a Share,
    read_price: ReadPrice,
    given: Instant,
    /// How many reads it counts as.
    pub reads: u32,
}

impl Share {
    pub fn new() -> Self {
        Self(Mutex::new(Account {
            paid_until: Instant::now(),
            open: 0,
            typical: Duration::ZERO,
            last_begun: Instant::now(),
        }))
    }

    /// A permit for a read that a peer could make instead, if there is one to spare.
    ///
    /// Savings are not spent on a store that has lately been slow: the whole cluster would swing between flooding
    /// it and shunning it. Twice the least price is no sign of trouble, since a read may meet a new entry.
    pub fn spare(&self, read_price: ReadPrice) -> Option<Permit<'_>> {
        let Account { typical, last_begun, .. } = *self.0.lock();
        let rest = read_price.price(typical).saturating_sub(read_price.price(Duration::ZERO) * 2) * 2;
        if last_begun.elapsed() < rest {
            None
        } else {
            self.within(read_price, SAVINGS / 2, MAX_OPEN / 2).ok()
        }
    }

    /// A permit, or when to ask again.
    pub fn try_permit(&self, read_price: ReadPrice) -> Result<Permit<'_>, Instant> {
        self.within(read_price, SAVINGS, MAX_OPEN)
    }

    async fn permit(&self, read_price: ReadPrice) -> Permit<'_> {
        loop {
            match self.try_permit(read_price) {
                Ok(permit) => return permit,
                Err(later) => sleep_until(later).await,
            }
        }
    }

    fn within(&self, read_price: ReadPrice, credit: Duration, max_open: u32) -> Result<Permit<'_>, Instant> {
        let (now, least, mut account) = (Instant::now(), read_price.price(Duration::ZERO), self.0.lock());
        match read_price {
            ReadPrice::Member(_) if account.open >= max_open => return Err(now + least),
            ReadPrice::Member(_) | ReadPrice::Relay(_) if account.paid_until > now + credit => {
                return Err(account.paid_until - credit);
            }
            _ => {}
        }
        account.paid_until = now.max(account.paid_until) + least;
        account.last_begun = now;
        account.open += 1;
        Ok(Permit { share: self, read_price, given: now, reads: 1 })
    }
}

impl Replica {
    /// Waits until this node may read the store for itself.
    pub async fn permit(&self) -> Permit<'_> {
        self.tail.share.permit(ReadPrice::of_member(&self.chain.current(), &self.config)).await
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let (took, mut account) = (self.given.elapsed(), self.share.0.lock());
        account.paid_until +=
            self.read_price.price(took) * self.reads - self.read_price.price(Duration::ZERO);
        account.typical = (account.typical * 3 + took.min(LONGEST_READ)) / 4;
        account.open -= 1;
    }
}

/// The first answer from `peers`, or else from `store`. A peer is asked once the one before it has failed or
/// taken `patience`, and a slow one may still answer first.
pub(crate) async fn peers_first<T>(
    peers: impl IntoIterator<Item = impl Future<Output = Option<T>>>,
    patience: Duration,
    store: impl Future<Output = T>,
) -> T {
    let mut asked = FuturesUnordered::new();
    let mut peers = peers.into_iter().peekable();
    while let Some(peer) = peers.next() {
        asked.push(peer);
        if peers.peek().is_some()
            && let Ok(Some(Some(answer))) = timeout(patience, asked.next()).await
        {
            return answer;
        }
    }
    let mut late = asked.filter_map(std::future::ready);
    if let Ok(Some(answer)) = timeout(patience.max(LAST_RESORT_AFTER), late.next()).await {
        return answer;
    }
    tokio::select! {
        biased;
        Some(answer) = late.next() => answer,
        answer = store => answer,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// The reads a second of a cluster in which every node reads all that it may.
    async fn rate(members: u32, took: Duration) -> u32 {
        let (share, began, mut reads) = (Share::new(), Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(100) {
            let _permit = share.permit(ReadPrice::Member(members)).await;
            sleep(took).await;
            reads += 1;
        }
        reads * members / 100
    }

    #[tokio::test(start_paused = true)]
    async fn the_clusters_rate_follows_the_stores_speed_and_not_its_own_size() {
        for members in [30, 150, 1000] {
            for (millis, expected) in [(1, 4000), (16, 1000), (50, 320)] {
                let rate = rate(members, Duration::from_millis(millis)).await;
                assert!(rate.abs_diff(expected) < expected / 10, "{rate} from {members} at {millis} ms");
            }
        }
    }
}
