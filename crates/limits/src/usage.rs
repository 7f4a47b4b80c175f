//! What each token has asked of this node.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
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
    /// Its bytes are text, and its points were counted and not estimated.
    pub is_counted: bool,
    pub is_refused: bool,
    pub is_limited: bool,
}

pub(crate) struct Usage {
    accounts: RwLock<HashMap<TokenHash, Account>>,
    limited: [Counter; 2],
}

struct Figures {
    usage: TokenUsage,
    faded: Instant,
    bytes_per_point: f64,
    /// For how many more writes that holds without a sample.
    trusted_for: u64,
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

impl Figures {
    fn add(&mut self, usage: TokenUsage) {
        self.fade();
        self.usage += usage;
    }

    /// The bytes of a point, unless it is this write's turn to be sampled.
    fn density(&mut self) -> Option<f64> {
        self.trusted_for = self.trusted_for.checked_sub(1)?;
        Some(self.bytes_per_point)
    }

    /// Takes the bytes and points of some of the token's text, and returns the bytes that a point is now taken to have.
    fn learn(&mut self, bytes: u64, points: u64) -> f64 {
        if bytes > 0 && points > 0 {
            (self.bytes_per_point, self.trusted_for) = (bytes as f64 / points as f64, SAMPLED_EVERY - 1);
        }
        self.bytes_per_point
    }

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
        Self { accounts: RwLock::default(), limited }
    }

    pub fn all(&self) -> Vec<(TokenHash, TokenUsage)> {
        let figures = |(token, account): (&TokenHash, &Account)| {
            let mut figures = account.0.lock();
            figures.fade();
            (*token, figures.usage.clone())
        };
        self.accounts.read().iter().map(figures).collect()
    }
}

/// One token's figures. A write looks it up once.
#[derive(Clone)]
pub struct Account(Arc<Mutex<Figures>>);

impl Account {
    /// About the points in so much of the token's text. `sample` gives the bytes and points of some of it, and is seldom called.
    pub fn estimate_points(&self, bytes: u64, sample: impl FnOnce() -> (u64, u64)) -> u64 {
        let known = self.0.lock().density();
        let ratio = known.unwrap_or_else(|| {
            let (bytes, points) = sample();
            self.0.lock().learn(bytes, points)
        });
        (bytes as f64 / ratio).ceil() as u64
    }
}

/// `None` is the nodes' own token.
impl Limits {
    pub fn account(&self, token: Option<&TokenHash>) -> Account {
        let (accounts, token) = (&self.0.usage.accounts, token.unwrap_or(&OWN));
        if let Some(account) = accounts.read().get(token) {
            return account.clone();
        }
        let mut accounts = accounts.write();
        self.forget_revoked(&mut accounts);
        let (usage, faded) = (TokenUsage::default(), Instant::now());
        let new = Figures { usage, faded, bytes_per_point: FIRST_BYTES_PER_POINT, trusted_for: 0 };
        accounts.entry(*token).or_insert(Account(Arc::new(Mutex::new(new)))).clone()
    }

    pub fn note_write(&self, account: &Account, cost: WriteCost) {
        if cost.is_limited {
            self.0.usage.limited[0].inc();
        }
        let mut figures = account.0.lock();
        if cost.is_counted {
            figures.learn(cost.bytes, cost.points);
        }
        figures.add(TokenUsage {
            writes: 1,
            refused_writes: cost.is_refused.into(),
            limited_writes: cost.is_limited.into(),
            points: cost.points,
            written_bytes: cost.bytes,
            recent: [cost.points * 1000, 0],
            ..TokenUsage::default()
        });
    }

    pub fn note_query(&self, token: Option<&TokenHash>) {
        self.account(token).0.lock().add(TokenUsage {
            queries: 1,
            recent: [0, 1000],
            ..TokenUsage::default()
        });
    }

    pub fn note_limited_query(&self, token: &TokenHash) {
        self.0.usage.limited[1].inc();
        self.account(Some(token)).0.lock().usage.limited_queries += 1;
    }
}

#[test]
fn a_token_s_text_is_sampled_only_while_its_writes_are_not_counted() {
    let figures =
        Figures { usage: TokenUsage::default(), faded: Instant::now(), bytes_per_point: 1.0, trusted_for: 0 };
    let (account, samples) = (Account(Arc::new(Mutex::new(figures))), std::cell::Cell::new(0));
    let estimate = || account.estimate_points(1000, || (samples.set(samples.get() + 1), (100, 10)).1);
    assert_eq!((estimate(), samples.get()), (100, 1));
    for _ in 0..3 * SAMPLED_EVERY {
        account.0.lock().learn(100, 5);
        assert_eq!((estimate(), samples.get()), (50, 1));
    }
    let last = (0..SAMPLED_EVERY).map(|_| estimate()).fold(0, |_, points| points);
    assert_eq!((last, samples.get()), (100, 2));
}
