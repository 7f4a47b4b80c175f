//! Speaking with release 0.9.0 during a roll. It has no claims: a keeper admits series for good, and hears no more of them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::{Member, wire_struct};

use super::keeping::Duty;
use super::message::{News, Promise, Receipt, Request, Verdict};
use super::{PATIENCE, SeriesHash, UNDER_WAY_FOR};
use crate::Limits;
use crate::message::Ask;

/// More than one round of a write asks for.
const MAX_UNNAMED: u64 = 1 << 20;

/// The hashes are eight bytes each, least first.
#[derive(Debug, PartialEq)]
pub(crate) struct SeriesAsk<'a> {
    pub database: DatabaseId,
    /// The asker's catalog.
    pub seen: Sequence,
    /// These are admitted whatever the limit.
    pub forced: &'a [u8],
    pub hashes: &'a [u8],
    /// So many further series are wanted that have no hash yet.
    pub unnamed: u64,
    /// Whether none is to be admitted unless all are.
    pub is_whole: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) struct SeriesReply {
    /// Rising places among the hashes.
    pub refused: Vec<u32>,
    /// How many more would be admitted.
    pub room: u64,
}

wire_struct!(SeriesAsk<'a> { database, seen, forced, hashes, unnamed, is_whole });
wire_struct!(SeriesReply { refused, room });

fn packed<'a>(series: impl IntoIterator<Item = &'a SeriesHash>) -> Vec<u8> {
    series.into_iter().flat_map(|it| it.0.to_le_bytes()).collect()
}

fn unpacked(bytes: &[u8]) -> Vec<SeriesHash> {
    bytes.as_chunks().0.iter().map(|&it| SeriesHash(u64::from_le_bytes(it))).collect()
}

impl Limits {
    /// `None` if it is silent, or has not counted yet.
    pub(super) async fn ask_previous(
        &self,
        keeper: &Member,
        (database, seen): (DatabaseId, Sequence),
        Request { forced, wanted, is_whole, .. }: &Request,
    ) -> Option<Verdict> {
        let (forced, hashes) = (&packed(&forced.series), &packed(wanted));
        let ask = Ask::Series(SeriesAsk { database, seen, forced, hashes, unnamed: 0, is_whole: *is_whole });
        let reply = self.ask::<Option<SeriesReply>>(keeper, &ask, PATIENCE).await??;
        Some(Verdict::Decided { promised: Vec::new(), refused: reply.refused })
    }

    pub(super) async fn tell_previous(
        &self,
        fellow: &Member,
        (database, seen): (DatabaseId, Sequence),
        news: &News,
    ) -> Option<Receipt> {
        let forced = &packed(news.saved.iter().flat_map(|it| &it.series));
        let ask = Ask::Series(SeriesAsk { database, seen, forced, hashes: &[], unnamed: 0, is_whole: false });
        self.ask::<Option<SeriesReply>>(fellow, &ask, PATIENCE).await?;
        Some(Receipt { untold: 0, unseen_since: Some(Duration::ZERO) })
    }

    /// `None` in any doubt, which it takes for silence. Any reply without a verdict would let its series in.
    pub(crate) async fn answer_previous(&self, ask: SeriesAsk<'_>) -> Option<SeriesReply> {
        let SeriesAsk { database, seen, forced, hashes, unnamed, is_whole } = ask;
        let (mut wanted, named) = (unpacked(hashes), hashes.len() / size_of::<SeriesHash>());
        wanted.extend((0..unnamed.min(MAX_UNNAMED)).map(|_| SeriesHash(self.0.env.random())));
        // Its writes go on with the series that they remember, though those may have expired.
        if let Duty::Keeper(kept, _) = self.duty_since(database, seen).await {
            kept.ledger.lock().let_in_unseen(Instant::now());
        }
        let claim = (self.me(), self.0.series.claims.fetch_add(1, Relaxed));
        let forced = Promise { claim, turn: 0, lasts: UNDER_WAY_FOR, series: unpacked(forced) };
        let request = Request { forced, wanted, is_whole, waited: Duration::ZERO };
        let Verdict::Decided { mut refused, .. } = self.judge_claim(database, seen, &request).await else {
            return None;
        };
        let without_room = refused.split_off(refused.partition_point(|&at| (at as usize) < named));
        Some(SeriesReply { refused, room: (request.wanted.len() - named - without_room.len()) as u64 })
    }
}
