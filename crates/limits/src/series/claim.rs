//! A write's side: claiming places for its series, and saying what became of them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use windlass_base::{DatabaseId, HashSet, Sequence, TableId};
use windlass_batch::Rows;
use windlass_catalog::records::CLAIMS;
use windlass_catalog::{Catalog, Database, Member};

use super::known::{Known, Term};
use super::ledger::FOR_GOOD;
use super::message::{News, Promise, Receipt, Request, Saved, Verdict};
use super::{Edition, PATIENCE, SeriesHash};
use crate::Limits;
use crate::message::Ask;

/// A batch may be saved this long after its write has given up.
const LANDS_WITHIN: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// No keeper can say yet whether there is room. Ask again.
#[derive(Debug)]
pub struct InDoubt;

impl InDoubt {
    pub const REASON: &str =
        "the database has a limit on series, and it is not known yet whether there is room";
}

/// The series of a write's lines.
pub struct Wanted<'a> {
    pub series: &'a [SeriesHash],
    /// Whether the one at a place gets in whatever the limit.
    pub is_forced: &'a (dyn Fn(u32) -> bool + Sync),
    /// Whether the row at a place is too old to show. It is kept only in case a shorter retention is taken back, and needs none.
    pub is_hidden: &'a (dyn Fn(u32) -> bool + Sync),
    /// Whether none is to get in unless all do.
    pub is_whole: bool,
    /// Since the client sent the write.
    pub waited: Duration,
    pub deadline: Instant,
}

/// The places of one write in a database that limits its series. They are given back when it is dropped.
pub struct Claim {
    limits: Limits,
    database: DatabaseId,
    number: u64,
    turn: u64,
    /// The one that may hold places for it, and the catalog by which it asked.
    keeper: Option<(Arc<Member>, Sequence)>,
    /// Of the last series that it asked about: the places of those that this node did not know, and those not yet stored.
    unknown: Vec<u32>,
    promised: Vec<SeriesHash>,
}

/// A claim whose rows are on their way. If it is dropped, only a census can tell what became of them.
pub struct Saving {
    claim: Claim,
    keeper: Option<(Arc<Member>, Sequence)>,
    saved: Saved,
    term: Term,
    /// The series that will then be stored for all of that term.
    lasting: Vec<SeriesHash>,
}

impl Limits {
    pub fn claim(&self, database: DatabaseId) -> Claim {
        let (number, (turn, keeper, unknown, promised)) =
            (self.0.series.claims.fetch_add(1, Relaxed), Default::default());
        Claim { limits: self.clone(), database, number, turn, keeper, unknown, promised }
    }

    /// Whether all of these would get places. It keeps none.
    pub async fn has_room(
        &self,
        catalog: &Catalog,
        database: &Database,
        series: &[SeriesHash],
        patience: Duration,
    ) -> Result<bool, InDoubt> {
        let (mut claim, began) = (self.claim(database.id), Instant::now());
        let asking = async {
            loop {
                let (waited, deadline) = (began.elapsed(), began + patience);
                let wanted = Wanted {
                    series,
                    is_forced: &|_| false,
                    is_hidden: &|_| false,
                    is_whole: true,
                    waited,
                    deadline,
                };
                match claim.ask(catalog, database, wanted).await {
                    Ok(refused) => return refused.is_empty(),
                    Err(InDoubt) => sleep(ASK_AGAIN_AFTER).await,
                }
            }
        };
        timeout_at(began + patience, asking).await.map_err(|_| InDoubt)
    }

    fn known(&self) -> &Known {
        self.0.series.known.get_or_init(|| Known::new(self.0.env.random()))
    }
}

impl Claim {
    pub fn database(&self) -> DatabaseId {
        self.database
    }

    /// Asks for these places instead of those that it has. Returns the rising places of the series that can have none.
    pub async fn ask(
        &mut self,
        catalog: &Catalog,
        database: &Database,
        wanted: Wanted<'_>,
    ) -> Result<Vec<u32>, InDoubt> {
        let (limits, Wanted { series, is_forced, is_hidden, is_whole, waited, deadline }) =
            (self.limits.clone(), wanted);
        let known = limits.known();
        self.unknown = known.lacking(known.term(database, limits.0.env.present_nanos()), series);
        self.unknown.retain(|&at| !is_hidden(at));
        if self.unknown.is_empty() {
            self.promised.clear();
            return Ok(Vec::new());
        }
        let (forced, asked): (Vec<_>, Vec<_>) = self.unknown.iter().partition(|&&at| is_forced(at));
        let at = |places: &[u32]| Vec::from_iter(places.iter().map(|&at| series[at as usize]));
        let forced = self.next_turn(deadline - Instant::now() + LANDS_WITHIN, at(&forced));
        let (request, seen) = (Request { forced, wanted: at(&asked), is_whole, waited }, catalog.sequence());
        let ask = Ask::Claim { database: self.database, seen, request };
        for keeper in limits.keepers_of(self.database.0.into()) {
            let earlier = self.keeper.replace((keeper.clone(), seen));
            let verdict = match &ask {
                Ask::Claim { request, .. } if keeper.level < CLAIMS.level() => {
                    limits.ask_previous(&keeper, (self.database, seen), request).await
                }
                ask => limits.ask(&keeper, ask, PATIENCE).await,
            };
            match verdict {
                Some(Verdict::Decided { promised, refused }) => {
                    if promised.is_empty() && earlier.is_none() {
                        self.keeper = None;
                    }
                    self.promised = promised;
                    return Ok(refused.iter().filter_map(|&at| asked.get(at as usize).copied()).collect());
                }
                Some(Verdict::InDoubt) => break,
                Some(Verdict::Uncounted) | None => self.keeper = earlier,
            }
        }
        Err(InDoubt)
    }

    fn next_turn(&mut self, lasts: Duration, series: Vec<SeriesHash>) -> Promise {
        self.turn += 1;
        Promise { claim: (self.limits.me(), self.number), turn: self.turn, lasts, series }
    }

    /// Call it before any row is sent. `rows` have the `series` that it last asked about, and those at `refused` stay behind.
    pub fn send(
        mut self,
        database: &Database,
        rows: &Rows,
        series: &[SeriesHash],
        refused: &[u32],
    ) -> Saving {
        let now = self.limits.0.env.present_nanos();
        let (term, promised) = (self.limits.known().term(database, now), std::mem::take(&mut self.promised));
        let mut unknown = self.unknown.iter().filter(|at| refused.binary_search(at).is_err()).peekable();
        let (is_new, mut period) = (HashSet::from_iter(promised.iter().copied()), None::<(TableId, _)>);
        let (mut lasting, mut lasts) = (Vec::with_capacity(self.unknown.len()), FOR_GOOD);
        for (row, at) in rows.iter().zip(0..).filter(|(_, at)| unknown.next_if_eq(&at).is_some()) {
            let (table, series) = (row.table(), series[at as usize]);
            let known = period.filter(|it| it.0 == table);
            let (_, retention) =
                *period.insert(known.unwrap_or_else(|| (table, database.shown_retention_of(table))));
            let expires_at = retention.map_or(i64::MAX, |it| row.time().saturating_add_unsigned(nanos(it)));
            if term.ends_before(expires_at) {
                lasting.push(series);
            }
            if retention.is_some() && is_new.contains(&series) {
                lasts = lasts.min(Duration::from_nanos(expires_at.saturating_sub(now).max(0) as u64));
            }
        }
        let saved = Saved { edition: Edition::of(database), lasts, series: promised };
        Saving { keeper: self.keeper.take(), claim: self, saved, term, lasting }
    }

    /// Nobody waits for it. If it is lost, the places lapse.
    fn report(&mut self, (keeper, seen): (Arc<Member>, Sequence), saved: Option<Saved>) {
        if keeper.level < CLAIMS.level() {
            return;
        }
        let (promises, saved) = (vec![self.next_turn(Duration::ZERO, Vec::new())], Vec::from_iter(saved));
        let news = News { saved, promises, unseen_since: None };
        let (limits, ask) =
            (self.limits.clone(), Ask::News { database: self.database, seen, from: None, news });
        self.limits.0.env.spawn(async move { limits.ask::<Option<Receipt>>(&keeper, &ask, PATIENCE).await });
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.keeper.take().into_iter().for_each(|keeper| self.report(keeper, None));
    }
}

impl Saving {
    pub fn saved(self) {
        let Self { mut claim, keeper, saved, term, lasting } = self;
        lasting.into_iter().for_each(|it| claim.limits.known().add(term, it));
        keeper.into_iter().for_each(|keeper| claim.report(keeper, Some(saved.clone())));
    }

    /// None of its rows was saved, or ever will be.
    pub fn give_back(mut self) {
        self.claim.keeper = self.keeper;
    }
}

fn nanos(period: Duration) -> u64 {
    period.as_nanos().try_into().unwrap_or(u64::MAX)
}
