//! What a keeper knows of one database's series, and what it may answer. It does no I/O, and is told the time.
//!
//! - **A place is taken** by a series in the book, or by a promise to a write. A promise ends when its write reports, or else
//!   with a census that began after its time was up. So the count is never too low.
//! - **Two keepers share the room.** Each gives out only half of what is left until the other has heard of that. If one
//!   departs, the other sets its half aside until a census shows what it did.
//! - **A refusal needs a current book:** one whose census began after the request was sent, or else one that has lost nothing
//!   by an order or by age, and has missed nothing. Where no write can wait for a census, the book follows expiry by itself.
//! - **So does a series in a book that is past the limit.** It may be gone, and then has no place to come back to.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{HashMap, HashSet, Incarnation};

use super::book::Book;
use super::message::{ClaimId, News, Promise, Receipt, Request, Saved, Verdict};
use super::{ENDING_WITHIN, Edition, SeriesHash, UNDER_WAY_FOR};

/// No book is kept for longer, so no time that is told of needs to be.
pub(super) const FOR_GOOD: Duration = Duration::from_secs(365 * 86_400);
/// Past this, series that may have expired are let in again without a note.
const MAX_RENEWED: usize = 1 << 20;
const TOLD_AT_ONCE: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Terms {
    pub limit: u64,
    pub edition: Edition,
}

/// Where a book came from.
#[derive(Clone, Copy)]
pub(super) struct Count {
    pub edition: Edition,
    /// When its census began. `None` for a copy of the fellow's.
    pub began: Option<Instant>,
    /// Whether a write cannot wait for a census.
    pub is_slow: bool,
    /// None of its series expires before this, but for those that are ending.
    pub lasts_until: Instant,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Answer(Verdict),
    /// For a census, for the fellow's word, or else for other writes to end.
    Wait {
        census: bool,
        fellow: bool,
    },
}

struct Held {
    turn: u64,
    until: Instant,
    series: Vec<SeriesHash>,
}

/// A [`Saved`], with the time until which it lasts.
type Stored = (Edition, Instant, Vec<SeriesHash>);

#[derive(Default)]
struct Fellow {
    who: Option<Incarnation>,
    /// What it has yet to be told: claims with their last turns, and saved series.
    claims: BTreeMap<ClaimId, u64>,
    saved: HashMap<SeriesHash, (Edition, Instant)>,
    /// The places that were given out here, and of which it is not known to have heard.
    unheard: HashSet<SeriesHash>,
    /// Its [`Receipt::untold`], and when the exchange began that gave that.
    last: Option<(u64, Instant)>,
    is_silent: bool,
}

pub(super) struct Ledger {
    book: Book,
    /// Until the first, the book has only some of the series.
    count: Option<Count>,
    /// The census that is under way, and what has been saved since it began.
    counting: Option<(Edition, Instant, Vec<Stored>)>,
    claims: BTreeMap<ClaimId, Held>,
    /// Promises of which only a census can tell, with their ends.
    strays: Vec<(Instant, Vec<SeriesHash>)>,
    /// How many of both have each series.
    held: HashMap<SeriesHash, u32>,
    /// Of those, the number that the book lacks.
    promised: u64,
    /// Series that were let in as stored, by a book that may have lost them. A census may miss their new rows.
    renewed: VecDeque<(Instant, Vec<SeriesHash>)>,
    renewed_count: usize,
    /// Those that were let in by a book past the limit, since an order may have taken them.
    trusted: Book,
    /// When series were last let in here without a promise.
    unseen_at: Option<Instant>,
    /// A census that began before this may have missed series of which this keeper hears nothing.
    settled_at: Instant,
    /// The places that former fellows may have given out, and from when a census shows that.
    set_aside: (u64, Instant),
    /// The limit has just been set, and holds from the first count.
    is_new: bool,
    fellow: Fellow,
}

impl Ledger {
    pub fn new(now: Instant) -> Self {
        Self {
            book: Book::new(),
            count: None,
            counting: None,
            claims: BTreeMap::new(),
            strays: Vec::new(),
            held: HashMap::default(),
            promised: 0,
            renewed: VecDeque::new(),
            renewed_count: 0,
            trusted: Book::new(),
            unseen_at: None,
            settled_at: now + UNDER_WAY_FOR,
            set_aside: (0, now),
            is_new: false,
            fellow: Fellow::default(),
        }
    }

    pub fn book(&self) -> Option<(&Book, Count)> {
        Some((&self.book, self.count?))
    }

    /// Judges a request that was sent at `sent`. Call it again after each change, until it answers or is [withdrawn](Self::withdraw).
    pub fn judge(&mut self, request: &Request, terms: Terms, sent: Instant, now: Instant) -> Step {
        let Request { forced, wanted, .. } = request;
        if self.claims.get(&forced.claim).is_some_and(|it| it.turn > forced.turn) {
            return Step::Answer(Verdict::InDoubt);
        }
        while let Some(series) = self.book.pop_ended(now) {
            self.promised += u64::from(self.held.contains_key(&series));
        }
        let (mut own, new) = (self.unstored(&forced.series), self.book.lacking(wanted));
        let mut has_place = HashSet::from_iter(own.iter().copied());
        if self.count.is_none() && self.is_new {
            self.let_in_unseen(now);
            return Step::Answer(Verdict::Decided { promised: Vec::new(), refused: Vec::new() });
        } else if self.count.is_none() && !new.is_empty() {
            return Step::Answer(Verdict::Uncounted);
        }
        let (room, sure, mut refused) =
            (terms.limit.saturating_sub(self.book.count()), own.len(), Vec::new());
        for at in new {
            let series = wanted[at as usize];
            if (own.len() as u64) < room && has_place.insert(series) {
                own.push(series);
            } else if !has_place.contains(&series) {
                refused.push(at);
            }
        }
        // Another write may just be saving such a series.
        let is_held = refused.iter().any(|&at| self.held.contains_key(&wanted[at as usize]));
        let is_void = request.is_whole && !refused.is_empty();
        own.truncate(if is_void { sure } else { own.len() });
        let (takes_places, taken) = (own.len() > sure, self.taken_with(forced.claim, &own, &has_place));
        let is_outdated = !self.is_fresh(terms.edition, now) || self.has_lapsed_promises(now);
        let may_pass = !is_void && !self.may_trust(wanted, terms, sent, now);
        if is_held || may_pass || takes_places && taken + self.set_aside.0 > terms.limit {
            self.withdraw(request, now);
            return Step::Wait { census: is_outdated, fellow: false };
        }
        // An ending series keeps its place, and its write says whether it lasts longer now.
        let all = || wanted.iter().chain(&forced.series).copied();
        own.extend(all().filter(|&it| !is_void && self.book.end_of(it).is_some() && has_place.insert(it)));
        self.promise(forced, own.clone(), now);
        let (unheard, untold) = (self.fellow.unheard.len() as u64, self.fellow.last.map_or(0, |it| it.0));
        if takes_places && taken + self.set_aside.0 + unheard + untold > terms.limit {
            return Step::Wait { census: is_outdated, fellow: true };
        }
        // The census may have missed a last row of one that has left.
        let has_left = refused.iter().any(|&at| self.book.has_left(wanted[at as usize]));
        if !refused.is_empty()
            && let Some(wait) = self.doubt(terms.edition, has_left, sent, now)
        {
            return wait;
        }
        if !is_void && !self.is_fresh(terms.edition, now) {
            let stored = Vec::from_iter(all().filter(|&it| self.book.has(it)));
            if self.book.count() > terms.limit && self.count.is_some_and(|it| it.edition != terms.edition) {
                stored.iter().for_each(|&it| self.trusted.add(it));
            }
            self.renew(stored, now);
        }
        Step::Answer(Verdict::Decided { promised: own, refused })
    }

    /// Whether those of these series that the book has can go on. Within the limit they have their places even if they are gone.
    fn may_trust(&self, wanted: &[SeriesHash], terms: Terms, sent: Instant, now: Instant) -> bool {
        let in_doubt = |_: &Count| self.book.count() > terms.limit && !self.is_fresh(terms.edition, now);
        let Some(count) = self.count.filter(in_doubt) else { return true };
        if count.edition == terms.edition && (count.is_slow || count.began >= Some(sent)) {
            return true;
        }
        // Sound senders do not wait out a slow census, and a flood does.
        let more =
            HashSet::from_iter(wanted.iter().filter(|&&it| self.book.has(it) && !self.trusted.has(it)));
        more.is_empty() || count.is_slow && self.trusted.count() + more.len() as u64 <= terms.limit
    }

    /// Leaves a request only its forced places. So no two writes wait for each other's.
    pub fn withdraw(&mut self, Request { forced, .. }: &Request, now: Instant) {
        self.promise(forced, self.unstored(&forced.series), now);
    }

    /// The places that would be taken, if a claim had these in place of its own.
    fn taken_with(&self, claim: ClaimId, own: &[SeriesHash], has_place: &HashSet<SeriesHash>) -> u64 {
        let is_freed =
            |it: &&SeriesHash| !has_place.contains(it) && self.held[it] == 1 && !self.book.has(**it);
        let freed = self.claims.get(&claim).map_or(0, |it| it.series.iter().filter(is_freed).count());
        let more = own.iter().filter(|it| !self.held.contains_key(it)).count();
        self.book.count() + self.promised + more as u64 - freed as u64
    }

    /// What it takes for the book to be known as current since `sent`.
    fn doubt(&self, edition: Edition, has_left: bool, sent: Instant, now: Instant) -> Option<Step> {
        let began = self.count.filter(|it| it.edition == edition).and_then(|it| it.began);
        if began.is_some_and(|it| it >= sent) {
            return None;
        } else if has_left || !self.is_fresh(edition, now) || began.is_none_or(|it| it < self.settled_at) {
            return Some(Step::Wait { census: true, fellow: false });
        }
        match self.fellow.last.filter(|it| it.1 >= sent) {
            _ if self.fellow.who.is_none() => None,
            Some((0, _)) => None,
            last => Some(Step::Wait { census: last.is_some() || self.fellow.is_silent, fellow: true }),
        }
    }

    /// Whether every series of the book is stored, and will be for as long as a write takes unless it is ending.
    fn is_fresh(&self, edition: Edition, now: Instant) -> bool {
        self.count.is_some_and(|it| it.edition == edition && now + UNDER_WAY_FOR < it.lasts_until)
    }

    fn has_lapsed_promises(&self, now: Instant) -> bool {
        let ends = self.claims.values().map(|it| it.until).chain(self.strays.iter().map(|it| it.0));
        ends.chain((self.set_aside.0 > 0).then_some(self.set_aside.1)).any(|end| end < now)
    }

    /// Whether a census would tell something that the next refusal will need.
    pub fn is_outdated(&self, Terms { limit, edition }: Terms, now: Instant) -> bool {
        let is_unsettled =
            |it: Count| it.began.is_none_or(|it| it < self.settled_at) && self.settled_at < now;
        let is_nearly_full = self.book.count() >= limit - limit / 10;
        let runs_out = |it: Count| it.is_slow && is_nearly_full && it.lasts_until < now + ENDING_WITHIN / 2;
        self.count.is_none_or(|it| it.edition != edition || is_unsettled(it) || runs_out(it))
            || self.has_lapsed_promises(now)
    }

    /// The distinct ones that the book lacks.
    fn unstored(&self, series: &[SeriesHash]) -> Vec<SeriesHash> {
        let mut seen = HashSet::default();
        self.book
            .lacking(series)
            .into_iter()
            .map(|at| series[at as usize])
            .filter(|&it| seen.insert(it))
            .collect()
    }

    /// Has this keeper's own word replace a claim's places.
    fn promise(&mut self, of: &Promise, series: Vec<SeriesHash>, now: Instant) {
        let earlier = self.claims.get(&of.claim);
        if earlier
            .map_or(series.is_empty(), |it| it.turn > of.turn || it.turn == of.turn && it.series == series)
        {
            return;
        }
        if self.fellow.who.is_some() {
            let had = HashSet::from_iter(earlier.into_iter().flat_map(|it| &it.series));
            self.fellow.unheard.extend(series.iter().filter(|it| !had.contains(it)));
            self.fellow.claims.insert(of.claim, of.turn);
        }
        self.replace(of, series, now);
    }

    fn replace(&mut self, of: &Promise, series: Vec<SeriesHash>, now: Instant) {
        if self.claims.get(&of.claim).is_some_and(|it| it.turn > of.turn) {
            return;
        }
        self.hold(&series);
        let earlier = match series.is_empty() {
            true => self.claims.remove(&of.claim),
            false => {
                self.claims.insert(of.claim, Held { turn: of.turn, until: after(now, of.lasts), series })
            }
        };
        earlier.into_iter().for_each(|it| self.release(&it.series));
    }

    fn hold(&mut self, series: &[SeriesHash]) {
        for &series in series {
            let holders = self.held.entry(series).or_default();
            self.promised += u64::from(*holders == 0 && !self.book.has(series));
            *holders += 1;
        }
    }

    fn release(&mut self, series: &[SeriesHash]) {
        for series in series {
            let holders = self.held.get_mut(series).expect("it was held");
            *holders -= 1;
            if *holders > 0 {
                continue;
            }
            self.held.remove(series);
            let is_stored = self.book.has(*series);
            self.promised -= u64::from(!is_stored);
            if self.fellow.unheard.contains(series) && !self.fellow.saved.contains_key(series) {
                match self.count.filter(|_| is_stored) {
                    Some(count) => {
                        let until = self.book.end_of(*series).unwrap_or(count.lasts_until);
                        self.fellow.saved.insert(*series, (count.edition, until));
                    }
                    None => _ = self.fellow.unheard.remove(series),
                }
            }
        }
    }

    fn add_stray(&mut self, until: Instant, series: Vec<SeriesHash>) {
        if !series.is_empty() {
            self.hold(&series);
            self.strays.push((until, series));
        }
    }

    /// Counted anew, since a series can pass for one that is already there.
    fn add_to_book(&mut self, series: &[SeriesHash]) {
        series.iter().for_each(|&it| self.book.add(it));
        self.promised = self.held.keys().filter(|&&it| !self.book.has(it)).count() as u64;
    }

    /// One that was saved under other terms may have been deleted since, or have expired, which only a census can tell.
    fn store(&mut self, (edition, lasts_until, series): Stored, now: Instant) {
        match &mut self.counting {
            _ if lasts_until <= now => return self.add_stray(now, series),
            Some((of, _, since)) if *of == edition => since.push((edition, lasts_until, series.clone())),
            Some(_) => return self.add_stray(now, series),
            None if self.count.is_none_or(|it| it.edition != edition) => return self.add_stray(now, series),
            None => {}
        }
        self.count.iter_mut().for_each(|it| it.lasts_until = it.lasts_until.min(lasts_until));
        self.add_to_book(&series);
    }

    fn renew(&mut self, series: Vec<SeriesHash>, now: Instant) {
        let oldest = self.counting.as_ref().map_or(now, |it| it.1);
        while let Some((_, old)) = self.renewed.pop_front_if(|it| it.0 + UNDER_WAY_FOR < oldest) {
            self.renewed_count -= old.len();
        }
        if self.renewed_count + series.len() > MAX_RENEWED {
            self.let_in_unseen(now);
        } else if !series.is_empty() {
            (self.renewed_count, self.unseen_at) = (self.renewed_count + series.len(), Some(now));
            self.renewed.push_back((now, series));
        }
    }

    /// Series may be on their way of which neither keeper will hear.
    pub fn let_in_unseen(&mut self, now: Instant) {
        (self.unseen_at, self.settled_at) = (Some(now), now + UNDER_WAY_FOR);
    }

    /// Until now there may have been no limit. Writes are not held up for the first count.
    pub fn note_new_limit(&mut self, now: Instant) {
        self.is_new = true;
        self.let_in_unseen(now);
    }

    /// Takes what a write says as it ends.
    pub fn report(&mut self, news: News, now: Instant) {
        for Saved { edition, lasts, series } in news.saved {
            if self.fellow.who.is_some() {
                self.fellow.saved.extend(series.iter().map(|&it| (it, (edition, after(now, lasts)))));
            }
            self.store((edition, after(now, lasts), series), now);
        }
        news.promises.iter().for_each(|it| self.promise(it, it.series.clone(), now));
    }

    /// Returns whether no census was under way.
    pub fn begin_census(&mut self, edition: Edition, now: Instant) -> bool {
        self.counting.is_none() && self.counting.replace((edition, now, Vec::new())).is_none()
    }

    /// Lets the series that the first census has found so far go on.
    pub fn found(&mut self, series: &[SeriesHash]) {
        if self.count.is_none() {
            self.add_to_book(series);
        }
    }

    /// Ends the census. Returns the old book, which takes a while to free.
    pub fn end_census(&mut self, counted: Option<(Book, Count)>, now: Instant) -> Option<Book> {
        let (_, _, since) = self.counting.take()?;
        let Some((book, count)) = counted else {
            since.into_iter().for_each(|it| self.store(it, now));
            return None;
        };
        let old = std::mem::replace(&mut self.book, book);
        (self.count, self.is_new, self.trusted) = (Some(count), false, Book::new());
        self.add_to_book(&[]);
        since.into_iter().for_each(|it| self.store(it, now));
        let is_over = |until: Instant| count.began.is_some_and(|began| until < began);
        let claims =
            Vec::from_iter(self.claims.extract_if(.., |_, it| is_over(it.until)).map(|it| it.1.series));
        let strays = Vec::from_iter(self.strays.extract_if(.., |it| is_over(it.0)).map(|it| it.1));
        claims.iter().chain(&strays).for_each(|it| self.release(it));
        for (at, series) in
            std::mem::take(&mut self.renewed).into_iter().filter(|it| !is_over(it.0 + UNDER_WAY_FOR))
        {
            self.add_stray(at + UNDER_WAY_FOR, self.unstored(&series));
            self.renewed.push_back((at, series));
        }
        self.renewed_count = self.renewed.iter().map(|it| it.1.len()).sum();
        self.set_aside.0 *= u64::from(!is_over(self.set_aside.1));
        Some(old)
    }

    pub fn fellow(&self) -> Option<Incarnation> {
        self.fellow.who
    }

    pub fn set_fellow(&mut self, who: Option<Incarnation>, limit: u64, now: Instant) {
        if self.fellow.who == who {
            return;
        }
        let former = std::mem::replace(&mut self.fellow, Fellow { who, ..Fellow::default() });
        self.settled_at = now + UNDER_WAY_FOR;
        if former.who.is_some() && self.count.is_some() {
            let heard = (self.book.count() + self.promised).saturating_sub(former.unheard.len() as u64);
            let its_half = limit.saturating_sub(heard + self.set_aside.0) / 2;
            self.set_aside =
                (self.set_aside.0 + its_half.max(former.last.map_or(0, |it| it.0)), self.settled_at);
        }
        if who.is_some() {
            self.fellow.claims = self.claims.iter().map(|(&claim, it)| (claim, it.turn)).collect();
            self.fellow.unheard = self.claims.values().flat_map(|it| &it.series).copied().collect();
        }
    }

    pub fn has_news(&self) -> bool {
        !self.fellow.claims.is_empty() || !self.fellow.saved.is_empty()
    }

    /// What to tell the fellow next. It hears that series are saved before it hears that their promises have ended.
    pub fn take_news(&mut self, now: Instant) -> News {
        let mut by_edition = BTreeMap::<u64, Saved>::new();
        for (series, (edition, until)) in self.fellow.saved.extract_if(|_, _| true).take(TOLD_AT_ONCE) {
            let saved =
                by_edition.entry(edition.0).or_insert(Saved { edition, lasts: FOR_GOOD, series: Vec::new() });
            saved.lasts = saved.lasts.min(until - now);
            saved.series.push(series);
        }
        let claims = if self.fellow.saved.is_empty() {
            std::mem::take(&mut self.fellow.claims)
        } else {
            BTreeMap::new()
        };
        let promise = |(claim, turn)| match self.claims.get(&claim) {
            Some(it) => Promise { claim, turn: it.turn, lasts: it.until - now, series: it.series.clone() },
            None => Promise { claim, turn, lasts: Duration::ZERO, series: Vec::new() },
        };
        let (saved, promises) =
            (by_edition.into_values().collect(), claims.into_iter().map(promise).collect());
        News { saved, promises, unseen_since: self.unseen_at.map(|at| now - at) }
    }

    /// Takes the fellow's answer to news that was sent at `sent`.
    pub fn told(&mut self, news: News, receipt: Option<Receipt>, sent: Instant, now: Instant) {
        self.fellow.is_silent = receipt.is_none();
        let Some(Receipt { untold, unseen_since }) = receipt else {
            for Saved { edition, lasts, series } in news.saved {
                series
                    .into_iter()
                    .for_each(|it| _ = self.fellow.saved.entry(it).or_insert((edition, after(sent, lasts))));
            }
            for Promise { claim, turn, .. } in news.promises {
                self.fellow.claims.entry(claim).or_insert(turn);
            }
            // The end of a promise may be left to a census, which bounds what waits for a silent fellow.
            if self.fellow.claims.len() > self.claims.len() + TOLD_AT_ONCE {
                self.fellow.claims.retain(|claim, _| self.claims.contains_key(claim));
            }
            return;
        };
        let promised = news.promises.iter().filter(|it| !self.fellow.claims.contains_key(&it.claim));
        let promised = promised.flat_map(|it| &it.series);
        news.saved
            .iter()
            .flat_map(|it| &it.series)
            .chain(promised)
            .for_each(|it| _ = self.fellow.unheard.remove(it));
        self.fellow.last = Some((untold, sent));
        self.note_unseen(unseen_since, now);
    }

    /// Takes the fellow's news.
    pub fn hear(&mut self, news: News, now: Instant) -> Receipt {
        news.saved.into_iter().for_each(|it| self.store((it.edition, after(now, it.lasts), it.series), now));
        news.promises.iter().for_each(|it| self.replace(it, it.series.clone(), now));
        self.note_unseen(news.unseen_since, now);
        let untold = self.fellow.unheard.len() as u64 + self.set_aside.0;
        Receipt { untold, unseen_since: self.unseen_at.map(|at| now - at) }
    }

    fn note_unseen(&mut self, since: Option<Duration>, now: Instant) {
        let settled_at = since.and_then(|since| (now + UNDER_WAY_FOR).checked_sub(since));
        self.settled_at = settled_at.map_or(self.settled_at, |it| it.max(self.settled_at));
    }
}

fn after(now: Instant, time: Duration) -> Instant {
    now + time.min(FOR_GOOD)
}
