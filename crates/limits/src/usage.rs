//! What each token has asked of this node.

use std::ops::AddAssign;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::metrics::Counter;
use windlass_base::{Env, HashMap};
use windlass_catalog::{TokenHash, wire_struct};

use crate::Limits;

/// Rates are means over about this long.
const RECENT: Duration = Duration::from_secs(60);
/// Stands for the nodes' own token.
pub(crate) const OWN: TokenHash = [0; 32];
/// What a token's lines are taken to have until one of its writes has been counted.
const FIRST_BYTES_PER_POINT: f64 = 16.0;
/// Of a token's writes that another node parses, one in so many is sampled for its points.
const SAMPLED_EVERY: u64 = 32;

/// The counts are since the nodes started.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TokenUsage {
    pub writes: u64,
    /// Those that got any error, and those of them that were past the token's rate.
    pub refused_writes: u64,
    pub limited_writes: u64,
    pub points: u64,
    pub written_bytes: u64,
    pub queries: u64,
    pub limited_queries: u64,
    /// The points and the queries of about the last minute, in thousandths.
    recent: [u64; 2],
}

wire_struct!(TokenUsage {
    writes,
    refused_writes,
    limited_writes,
    points,
    written_bytes,
    queries,
    limited_queries,
    recent
});

/// What became of one write.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteCost {
    pub bytes: u64,
    pub points: u64,
    pub is_refused: bool,
    pub is_limited: bool,
}

pub(crate) struct Usage {
    accounts: Mutex<HashMap<TokenHash, Account>>,
    limited: [Counter; 2],
}

struct Account {
    usage: TokenUsage,
    faded: Instant,
    bytes_per_point: Option<f64>,
}

impl TokenUsage {
    pub fn points_per_second(&self) -> f64 {
        self.recent[0] as f64 / 1e3 / RECENT.as_secs_f64()
    }

    pub fn queries_per_second(&self) -> f64 {
        self.recent[1] as f64 / 1e3 / RECENT.as_secs_f64()
    }
}

impl AddAssign for TokenUsage {
    fn add_assign(&mut self, other: Self) {
        self.writes += other.writes;
        self.refused_writes += other.refused_writes;
        self.limited_writes += other.limited_writes;
        self.points += other.points;
        self.written_bytes += other.written_bytes;
        self.queries += other.queries;
        self.limited_queries += other.limited_queries;
        self.recent = [0, 1].map(|at| self.recent[at] + other.recent[at]);
    }
}

impl Account {
    /// At most once a second, so that rounding takes little.
    fn fade(&mut self) {
        let age = self.faded.elapsed();
        if age >= Duration::from_secs(1) {
            let kept = (-age.div_duration_f64(RECENT)).exp();
            self.usage.recent = self.usage.recent.map(|it| (it as f64 * kept) as u64);
            self.faded += age;
        }
    }
}

impl Usage {
    pub fn new(env: &Env) -> Self {
        let limited = [
            env.metrics().counter("limited_writes", "Writes that got 503 for their token's rate"),
            env.metrics()
                .counter("limited_queries", "Queries that got 503 for their token's queries at once"),
        ];
        Self { accounts: Mutex::default(), limited }
    }

    pub fn all(&self) -> Vec<(TokenHash, TokenUsage)> {
        let figures = |(token, account): (&TokenHash, &mut Account)| {
            account.fade();
            (*token, account.usage.clone())
        };
        self.accounts.lock().iter_mut().map(figures).collect()
    }
}

/// `None` is the nodes' own token.
impl Limits {
    /// About the points in so much of a token's text. `sample` gives the bytes and points of some of it, and is seldom called.
    pub fn estimate_points(
        &self,
        token: Option<&TokenHash>,
        bytes: u64,
        sample: impl FnOnce() -> (u64, u64),
    ) -> u64 {
        let known = self
            .with_account(token, |it| it.bytes_per_point.filter(|_| it.usage.writes % SAMPLED_EVERY != 0));
        let ratio = known.unwrap_or_else(|| self.learn_density(token, sample()));
        (bytes as f64 / ratio).ceil() as u64
    }

    /// Takes the bytes and points of some of a token's text, and returns the bytes that a point is now taken to have.
    fn learn_density(&self, token: Option<&TokenHash>, (bytes, points): (u64, u64)) -> f64 {
        self.with_account(token, |it| {
            it.bytes_per_point =
                (bytes > 0 && points > 0).then(|| bytes as f64 / points as f64).or(it.bytes_per_point);
            it.bytes_per_point.unwrap_or(FIRST_BYTES_PER_POINT)
        })
    }

    pub fn note_write(&self, token: Option<&TokenHash>, cost: WriteCost) {
        if cost.is_limited {
            self.0.usage.limited[0].inc();
        }
        self.with_account(token, |account| {
            account.fade();
            account.usage += TokenUsage {
                writes: 1,
                refused_writes: cost.is_refused.into(),
                limited_writes: cost.is_limited.into(),
                points: cost.points,
                written_bytes: cost.bytes,
                recent: [cost.points * 1000, 0],
                ..TokenUsage::default()
            }
        });
    }

    pub fn note_query(&self, token: Option<&TokenHash>) {
        self.with_account(token, |account| {
            account.fade();
            account.usage += TokenUsage { queries: 1, recent: [0, 1000], ..TokenUsage::default() }
        });
    }

    pub fn note_limited_query(&self, token: &TokenHash) {
        self.0.usage.limited[1].inc();
        self.with_account(Some(token), |it| it.usage.limited_queries += 1);
    }

    fn with_account<T>(&self, token: Option<&TokenHash>, work: impl FnOnce(&mut Account) -> T) -> T {
        let mut accounts = self.0.usage.accounts.lock();
        self.forget_revoked(&mut accounts);
        let new = || Account { usage: TokenUsage::default(), faded: Instant::now(), bytes_per_point: None };
        work(accounts.entry(*token.unwrap_or(&OWN)).or_insert_with(new))
    }
}
