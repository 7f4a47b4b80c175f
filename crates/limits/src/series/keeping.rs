//! A keeper's side: when it takes a census, and what it answers meanwhile.
//!
//! A book gains what its keeper admits. Only a census shows what has been deleted or has expired, and what was written
//! without asking. So one is taken before a refusal that may be out of date, and now and then.
//!
//! Each of a database's two keepers tells the other of the series that are new to its own book.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use windlass_base::{DatabaseId, Sequence, step_aside};
use windlass_catalog::WriteLimit;

use super::book::Book;
use super::{COUNT_PATIENCE, PATIENCE, SeriesHash, census};
use crate::Limits;
use crate::message::{Ask, SeriesAsk, SeriesReply};

/// Writes wait for a census until it has run this long.
const AWAITED_FOR: Duration = Duration::from_secs(2);
/// A book is counted anew after these times, while it refuses series and otherwise.
const COUNTED_EVERY: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(600)];
/// But not before so many times as long as the last census took. After a deletion, the second number holds.
const RESTS: [u32; 2] = [50, 4];
/// A series that was admitted this long before a census began has been saved by then, or never will be.
const UNDER_WAY_FOR: Duration = Duration::from_secs(6);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How soon a node frees a book that it no longer keeps, and has a new fellow keeper take a census.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const TOLD_AT_ONCE: usize = 1 << 16;
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Kept {
    state: Mutex<State>,
    counted: Notify,
    has_news: Notify,
}

#[derive(Default)]
struct State {
    book: Option<(Book, Census)>,
    /// When the census that is under way began.
    counting_since: Option<Instant>,
    /// What was admitted lately, and the last entry that had taken anything out of the database then.
    admitted: VecDeque<(Instant, Sequence, Vec<SeriesHash>)>,
    /// Whether series have passed unseen since the last census began.
    has_gaps: bool,
    /// What the other keeper has yet to hear of, with the last entry that had taken anything out of the database then.
    news: (Sequence, Vec<SeriesHash>),
}

#[derive(Clone, Copy)]
struct Census {
    /// The last entry that had taken anything out of the database, or brought it back.
    invalidated: Sequence,
    began: Instant,
    took: Duration,
}

enum Step {
    Answer(Option<SeriesReply>),
    WaitUntil(Instant),
}

impl Census {
    fn is_due(self, invalidated: Sequence, is_doubted: bool) -> bool {
        let age = self.began.elapsed();
        match self.invalidated < invalidated {
            true => self.took < AWAITED_FOR && is_doubted || age > COUNTED_EVERY[0].max(self.took * RESTS[1]),
            false => age > COUNTED_EVERY[usize::from(!is_doubted)].max(self.took * RESTS[0]),
        }
    }
}

impl State {
    fn admit(&mut self, hashes: Vec<SeriesHash>, invalidated: Sequence) {
        let oldest = self.counting_since.unwrap_or_else(Instant::now);
        while self.admitted.pop_front_if(|it| it.0 + UNDER_WAY_FOR < oldest).is_some() {}
        if self.news.0 < invalidated {
            self.news = (invalidated, Vec::new());
        }
        if let Some((book, _)) = &mut self.book {
            self.news.1.extend(hashes.iter().filter(|&&it| book.add(it)));
        }
        if !hashes.is_empty() {
            self.admitted.push_back((Instant::now(), invalidated, hashes));
        }
    }

    /// A write that was admitted before a deletion is deleted, or resolved and admitted again.
    fn replace_book(&mut self, mut book: Book, census: Census) -> Option<(Book, Census)> {
        self.admitted.retain(|it| it.0 + UNDER_WAY_FOR >= census.began && it.1 >= census.invalidated);
        self.admitted.iter().flat_map(|it| &it.2).for_each(|&it| _ = book.add(it));
        self.counting_since = None;
        self.book.replace((book, census))
    }
}

impl Limits {
    /// `None` if it cannot tell yet.
    pub(crate) async fn grant_series(&self, ask: SeriesAsk<'_>) -> Option<SeriesReply> {
        let catalog = self.0.reader.log().catch_up(ask.seen).await.ok()?;
        let database = catalog.database(ask.database)?;
        let terms = (database.write_limit(WriteLimit::Series)?, database.invalidated);
        let read = |bytes: &[u8]| {
            Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| SeriesHash(u64::from_le_bytes(it))))
        };
        let (kept, hashes, deadline) =
            (self.kept(ask.database), [read(ask.forced), read(ask.hashes)], Instant::now() + AWAITED_FOR);
        loop {
            let counted = kept.counted.notified();
            match self.judge(&kept, &ask, &hashes, terms, deadline) {
                Step::Answer(reply) => {
                    if !kept.state.lock().news.1.is_empty() {
                        kept.has_news.notify_one();
                    }
                    return reply;
                }
                Step::WaitUntil(time) => _ = timeout_at(time, counted).await,
            }
        }
    }

    fn judge(
        &self,
        kept: &Arc<Kept>,
        ask: &SeriesAsk<'_>,
        [forced, hashes]: &[Vec<SeriesHash>; 2],
        (limit, invalidated): (u64, Sequence),
        deadline: Instant,
    ) -> Step {
        let state = &mut *kept.state.lock();
        let verdict = state
            .book
            .as_ref()
            .map(|(book, census)| (book.judge(hashes, &book.lacking(hashes), limit), *census));
        let refuses =
            verdict.as_ref().is_some_and(|((it, _), _)| !it.refused.is_empty() || it.room < ask.unnamed);
        let census = verdict.as_ref().map(|it| it.1);
        if census.is_none_or(|it| it.is_due(invalidated, refuses || state.has_gaps)) {
            self.begin_census(ask.database, kept, state);
        }
        if hashes.is_empty() && ask.unnamed == 0 {
            state.admit(forced.clone(), invalidated);
            return Step::Answer(Some(SeriesReply { refused: Vec::new(), room: 0 }));
        }
        let needs_census = census.is_none_or(|it| refuses && it.invalidated < invalidated);
        let awaited = state.counting_since.map(|since| deadline.min(since + AWAITED_FOR));
        if let Some(time) = awaited.filter(|&time| needs_census && Instant::now() < time) {
            return Step::WaitUntil(time);
        }
        let Some(((reply, admitted), _)) = verdict else {
            state.has_gaps = true;
            return Step::Answer(None);
        };
        if !(ask.is_whole && refuses) {
            state.admit([&admitted[..], forced].concat(), invalidated);
        }
        self.0.series.refused.inc_by(reply.refused.len() as u64);
        Step::Answer(Some(reply))
    }

    pub(crate) async fn count_anew(&self, database: DatabaseId, seen: Sequence) -> Option<u64> {
        self.0.reader.log().catch_up(seen).await.ok()?;
        let (kept, asked) = (self.kept(database), Instant::now());
        loop {
            let counted = kept.counted.notified();
            {
                let state = &mut *kept.state.lock();
                match state.book.as_ref().filter(|it| it.1.began >= asked) {
                    Some((book, _)) => return Some(book.count()),
                    None => self.begin_census(database, &kept, state),
                }
            }
            timeout_at(asked + COUNT_PATIENCE, counted).await.ok()?;
        }
    }

    fn kept(&self, database: DatabaseId) -> Arc<Kept> {
        let keep = || {
            let kept = Arc::<Kept>::default();
            self.0.env.spawn(self.clone().keep(database, kept.clone()));
            kept
        };
        self.0.series.kept.lock().entry(database).or_insert_with(keep).clone()
    }

    async fn keep(self, database: DatabaseId, kept: Arc<Kept>) {
        loop {
            match self.tell_fellow(database, &kept).await {
                true => _ = timeout(LOOK_EVERY, kept.has_news.notified()).await,
                false => sleep(TELL_AGAIN_AFTER).await,
            }
            if !self.keeps(database) {
                return drop(self.0.series.kept.lock().remove(&database));
            }
        }
    }

    /// Whether it has now heard all. It is called even without news, upon which it takes a census that is due.
    async fn tell_fellow(&self, database: DatabaseId, kept: &Kept) -> bool {
        let catalog = self.0.reader.log().current();
        let (since, news) = {
            let (since, news) = &mut kept.state.lock().news;
            if catalog.database(database).is_none_or(|it| *since < it.invalidated) {
                news.clear();
            }
            (*since, news.split_off(news.len().saturating_sub(TOLD_AT_ONCE)))
        };
        let forced = Vec::from_iter(news.iter().flat_map(|it| it.0.to_le_bytes()));
        let seen = catalog.sequence();
        let ask = Ask::Series(SeriesAsk {
            database,
            seen,
            forced: &forced,
            hashes: &[],
            unnamed: 0,
            is_whole: false,
        });
        let has_heard = match self.keepers_of(database.0.into()).find(|it| it.incarnation != self.me()) {
            Some(fellow) => self.ask::<Option<SeriesReply>>(&fellow, &ask, PATIENCE).await.is_some(),
            None => true,
        };
        let (now_since, left) = &mut kept.state.lock().news;
        if !has_heard && *now_since == since {
            left.extend(news);
        }
        left.shrink_to(TOLD_AT_ONCE);
        left.is_empty()
    }

    fn keeps(&self, database: DatabaseId) -> bool {
        let limit = self
            .0
            .reader
            .log()
            .current()
            .database(database)
            .and_then(|it| it.write_limit(WriteLimit::Series));
        limit.is_some() && self.keepers_of(database.0.into()).any(|it| it.incarnation == self.me())
    }

    /// Unless one is under way.
    fn begin_census(&self, database: DatabaseId, kept: &Arc<Kept>, state: &mut State) {
        if state.counting_since.is_some() {
            return;
        }
        (state.counting_since, state.has_gaps) = (Some(Instant::now()), false);
        let (limits, kept) = (self.clone(), kept.clone());
        self.0.env.spawn(async move {
            let _aside = step_aside().await;
            // Without any other holder, nobody waits for it.
            while Arc::strong_count(&kept) > 1 {
                let (reader, began) = (&limits.0.reader, Instant::now());
                let invalidated =
                    reader.log().current().database(database).map_or(Sequence(0), |it| it.invalidated);
                match census::take(reader, database).await {
                    Ok(book) => {
                        let census = Census { invalidated, began, took: began.elapsed() };
                        let _old = kept.state.lock().replace_book(book, census);
                        return kept.counted.notify_waiters();
                    }
                    Err(error) => tracing::warn!(%database, %error, "cannot count a database's series yet"),
                }
                sleep(RETRY_PAUSE.max(began.elapsed() * RESTS[1])).await;
            }
        });
    }
}
