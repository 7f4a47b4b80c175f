//! A keeper's side: it holds requests until its [`Ledger`] can answer them, takes censuses, and talks to its fellow.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use windlass_base::{DatabaseId, Incarnation, Sequence, step_aside};
use windlass_catalog::records::CLAIMS;
use windlass_catalog::{Member, WriteLimit};

use super::book::{Book, PAGES};
use super::ledger::{Count, Ledger, Step, Terms};
use super::message::{News, Receipt, Request, Verdict};
use super::{COUNT_PATIENCE, Edition, QUICK, census};
use crate::Limits;
use crate::message::Ask;

/// A request is held for this long, and judged again within these times.
const HELD_FOR: Duration = Duration::from_secs(2);
const JUDGED_EVERY: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(100)];
const FELLOW_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How soon a node frees a book that it no longer keeps, and has a new fellow make one.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(100);
const WORTH_A_COPY: usize = 20_000;

/// How much a census is needed.
#[derive(Clone, Copy)]
enum Need {
    Ordered,
    Awaited,
    Outdated,
    Routine,
}

impl Need {
    /// The least time between two censuses.
    fn rest(self, took: Duration) -> Duration {
        match self {
            Self::Ordered => Duration::ZERO,
            Self::Awaited if took < QUICK => took,
            Self::Awaited => took * 4,
            Self::Outdated => (took * 4).max(Duration::from_secs(5)),
            Self::Routine => (took * 50).max(Duration::from_secs(600)),
        }
    }
}

pub(super) struct Kept {
    database: DatabaseId,
    pub ledger: Mutex<Ledger>,
    /// When the last census ended, and how long it took.
    last_census: Mutex<Option<(Instant, Duration)>>,
    changed: Notify,
    pub wants_fellow: Notify,
}

/// What a node is to a database.
pub(super) enum Duty {
    Keeper(Arc<Kept>, Terms),
    Bystander,
    Unlimited,
}

impl Limits {
    pub(super) async fn duty_since(&self, database: DatabaseId, seen: Sequence) -> Duty {
        match self.0.reader.log().catch_up(seen).await {
            Ok(_) => self.duty(database),
            Err(_) => Duty::Bystander,
        }
    }

    fn duty(&self, database: DatabaseId) -> Duty {
        let catalog = self.0.reader.log().current();
        let terms = catalog.database(database).and_then(|it| {
            Some(Terms { limit: it.write_limit(WriteLimit::Series)?, edition: Edition::of(it) })
        });
        let Some(terms) = terms else { return Duty::Unlimited };
        let (own, other): (Vec<_>, Vec<_>) =
            self.keepers_of(database.0.into()).map(|it| it.incarnation).partition(|&it| it == self.me());
        if own.is_empty() {
            return Duty::Bystander;
        }
        let keep = || {
            let (ledger, (last_census, changed, wants_fellow)) =
                (Ledger::new(Instant::now()), Default::default());
            let kept = Arc::new(Kept { database, ledger: ledger.into(), last_census, changed, wants_fellow });
            self.0.env.spawn(self.clone().keep(kept.clone()));
            kept
        };
        let kept = self.0.series.kept.lock().entry(database).or_insert_with(keep).clone();
        kept.ledger.lock().set_fellow(other.first().copied(), terms.limit, Instant::now());
        Duty::Keeper(kept, terms)
    }

    pub(crate) async fn judge_claim(
        &self,
        database: DatabaseId,
        seen: Sequence,
        request: &Request,
    ) -> Verdict {
        let arrived = Instant::now();
        let sent = arrived.checked_sub(request.waited).unwrap_or(arrived);
        let mut duty = self.duty_since(database, seen).await;
        loop {
            let (kept, terms) = match duty {
                Duty::Keeper(kept, terms) => (kept, terms),
                Duty::Bystander => return Verdict::Uncounted,
                Duty::Unlimited => return Verdict::Decided { promised: Vec::new(), refused: Vec::new() },
            };
            let (changed, now) = (kept.changed.notified(), Instant::now());
            let (step, has_news) = {
                let ledger = &mut *kept.ledger.lock();
                let step = match ledger.judge(request, terms, sent, now) {
                    Step::Wait { .. } if now >= arrived + HELD_FOR => {
                        ledger.withdraw(request, now);
                        Step::Answer(Verdict::InDoubt)
                    }
                    step => step,
                };
                (step, ledger.has_news())
            };
            if has_news || matches!(step, Step::Wait { fellow: true, .. }) {
                kept.wants_fellow.notify_one();
            }
            match step {
                Step::Answer(verdict) => {
                    if let Verdict::Decided { refused, .. } = &verdict {
                        self.0.series.refused.inc_by(refused.len() as u64);
                    }
                    return verdict;
                }
                Step::Wait { census: true, .. } => self.count_if_rested(&kept, terms.edition, Need::Awaited),
                Step::Wait { .. } => {}
            }
            sleep(JUDGED_EVERY[0].max(now.elapsed() * 10).min(JUDGED_EVERY[1])).await;
            _ = timeout_at(now + JUDGED_EVERY[1], changed).await;
            duty = self.duty(database);
        }
    }

    /// Takes a write's report, or the news of the keeper `from`. `None` if that is not its fellow.
    pub(crate) async fn hear(
        &self,
        (database, seen): (DatabaseId, Sequence),
        from: Option<Incarnation>,
        news: News,
    ) -> Option<Receipt> {
        let Duty::Keeper(kept, _) = self.duty_since(database, seen).await else { return None };
        let (ledger, has_news) =
            (&mut *kept.ledger.lock(), !news.promises.is_empty() || !news.saved.is_empty());
        if has_news {
            kept.changed.notify_waiters();
        }
        if from.is_none() {
            ledger.report(news, Instant::now());
            kept.wants_fellow.notify_one();
            return None;
        }
        (from == ledger.fellow()).then(|| ledger.hear(news, Instant::now()))
    }

    /// One page of its book, with the book's edition.
    pub(crate) fn page_of(&self, database: DatabaseId, page: u32) -> Option<(Edition, Vec<u32>)> {
        let kept = self.0.series.kept.lock().get(&database)?.clone();
        let ledger = kept.ledger.lock();
        ledger.book().and_then(|(book, count)| Some((count.edition, book.page(page as usize)?)))
    }

    pub(crate) async fn count_anew(&self, database: DatabaseId, seen: Sequence) -> Option<u64> {
        let Duty::Keeper(kept, terms) = self.duty_since(database, seen).await else { return None };
        let asked = Instant::now();
        kept.ledger.lock().note_new_limit(asked);
        loop {
            let changed = kept.changed.notified();
            let counted =
                kept.ledger.lock().book().filter(|it| it.1.began >= Some(asked)).map(|it| it.0.count());
            match counted {
                Some(count) => return Some(count),
                None => self.count_if_rested(&kept, terms.edition, Need::Ordered),
            }
            timeout_at(asked + COUNT_PATIENCE, changed).await.ok()?;
        }
    }

    async fn keep(self, kept: Arc<Kept>) {
        while let Duty::Keeper(_, terms) = self.duty(kept.database) {
            let is_outdated = kept.ledger.lock().is_outdated(terms, Instant::now());
            self.count_if_rested(
                &kept,
                terms.edition,
                if is_outdated { Need::Outdated } else { Need::Routine },
            );
            match self.tell_fellow(&kept).await {
                true if kept.ledger.lock().has_news() => {}
                true => _ = timeout(LOOK_EVERY, kept.wants_fellow.notified()).await,
                false => sleep(TELL_AGAIN_AFTER).await,
            }
        }
        self.0.series.kept.lock().remove(&kept.database);
    }

    fn fellow_of(&self, kept: &Kept) -> Option<Arc<Member>> {
        let fellow = kept.ledger.lock().fellow()?;
        self.keepers_of(kept.database.0.into()).find(|it| it.incarnation == fellow)
    }

    /// Whether it has heard, or there is none. It is told even without news, which has a new one make its book.
    async fn tell_fellow(&self, kept: &Kept) -> bool {
        let Some(fellow) = self.fellow_of(kept) else { return true };
        let (database, seen, sent) =
            (kept.database, self.0.reader.log().current().sequence(), Instant::now());
        let news = kept.ledger.lock().take_news(sent);
        let receipt = if fellow.level >= CLAIMS.level() {
            let ask = Ask::News { database, seen, from: Some(self.me()), news: news.clone() };
            self.ask(&fellow, &ask, FELLOW_PATIENCE).await.flatten()
        } else {
            self.tell_previous(&fellow, (database, seen), &news).await
        };
        let ledger = &mut *kept.ledger.lock();
        if ledger.fellow() == Some(fellow.incarnation) {
            ledger.told(news, receipt, sent, Instant::now());
        }
        kept.changed.notify_waiters();
        receipt.is_some()
    }

    fn count_if_rested(&self, kept: &Arc<Kept>, edition: Edition, need: Need) {
        let (last, began) = (*kept.last_census.lock(), Instant::now());
        if last.is_some_and(|(ended, took)| began < ended + need.rest(took))
            || !kept.ledger.lock().begin_census(edition, began)
        {
            return;
        }
        let (limits, kept) = (self.clone(), kept.clone());
        self.0.env.spawn(async move {
            let _aside = step_aside().await;
            let is_first = kept.ledger.lock().book().is_none();
            let copy = if is_first { limits.copy_book(&kept).await } else { None };
            let counted = match copy {
                Some(copy) => Some(copy),
                None => limits.take_census(&kept, edition, began).await,
            };
            // A copy is followed by a census as soon as one is needed.
            *kept.last_census.lock() =
                counted.as_ref().and_then(|it| it.1.began).map(|began| (Instant::now(), began.elapsed()));
            let _old = kept.ledger.lock().end_census(counted, Instant::now());
            kept.changed.notify_waiters();
        });
    }

    /// `None` after a pause, if it fails.
    async fn take_census(&self, kept: &Kept, edition: Edition, began: Instant) -> Option<(Book, Count)> {
        let (database, found) = (kept.database, |series: &[_]| kept.ledger.lock().found(series));
        match census::take(&self.0.reader, database, self.0.env.present_nanos(), &found).await {
            Ok(tally) => {
                let took = began.elapsed();
                let (book, lasts_until) = tally.into_book(began, took);
                Some((book, Count { edition, began: Some(began), is_slow: took >= QUICK, lasts_until }))
            }
            Err(error) => {
                tracing::warn!(%database, %error, "cannot count a database's series yet");
                sleep(RETRY_PAUSE.max(began.elapsed() * 4)).await;
                None
            }
        }
    }

    /// It is much quicker than a census of a large database, so a roll never leaves both keepers without a book.
    async fn copy_book(&self, kept: &Kept) -> Option<(Book, Count)> {
        let fellow = self.fellow_of(kept).filter(|it| it.level >= CLAIMS.level())?;
        let (mut book, mut editions) = (Book::new(), Vec::new());
        for page in 0..PAGES {
            let ask = Ask::Page { database: kept.database, page: page as u32 };
            let (edition, prints): (_, Vec<u32>) =
                self.ask::<Option<_>>(&fellow, &ask, FELLOW_PATIENCE).await??;
            book.fill_page(page, &prints);
            editions.push(edition);
            // A small database is counted sooner than it is copied.
            if page == 0 && prints.len() < WORTH_A_COPY / PAGES {
                return None;
            }
        }
        Some((book, Count { edition: editions[0], began: None, is_slow: true, lasts_until: Instant::now() }))
    }
}
