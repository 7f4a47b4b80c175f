//! A token's points a second.
//!
//! Its keeper has a bucket, which a write of any size may overdraw, since its sender could not make it smaller. The debt
//! then holds the next ones back. Each node takes a little credit ahead, so that a stream of small writes asks seldom.
//! Whatever else it is owed or owes, once a write's points are known, goes to the keeper.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::HashMap;
use windlass_catalog::records::CLAIMS;
use windlass_catalog::{MAX_TOKENS, TokenHash, TokenLimit};

use crate::Limits;
use crate::keeper::key_of;
use crate::message::Ask;

/// A bucket begins with one second's points, and saves up so many seconds'. Telegraf sends those of ten at once.
const SAVED_SECONDS: f64 = 10.0;
/// All nodes together take the points of so many seconds ahead.
const AHEAD_SECONDS: f64 = 0.25;
/// After a refusal a node refuses by itself for as long as the debt lasts, but asks again after this.
const REFUSES_FOR: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_millis(400);
/// That of a token whose rate is nothing.
pub const ENDLESS_DEBT: Duration = Duration::from_secs(u32::MAX as u64);

#[derive(Default)]
pub(crate) struct Rates {
    purses: Mutex<HashMap<TokenHash, Purse>>,
    buckets: Mutex<HashMap<TokenHash, Bucket>>,
}

#[derive(Default)]
struct Purse {
    /// Below zero, if writes had more points than was thought.
    credit: i64,
    /// When the keeper last refused, and the debt then.
    refusal: Option<(Instant, Duration)>,
}

struct Bucket {
    points: f64,
    filled: Instant,
}

impl Purse {
    fn debt(&self) -> Option<Duration> {
        self.refusal.filter(|&(at, debt)| at.elapsed() < debt.min(REFUSES_FOR)).map(|it| it.1)
    }
}

impl Bucket {
    fn new(rate: f64) -> Self {
        Self { points: rate, filled: Instant::now() }
    }

    /// Adds what it has gained by now, and these points.
    fn fill(&mut self, rate: f64, points: f64) {
        let now = Instant::now();
        let gained = rate * (now - std::mem::replace(&mut self.filled, now)).as_secs_f64();
        self.points = (self.points + gained + points.max(0.0)).min(rate * SAVED_SECONDS) + points.min(0.0);
    }

    /// Returns how long its debt lasts, if it has one and takes nothing.
    fn take(&mut self, rate: f64, points: u64) -> Option<Duration> {
        self.fill(rate, 0.0);
        if self.points <= 0.0 {
            return Some(Duration::try_from_secs_f64(-self.points / rate).unwrap_or(ENDLESS_DEBT));
        }
        self.points -= points as f64;
        None
    }
}

impl Limits {
    /// How long a token is known to be past its rate for. Its writes are then not worth reading.
    pub fn debt_of(&self, token: &TokenHash) -> Option<Duration> {
        self.rate_of(token)?;
        self.0.rates.purses.lock().get(token)?.debt()
    }

    /// Takes about the points of a write. If the token is past its rate, it takes none, and says for how long.
    pub async fn spend(&self, token: &TokenHash, points: u64) -> Result<(), Duration> {
        let (Some(rate), points) = (self.rate_of(token), points as i64) else { return Ok(()) };
        let had = self.with_purse(token, |purse| {
            purse.debt().map_or(Ok(()), Err)?;
            let had = purse.credit.min(points);
            purse.credit -= had;
            Ok::<_, Duration>(had)
        })?;
        if had == points {
            return Ok(());
        }
        let ahead = self.ahead_of(rate);
        let wanted = (points - had + ahead) as u64;
        let ask = Ask::Points { token: *token, rate, points: wanted };
        let reply = async { self.ask(&*self.keeper_of(key_of(token))?, &ask, PATIENCE).await };
        // Without its keeper, each node allows the whole rate.
        let debt = reply.await.unwrap_or_else(|| self.grant_points(*token, rate, wanted));
        self.with_purse(token, |purse| match debt {
            Some(debt) => {
                *purse = Purse { credit: purse.credit + had, refusal: Some((Instant::now(), debt)) }
            }
            None => purse.credit += ahead,
        });
        debt.map_or(Ok(()), Err)
    }

    fn ahead_of(&self, rate: u64) -> i64 {
        (rate as f64 * AHEAD_SECONDS) as i64 / self.0.reader.nodes().len().max(1) as i64
    }

    /// Corrects what was spent on a write by what it turned out to have.
    pub fn settle(&self, token: &TokenHash, spent: u64, points: u64) {
        let Some(rate) = self.rate_of(token).filter(|_| spent != points) else { return };
        let keeper = self.keeper_of(key_of(token)).filter(|it| it.level >= CLAIMS.level());
        let (token, ahead) = (*token, self.ahead_of(rate));
        let points = self.with_purse(&token, |purse| {
            purse.credit += spent as i64 - points as i64;
            let is_far_off = keeper.is_some() && !(-ahead..=2 * ahead).contains(&purse.credit);
            let points = if is_far_off { purse.credit - purse.credit.clamp(0, ahead) } else { 0 };
            purse.credit -= points;
            purse.refusal = purse.refusal.filter(|_| points <= 0);
            points
        });
        let (Some(keeper), limits) = (keeper.filter(|_| points != 0), self.clone()) else { return };
        self.0.env.spawn(async move {
            if limits.ask::<bool>(&keeper, &Ask::Settle { token, rate, points }, PATIENCE).await.is_none() {
                limits.adjust_bucket(token, rate, points);
            }
        });
    }

    pub(crate) fn adjust_bucket(&self, token: TokenHash, rate: u64, points: i64) -> bool {
        self.with_bucket(token, rate, |bucket| bucket.fill(rate as f64, points as f64));
        true
    }

    pub(crate) fn grant_points(&self, token: TokenHash, rate: u64, points: u64) -> Option<Duration> {
        self.with_bucket(token, rate, |bucket| bucket.take(rate as f64, points))
    }

    fn with_bucket<T>(&self, token: TokenHash, rate: u64, work: impl FnOnce(&mut Bucket) -> T) -> T {
        let mut buckets = self.0.rates.buckets.lock();
        self.forget_revoked(&mut buckets);
        work(buckets.entry(token).or_insert_with(|| Bucket::new(rate as f64)))
    }

    fn rate_of(&self, token: &TokenHash) -> Option<u64> {
        self.0.reader.log().current().token_limit(token, TokenLimit::PointsPerSecond)
    }

    fn with_purse<T>(&self, token: &TokenHash, work: impl FnOnce(&mut Purse) -> T) -> T {
        let mut purses = self.0.rates.purses.lock();
        self.forget_revoked(&mut purses);
        work(purses.entry(*token).or_default())
    }

    /// Keeps a map by token within twice the tokens that there can be.
    pub(crate) fn forget_revoked<T>(&self, by_token: &mut HashMap<TokenHash, T>) {
        if by_token.len() >= 2 * MAX_TOKENS {
            let catalog = self.0.reader.log().current();
            by_token.retain(|token, _| catalog.lists_token(token));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_bucket_gives_its_rate_to_writes_of_any_size() {
        for size in [1, 70, 5_000, 100_000] {
            let (mut bucket, mut taken) = (Bucket::new(1000.0), 0);
            for _ in 0..10_000 {
                while bucket.take(1000.0, size).is_none() {
                    taken += size;
                }
                advance(Duration::from_millis(100)).await;
            }
            assert!((1_000_000..=1_001_000 + size).contains(&taken), "{size}: {taken}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_saves_up_ten_seconds_and_a_rate_of_nothing_takes_nothing() {
        let mut bucket = Bucket::new(1000.0);
        advance(Duration::from_secs(3600)).await;
        assert_eq!((0..99).take_while(|_| bucket.take(1000.0, 1000).is_none()).count(), 10);
        assert!(bucket.take(0.0, 1).is_some() && Bucket::new(0.0).take(0.0, 1).is_some());
    }
}
