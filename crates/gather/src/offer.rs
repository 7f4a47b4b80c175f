//! One try at one shard's scan: at the node that [`crate::choice`] names, and failing that at the owner.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use windlass_base::Sequence;
use windlass_catalog::{Catalog, Member, PinKind, Shard};
use windlass_scan::{Scan, TimeRange};

use crate::Reader;
use crate::cursor::{Cursor, Setback, wrong_reply};
use crate::failover::reassigned;
use crate::message::{Answerer, CursorId, Open, Page, QueryId, Request, Terms};

/// A scan that has had no page for this long goes to its shard's next owner, if there is one. The last may be paused.
const MOVED_PATIENCE: Duration = Duration::from_millis(200);

/// Cursors, each with its first page.
pub(crate) type Opened = Vec<(Cursor, Page)>;

/// What an [`Open`] says, whoever gets it.
pub(crate) struct Offer<'a> {
    pub reader: &'a Reader,
    pub query: QueryId,
    pub catalog: &'a Catalog,
    pub shard: &'a Shard,
    pub sequence: Sequence,
    pub keep_above: Sequence,
}

/// The terms on which a scan is not handed back.
pub(crate) fn for_good(answerer: Answerer) -> Terms {
    Terms { answerer, may_be_heavy: true, parts: 1 }
}

impl Offer<'_> {
    pub async fn make_to_any(&self, scan: &Scan) -> Result<Opened, Setback> {
        let (Reader { chooser, log, .. }, began) = (self.reader, Instant::now());
        let (member, terms) = chooser.first(self.catalog, self.shard, log.incarnation(), began);
        let opened = match self.make_to(member.as_deref(), scan, terms).await {
            Err(Setback::Heavy(cuts)) => Box::pin(self.spread(scan, cuts)).await,
            opened => opened.map(|opened| vec![opened]),
        };
        // Any other wait has a cause that followers would add to.
        if opened.iter().flatten().any(|(_, page)| page.is_burdened) {
            chooser.note_wait(self.shard.id, began.elapsed());
        }
        opened
    }

    /// Gives each part of a heavy scan to a node that has little to do for this one.
    async fn spread(&self, scan: &Scan, cuts: Vec<i64>) -> Result<Opened, Setback> {
        let starts: Vec<_> = [scan.time.min].into_iter().chain(cuts).collect();
        if !starts.is_sorted_by(|a, b| a < b) || starts[starts.len() - 1] > scan.time.max {
            return Err(Setback::Final(wrong_reply()));
        }
        let ends = starts[1..].iter().map(|next| next - 1).chain([scan.time.max]);
        let part = |(&min, max)| {
            let (member, load) = self
                .reader
                .chooser
                .for_heavy(self.catalog, self.shard, self.reader.log.incarnation())
                .unzip();
            let scan = Scan { time: TimeRange { min, max }, ..scan.clone() };
            async move {
                let (mut cursor, page) =
                    self.make_to(member.as_deref(), &scan, for_good(Answerer::Follower)).await?;
                cursor.load = load;
                Ok((cursor, page))
            }
        };
        try_join_all(starts.iter().zip(ends).map(part).collect::<Vec<_>>()).await
    }

    /// Whatever a follower fails at, the owner has the last word on.
    pub async fn make_to(
        &self,
        member: Option<&Member>,
        scan: &Scan,
        terms: Terms,
    ) -> Result<(Cursor, Page), Setback> {
        if let Some(follower) = member.filter(|it| Some(it.incarnation) != self.shard.owner) {
            let began = Instant::now();
            match self.send(follower, scan, Some(terms), Bytes::new()).await {
                Err(Setback::Passing(_) | Setback::Final(_)) => {
                    self.reader.chooser.note_failure(self.shard.id, follower.incarnation, began.elapsed());
                }
                answer => return answer,
            }
        }
        match self.make_to_owner(scan, Some(Terms { answerer: Answerer::Owner, ..terms })).await {
            Err(Setback::Passing(why)) if let Some(follower) = self.standing_follower(member) => {
                let terms = Some(for_good(Answerer::ReadyFollower));
                Box::pin(self.send(follower, scan, terms, Bytes::new()))
                    .await
                    .map_err(|_| Setback::Passing(why))
            }
            answer => answer,
        }
    }

    /// A member that follows the shard already, and so can answer while the shard is between owners.
    fn standing_follower(&self, tried: Option<&Member>) -> Option<&Arc<Member>> {
        let pins = self
            .catalog
            .pins()
            .filter(|pin| pin.kind == PinKind::Follower && pin.id.shard == Some(self.shard.id));
        let (mut holders, now) =
            (pins.filter_map(|pin| self.catalog.member(pin.id.holder?)), self.reader.log.current());
        holders.find(|member| Some(&***member) != tried && !now.is_sidelined(member.incarnation))
    }

    pub async fn make_to_owner(&self, scan: &Scan, terms: Option<Terms>) -> Result<(Cursor, Page), Setback> {
        let Self { reader, catalog, shard, sequence, .. } = *self;
        let owner = shard.owner.and_then(|owner| catalog.member(owner));
        let owner = owner.ok_or_else(|| Setback::Passing("it has no owner".into()))?;
        let pushed =
            reader.pusher.as_ref().and_then(|push| push(catalog, shard, sequence)).unwrap_or_default();
        let given_up = async {
            sleep(MOVED_PATIENCE).await;
            reassigned(&reader.log, shard).await;
        };
        tokio::select! {
            biased;
            opened = self.send(owner, scan, terms, pushed) => opened,
            () = given_up => Err(Setback::Passing("it has moved".into())),
        }
    }

    pub async fn send(
        &self,
        to: &Member,
        scan: &Scan,
        terms: Option<Terms>,
        pushed: Bytes,
    ) -> Result<(Cursor, Page), Setback> {
        let Self { reader, query, shard, sequence, keep_above, .. } = *self;
        let (cursor, asker, scan) = (CursorId(reader.env.random()), reader.log.incarnation(), scan.clone());
        let open = Open {
            cursor,
            query,
            asker,
            shard: shard.id,
            epoch: shard.epoch,
            sequence,
            keep_above,
            scan,
            pushed,
        };
        let request = match terms {
            Some(terms) => Request::Offer(open, terms),
            None => Request::Open(open),
        };
        Cursor::open(reader, to, cursor, request).await
    }
}
