//! Copying the last minutes' trimmed rows for a switch, so that the cursors of feeds go on here. They notice a gap.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use windlass_base::{HashSet, Sequence};
use windlass_cuts::Past;
use windlass_cuts::keys::{self, Kept};

use super::follow::{PACE, Progress};
use super::needs::undeletes::may_need;
use super::{Mirror, Shown};
use crate::message::{Request, contents};
use crate::{Result, unavailable};

/// A cursor's five minutes, and the longest wait of its request.
const REACH: Duration = Duration::from_secs(360);
/// No copy is begun that would put a switch off for longer. The primary takes writes meanwhile.
const PATIENCE: Duration = Duration::from_secs(45);
/// A pass that was quicker has left little for the next.
const QUICK_PASS: Duration = Duration::from_secs(2);
/// Rounds wait behind the reels that are on the link, whose sizes are not known. So those go in steps, which grow while they
/// take less than this.
const QUICK_STEP: Duration = Duration::from_secs(1);
/// A guess.
pub(super) const REEL_BYTES: u64 = 256 << 10;

/// What one switch has copied.
#[derive(Default)]
pub(super) struct Reels {
    /// The entry to which it reaches back.
    since: Sequence,
    /// The keys of the tables of contents.
    runs: HashSet<String>,
    /// How many objects the next step copies.
    step: usize,
}

impl Reels {
    /// Whether an object of the past is about a cut's slots or undeletes, and so is the same at both sites.
    pub fn is_shared(&self, cut: &Shown, key: &str) -> bool {
        match keys::parse_contents(key) {
            // A stream may have gone on after an end that this site noted in an earlier term.
            Some((stream, slots)) if slots.end == u64::MAX => {
                (self.runs.contains(key) || may_need(&cut.catalog, key)) && cut.catalog.has_closed(stream)
            }
            Some((stream, slots)) => {
                cut.catalog.has_closed(stream) || slots.end <= cut.held.cut.rows.end_of(stream)
            }
            None => matches!(Kept::parse(key), Some((_, Kept::Reel(_)))) || may_need(&cut.catalog, key),
        }
    }
}

impl Mirror {
    /// Copies most of them before the primary is asked to yield, and follows it meanwhile.
    pub(super) async fn bring_reels_ahead(self: &Arc<Self>, progress: &mut Progress) {
        let (mut reels, until) = (Reels::default(), Instant::now() + PATIENCE);
        let bring = async {
            let (past, catalog) = (
                Past { bucket: &self.site.bucket, cluster: self.cluster },
                self.newest().await?.catalog.clone(),
            );
            let first = past.cut_at(&catalog, self.env.wall_nanos() - REACH.as_nanos() as i64).await?;
            reels.since = first.map_or(Sequence(0), |it| it.sequence);
            // An earlier leader may have had it yield.
            while catalog.closure().is_none() {
                let began = Instant::now();
                self.bring_reels(&mut reels, Some(until)).await?;
                if began.elapsed() < QUICK_PASS {
                    break;
                }
            }
            Result::<()>::Ok(())
        };
        let follow = async {
            loop {
                sleep(PACE).await;
                _ = self.round(progress).await;
            }
        };
        tokio::select! {
            biased;
            // A step that is left behind would go on filling the link.
            brought = timeout(2 * PATIENCE, bring) => if brought != Ok(Ok(())) {
                tracing::warn!(?brought, "the feeds' older cursors may not outlast this switch");
            },
            () = follow => {}
        }
        progress.reels = reels;
    }

    pub(super) async fn bring_reels(&self, reels: &mut Reels, until: Option<Instant>) -> Result<()> {
        let Reels { since, runs: here, step } = reels;
        let streams = contents!(self.ask_primary(&Request::Reels(*since)).await?, Reels)?;
        let mut runs = Vec::from_iter(streams.into_iter().flat_map(|runs| runs.into_iter().enumerate()));
        runs.retain(|(_, (contents, _))| !here.contains(contents));
        runs.sort_by_key(|&(age, _)| age);
        // Each table of contents follows its reels, as `None`.
        let objects = runs.iter().flat_map(|(_, (contents, reels))| {
            reels.iter().map(Some).chain([None]).map(move |reel| (contents, reel))
        });
        let (objects, mut broken) = (Vec::from_iter(objects), HashSet::default());
        let (mut left, mut took) = (&objects[..], Duration::ZERO);
        while !left.is_empty() {
            if until.is_some_and(|until| Instant::now() + took > until) {
                return Err(unavailable("the link is too slow for all of them"));
            }
            let (began, (now, later)) = (Instant::now(), left.split_at((*step).clamp(1, left.len())));
            let wanted = Vec::from_iter(now.iter().filter_map(|it| Some((it.1?.clone(), REEL_BYTES))));
            let (count, gone) = (wanted.len(), self.copy(wanted, &mut drop).await?);
            (left, took) = (later, began.elapsed());
            *step = if took < QUICK_STEP { (*step).max(now.len() + count) } else { now.len() / 2 };
            broken.extend(now.iter().filter(|it| it.1.is_some_and(|it| gone.contains(it))).map(|it| it.0));
            let whole = now.iter().filter(|it| it.1.is_none() && !broken.contains(it.0));
            let whole = Vec::from_iter(whole.map(|it| (it.0.clone(), 0)));
            self.copy(whole, &mut |key| _ = here.insert(key)).await?;
        }
        Ok(())
    }
}
