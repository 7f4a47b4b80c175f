//! What a standby's leader does: it brings over one cut after another, until it is told to take over.

use std::convert::Infallible;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use windlass_base::{HashSet, Sequence};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Entry, Standby};
use windlass_log::stored::entry_key;
use windlass_stream::slot::SlotId;

use super::lowering::Lowering;
use super::needs::undeletes::Undeletes;
use super::reels::Reels;
use super::room::with_advice;
use super::{Mirror, Shown};
use crate::cut::{Cut, put_all};
use crate::head::{Head, Held, Order, Source, Stage};
use crate::message::{Offer, Reply, Request, Wish, contents};
use crate::{Error, Result, unavailable};

/// Where entries wait for their cut to be named.
pub(super) const STAGED: &str = "site/entries/";
/// From one question for a cut to the next, at least.
pub(super) const PACE: Duration = Duration::from_millis(500);
/// A failure is shown to operators once no round has succeeded for this long.
const TELL_AFTER: Duration = Duration::from_secs(2);

/// What one leader remembers between rounds. A round and a sweep's deletions take turns at it.
#[derive(Default)]
pub(super) struct Progress {
    /// The catalog with the entries that have come since the shown cut, and the keys under which those wait.
    pub ahead: Option<(Catalog, Vec<String>)>,
    /// Objects that have been copied since the shown cut.
    pub copied: HashSet<String>,
    /// All that rounds have wanted since the last sweep began.
    pub spared: HashSet<String>,
    /// The next cut is to have the newest manifests.
    pub be_thorough: bool,
    /// The next cut is to bring each manifest, since the store has lost one.
    pub wants_all_manifests: bool,
    /// The last round was offered a cut.
    has_heard: bool,
    pub reels: Reels,
    pub undeletes: Undeletes,
    lowering: Lowering,
}

impl Progress {
    /// Has the next round begin at the shown cut.
    fn fall_back(&mut self) {
        (self.ahead, self.copied) = (None, HashSet::default());
    }
}

impl Mirror {
    pub(super) async fn lead(self: &Arc<Self>) -> Infallible {
        let progress = Mutex::default();
        tokio::select! {
            biased;
            never = self.follow(&progress) => never,
            never = self.keep_house(&progress) => never,
            never = self.look_ahead() => never,
            never = self.keep_rereading() => never,
        }
    }

    async fn follow(self: &Arc<Self>, progress: &Mutex<Progress>) -> Infallible {
        let mut succeeded = Instant::now();
        loop {
            let (began, task) = (Instant::now(), self.standing(|it| (it.stage.clone(), it.order)));
            let is_new = |head: &Head| {
                head.standby.as_ref().is_some_and(|it| (&it.stage, it.order) != (&task.0, task.1))
            };
            let work = async {
                let outcome = self.do_next(&mut *progress.lock().await, task.clone()).await;
                succeeded = if outcome.is_ok() { Instant::now() } else { succeeded };
                self.tell(
                    outcome
                        .err()
                        .filter(|_| succeeded.elapsed() > TELL_AFTER)
                        .map(|it| with_advice(it.to_string())),
                )
                .await;
                sleep_until(began + PACE).await;
            };
            tokio::select! {
                biased;
                () = self.wait_for(is_new) => {}
                () = work => {}
            }
        }
    }

    /// This may be dropped at any time.
    async fn do_next(self: &Arc<Self>, progress: &mut Progress, task: (Stage, Option<Order>)) -> Result<()> {
        self.read_head().await?;
        self.show_next().await?;
        match task {
            (Stage::Clearing, _) => self.clear(&mut progress.copied).await,
            (Stage::TakingOver(entry), _) => self.take_over(entry, &progress.reels).await,
            (Stage::Following, Some(Order::Promote)) => self.promote().await,
            (Stage::Following, Some(Order::Switch { nonce })) => self.switch(progress, nonce).await,
            (Stage::Following, None) => self.round(progress).await,
        }
    }

    pub(super) async fn tell(&self, problem: Option<String>) {
        let told = self.standing(|it| it.problem.clone());
        if told != problem && self.update_as_leader(|it| it.problem.clone_from(&problem)).await.is_ok() {
            match (told, problem) {
                (None, Some(problem)) => tracing::warn!(problem, "this standby is not following its primary"),
                (_, None) => tracing::info!("this standby follows its primary again"),
                _ => {}
            }
        }
    }

    /// Brings over one cut. What it has copied counts for the next round if it fails.
    pub(super) async fn round(self: &Arc<Self>, progress: &mut Progress) -> Result<()> {
        // The last round may have been dropped, or have failed, after it named its cut.
        self.show_next().await?;
        let has_heard = take(&mut progress.has_heard);
        let base = match self.standing(|it| it.shown.is_some()) {
            true => self.log().await.map(|_| self.shown())?,
            false => None,
        };
        let is_ahead = |(catalog, _): &(Catalog, _)| {
            base.as_ref().is_none_or(|it| it.catalog.sequence() < catalog.sequence())
        };
        let ahead = match (progress.ahead.take().filter(is_ahead), &base) {
            (Some(ahead), _) => ahead,
            (None, Some(base)) => (Catalog::clone(&base.catalog), Vec::new()),
            (None, None) => (self.seed().await?, Vec::new()),
        };
        let ahead = progress.ahead.insert(ahead);
        let held = base.as_ref().filter(|_| !progress.wants_all_manifests).map(|it| it.held.cut.clone());
        let wish = self.wish(&ahead.0, held, progress.be_thorough);
        let (asked, asked_at) = (Instant::now(), self.env.wall_nanos());
        let Offer { cut, entries, manifests, nodes } = match self.ask_primary(&wish).await {
            Ok(Reply::HandedOver(entry)) => return self.begin_to_take_over(entry).await,
            // Those entries and slots may be from a primary that another standby has taken over from.
            Err(refusal @ Error::Refused(_)) if base.is_some() => {
                progress.fall_back();
                return Err(refusal);
            }
            reply => contents!(reply?, Offer)?,
        };
        progress.has_heard = true;
        // What was wrong is over, though the backlog may take long.
        if !has_heard {
            self.tell(None).await;
        }
        progress.spared.extend(cut.rows.manifests.iter().map(|it| it.key()));
        let manifests = manifests
            .into_iter()
            .filter_map(|(shard, body)| Some((cut.rows.manifest_of(shard)?.key(), body)));
        let manifests = self.put_all(manifests.collect());
        futures::try_join!(manifests, self.stage(ahead, entries, cut.rows.sequence))?;
        let (catalog, staged) = ahead.clone();
        self.prepare_for(&catalog, base.as_deref(), Source::of(&nodes)).await?;
        self.bring_over(progress, &catalog, &cut, base.as_deref()).await?;
        if base.as_ref().is_some_and(|it| catalog.is_lowered_since(it.catalog.sequence())) {
            Box::pin(self.delete_newer_reels(&progress.undeletes.needed)).await?;
        }
        let brought = Box::pin(self.bring_undeletes(&catalog, &mut progress.undeletes)).await;
        progress.spared.extend(progress.undeletes.needed.iter().cloned());
        brought?;

        let (number, as_of) = (base.map_or(0, |it| it.held.number), cut.as_of.min(asked_at));
        let next = (Held { number: number + 1, cut: Cut { as_of, ..cut }, asked_at }, staged);
        self.update_as_leader(|it| {
            if it.stage == Stage::Following && it.shown.as_ref().map_or(0, |it| it.number) == number {
                it.next.get_or_insert_with(|| next.clone());
            }
        })
        .await?;
        if self.standing(|it| it.next.as_ref() != Some(&next)) {
            progress.fall_back();
            return Err(unavailable("another cut was named first"));
        }
        progress.fall_back();
        progress.wants_all_manifests = false;
        self.show_next().await?;
        if self.has_lowered(&catalog, &mut progress.lowering).await {
            self.note_lag(asked, Duration::ZERO);
        }
        Ok(())
    }

    /// Applies the entries up to `last`, of which `entries` are the first, and stores them where they wait.
    async fn stage(
        &self,
        (catalog, staged): &mut (Catalog, Vec<String>),
        mut entries: Vec<Bytes>,
        last: Sequence,
    ) -> Result<()> {
        while catalog.sequence() < last {
            let later = self.apply_next(catalog, &mut entries, last).await?;
            let key = format!("{STAGED}{:020}-{:016x}", later.sequence().0, self.env.random());
            self.put(&key, take(&mut entries).encode().into()).await?;
            *catalog = later;
            staged.push(key);
        }
        (catalog.sequence() == last)
            .then_some(())
            .ok_or_else(|| unavailable("the primary has offered an old cut"))
    }

    /// The catalog after `entries`. If there are none, it first fetches some of those up to `last`.
    pub(super) async fn apply_next(
        &self,
        catalog: &Catalog,
        entries: &mut Vec<Bytes>,
        last: Sequence,
    ) -> Result<Catalog> {
        if entries.is_empty() {
            let request = Request::Entries { first: catalog.sequence().next(), last };
            *entries = contents!(self.ask_primary(&request).await?, Entries)?;
        }
        let apply = |catalog: Catalog, entry: &Bytes| {
            catalog.apply(&Entry::decode(entry.clone())?, self.config.level)
        };
        Ok(entries.iter().try_fold(catalog.clone(), apply)?)
    }

    /// The question for a cut, of a site that has the entries of `catalog` and the manifests of `base`.
    pub(super) fn wish(&self, catalog: &Catalog, base: Option<Cut>, is_thorough: bool) -> Request {
        let nodes = self.standing(|it| it.seats.iter().map(|it| it.node.clone()).collect());
        let (standby, has) = (Standby { site: self.id, nodes }, (catalog.sequence(), catalog.hash()));
        Request::Cut(Wish { standby, has, base, is_thorough })
    }

    /// Records what must be known before anything of a new catalog is copied.
    async fn prepare_for(&self, catalog: &Catalog, base: Option<&Shown>, source: Source) -> Result<()> {
        let wider = |reach: &windlass_catalog::Reach| reach.with(base.map(|it| &*it.catalog), catalog);
        if self.standing(|it| it.reach == wider(&it.reach) && it.source == source) {
            return Ok(());
        }
        self.update_as_leader(|it| {
            it.reach = wider(&it.reach);
            if !source.addresses.is_empty() {
                it.source = source.clone();
            }
        })
        .await
    }

    async fn bring_over(
        &self,
        progress: &mut Progress,
        catalog: &Catalog,
        cut: &Cut,
        base: Option<&Shown>,
    ) -> Result<()> {
        // Or a standby that never catches up would fill its store with slots for cuts that it has given up.
        let is_outrun = |key: &String| {
            SlotId::parse(key).is_some_and(|it| catalog.has_left_behind(it.stream, it.generation, it.slot))
        };
        let outrun: Vec<_> = progress.copied.extract_if(is_outrun).collect();
        if !outrun.is_empty() {
            // No other leader has named a cut that needs them, and any that it asks for from now on is later than this.
            self.update_as_leader(|_| {}).await?;
            let held = self
                .standing(|it| it.next.as_ref().map(|it| &it.0).or(it.shown.as_ref()).map(|it| it.number));
            if held == base.map(|it| it.held.number) {
                self.site.bucket.delete_all(&outrun).await?;
            }
        }
        loop {
            let mut needs = self.needs(catalog, &cut.rows, base).await?;
            progress.spared.extend(needs.objects.iter().map(|it| it.0.clone()));
            progress.be_thorough &= needs.may_be_more;
            needs.objects.retain(|(key, _)| !progress.copied.contains(key));
            if needs.may_be_more && needs.objects.is_empty() {
                return Err(unavailable("a volume cannot be read here"));
            }
            if let Some(key) =
                self.copy(needs.objects, &mut |key| _ = progress.copied.insert(key)).await?.first()
            {
                return Err(unavailable(format!("the primary no longer has {key}")));
            }
            if !needs.may_be_more {
                return Ok(());
            }
        }
    }

    /// Puts the entries of the cut that is named next under their own keys, and shows it.
    async fn show_next(&self) -> Result<()> {
        let (bucket, Some((held, staged))) = (&self.site.bucket, self.standing(|it| it.next.clone())) else {
            return Ok(());
        };
        for key in staged {
            let object = bucket.get(&key).await?.ok_or_else(|| unavailable(format!("{key} is missing")))?;
            let keyed = |body: Bytes| Ok((entry_key(Entry::decode(body.clone())?.sequence), body));
            put_all(bucket, Vec::decode(&object.body)?.into_iter().map(keyed).collect::<Result<_>>()?)
                .await?;
        }
        self.update_as_leader(|it| {
            if it.next.take_if(|next| next.0 == held).is_some() {
                it.shown = Some(held.clone());
            }
        })
        .await
    }
}
