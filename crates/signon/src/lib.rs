//! Checking the signed tokens of an OpenID issuer.
//!
//! A node holds the issuer's keys in memory, so only a token that none of them has signed waits for the issuer. This crate
//! reads no clock, and knows nothing of grants: its caller judges the times and the groups.
//!
//! | Module | Job |
//! |---|---|
//! | `discovery` | Fetching the keys |
//! | `keys` | Checking a token against them |
//! | `signatures` | The algorithms, on the cryptography that TLS uses |

mod discovery;
mod keys;
mod signatures;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use windlass_base::Env;

use self::discovery::Discovery;
pub use self::keys::Person;
use self::keys::{Keys, Mismatch};

/// A key that the issuer has withdrawn works for up to this long.
const FETCH_EVERY: Duration = Duration::from_secs(60);
/// Anybody can cause a fetch, with a forged token.
const BETWEEN_FETCHES: Duration = Duration::from_secs(1);
/// Within the time that a write has for its token.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq)]
pub enum Refusal {
    /// It can never pass, for this reason.
    Invalid(&'static str),
    /// Its key may be a new one, and the issuer does not answer.
    IssuerIsAway,
}

pub struct Issuer {
    audience: String,
    latest: watch::Sender<Fetched>,
    is_wanted: Notify,
}

#[derive(Clone, Default)]
struct Fetched {
    /// From the last fetch that succeeded.
    keys: Option<Arc<Keys>>,
    /// When the last one began, and whether it succeeded.
    last: Option<(Instant, bool)>,
}

impl Issuer {
    /// It follows the keys of the issuer at `url` until `env` is cancelled. That need not answer now.
    pub fn start(env: &Env, url: &str, audience: &str) -> anyhow::Result<Arc<Self>> {
        let discovery = Discovery::new(url)?;
        let issuer = Arc::new(Self {
            audience: audience.into(),
            latest: watch::Sender::default(),
            is_wanted: Notify::new(),
        });
        env.spawn(issuer.clone().follow(env.clone(), discovery));
        Ok(issuer)
    }

    async fn follow(self: Arc<Self>, env: Env, discovery: Discovery) {
        let is_away =
            env.metrics().gauge("oidc_issuer_away", "1 if the last fetch of the issuer's keys failed");
        loop {
            let (began, mut keys) = (Instant::now(), self.latest.borrow().keys.clone());
            let fetched = discovery.fetch().await.map(|published| {
                if keys.as_ref().is_none_or(|it| it.published != published) {
                    keys = Some(Arc::new(Keys::new(published, &self.audience, keys.as_deref())));
                }
            });
            if let (Err(why), 0) = (&fetched, is_away.set(fetched.is_err().into())) {
                tracing::warn!(
                    "cannot fetch the issuer's keys, so those that are known stay in use: {why:#}"
                );
            }
            self.latest.send_replace(Fetched { keys, last: Some((began, fetched.is_ok())) });
            sleep(BETWEEN_FETCHES).await;
            _ = timeout(FETCH_EVERY - BETWEEN_FETCHES, self.is_wanted.notified()).await;
        }
    }

    /// Who `token` says its bearer is, if the issuer has signed it for this audience. It may have expired.
    pub async fn check(&self, token: &[u8]) -> Result<Arc<Person>, Refusal> {
        let (arrived, keys) = (Instant::now(), self.latest.borrow().keys.clone());
        match keys::check(keys.as_deref(), token) {
            Ok(person) => return Ok(person),
            Err(Mismatch::Invalid(why)) => return Err(Refusal::Invalid(why)),
            Err(Mismatch::Unsigned) => {}
        }
        // A new key must not be refused, since Telegraf would drop the batch. So it takes a fetch that began after the token came.
        let mut latest = self.latest.subscribe();
        self.is_wanted.notify_one();
        let is_later = |it: &Fetched| it.last.is_some_and(|(began, _)| began >= arrived);
        let fetched =
            timeout(PATIENCE, latest.wait_for(is_later)).await.ok().and_then(|it| Some(it.ok()?.clone()));
        let Some(Fetched { keys, last: Some((_, true)) }) = fetched else {
            return Err(Refusal::IssuerIsAway);
        };
        keys::check(keys.as_deref(), token).map_err(|mismatch| match mismatch {
            Mismatch::Invalid(why) => Refusal::Invalid(why),
            Mismatch::Unsigned => Refusal::Invalid("it is not signed by a key of the issuer"),
        })
    }

    /// The same, if that is known already.
    pub fn recall(&self, token: &[u8]) -> Option<Arc<Person>> {
        self.latest.borrow().keys.as_ref()?.recall(token)
    }
}
