//! What one write costs its token.
//!
//! Its points are not known until it is parsed, here or at its home. So an estimate is paid first.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::TokenHash;
use windlass_ingest::Sent;
use windlass_limits::{Account, ENDLESS_DEBT, Limits, WriteCost};

use super::record::Ending;
use crate::{Caller, Door, Error, Result};

/// A client is told to come back within its token's debt, as far as that lies between these seconds.
const RETRY_WITHIN: [u64; 2] = [2, 30];
/// A statement has done its work by the time that it writes, so it waits out a debt of up to this.
const STATEMENT_PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct Tab<'a> {
    /// `None` while the node is no member, when the write fails.
    limits: Option<Limits>,
    /// There if those are.
    account: Option<Account>,
    caller: &'a Caller,
    /// Its body is text.
    is_text: AtomicBool,
    estimated: AtomicU64,
    spent: AtomicU64,
    is_limited: AtomicBool,
    /// For [`windlass_ingest::Permit::points`].
    pub parsed: AtomicU64,
}

impl<'a> Tab<'a> {
    pub fn open(door: &Door, caller: &'a Caller) -> Self {
        let limits = door.node.session().map(|it| it.limits.clone());
        let (is_text, is_limited, estimated, spent, parsed) = Default::default();
        let tab = Self { limits, account: None, caller, is_text, estimated, spent, is_limited, parsed };
        Self { account: tab.limits.as_ref().map(|it| it.account(tab.token())), ..tab }
    }

    fn token(&self) -> Option<&TokenHash> {
        if let Caller::Scoped(token) = self.caller { Some(&token.hash) } else { None }
    }

    fn debt(&self) -> Option<Duration> {
        self.limits.as_ref()?.debt_of(self.token()?)
    }

    /// Refuses a write whose token is known to be past its rate, before its body is read.
    pub fn check(&self) -> Result<()> {
        self.debt().map_or(Ok(()), |debt| Err(self.refusal(debt)))
    }

    pub fn is_paying_off(&self) -> bool {
        self.debt().is_some_and(|it| it < ENDLESS_DEBT)
    }

    /// About the points in a body of so many bytes of text.
    pub fn estimate(&self, bytes: usize, sent: Sent<'_>) -> u64 {
        self.is_text.store(true, Relaxed);
        self.account.as_ref().map_or(0, |it| it.estimate_points(bytes as u64, || sent.density()))
    }

    pub async fn pay(&self, points: u64) -> Result<()> {
        self.spend(points).await.map_err(|debt| self.refusal(debt))
    }

    /// The same for a piece of a statement's rows. All but the first run up the token's debt when they are closed.
    pub async fn pay_for_piece(&self, lines: &[u8], is_first: bool) -> Result<()> {
        let (sent, mut left) =
            (Sent { bytes: lines, is_gzipped: false, max_text_bytes: usize::MAX }, STATEMENT_PATIENCE);
        let points = self.estimate(lines.len(), sent);
        self.estimated.store(points, Relaxed);
        while is_first && let Err(debt) = self.spend(points).await {
            let pause = debt.max(STATEMENT_PATIENCE / 64);
            left = left.checked_sub(pause).ok_or_else(|| self.refusal(debt))?;
            sleep(pause).await;
        }
        Ok(())
    }

    async fn spend(&self, points: u64) -> Result<(), Duration> {
        if let Some((limits, token)) = self.limits.as_ref().zip(self.token()) {
            limits.spend(token, points).await?;
        }
        self.spent.store(points, Relaxed);
        Ok(())
    }

    /// It names neither the token nor a number, since some clients drop a batch whose error has certain words.
    fn refusal(&self, debt: Duration) -> Error {
        self.is_limited.store(true, Relaxed);
        let message = "the token is past its points a second; nothing was saved, so send it again later";
        Error {
            retry_within: debt.as_secs().clamp(RETRY_WITHIN[0], RETRY_WITHIN[1]),
            ..Error::unavailable(message)
        }
    }

    /// Lines that were refused cost as much as any. A write that is to be sent again costs nothing. Gives the points.
    pub fn close(&self, bytes: u64, ending: Ending) -> u64 {
        let Some(limits) = &self.limits else { return 0 };
        let (spent, parsed) = (self.spent.load(Relaxed), self.parsed.load(Relaxed));
        let points = match ending {
            Ending::Saved if parsed > 0 => parsed,
            Ending::Unsaved => 0,
            _ => spent.max(parsed).max(self.estimated.load(Relaxed)),
        };
        self.token().inspect(|token| limits.settle(token, spent, points));
        let (is_refused, is_limited) = (ending != Ending::Saved, self.is_limited.load(Relaxed));
        let is_counted = !is_refused && parsed > 0 && self.is_text.load(Relaxed);
        let cost = WriteCost { bytes, points, is_counted, is_refused, is_limited };
        self.account.as_ref().inspect(|account| limits.note_write(account, cost));
        points
    }
}
