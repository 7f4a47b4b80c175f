//! Copying the last minutes' trimmed rows for a switch, so that the cursors of feeds go on here. They notice a gap.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{HashSet, Sequence};
use windlass_cuts::Past;
use windlass_cuts::keys::{self, Kept};

use super::follow::{PACE, Progress};
use super::{Mirror, Shown};
use crate::Result;
use crate::message::{Request, contents};

/// A cursor's five minutes, and the longest wait of its request.
const REACH: Duration = Duration::from_secs(360);
/// A switch is put off for this long at most. The primary takes writes meanwhile.
const PATIENCE: Duration = Duration::from_secs(45);
/// A pass that was quicker has left little for the next.
const QUICK_PASS: Duration = Duration::from_secs(2);
/// A guess.
const REEL_BYTES: u64 = 256 << 10;

/// What one switch has copied.
#[derive(Default)]
pub(super) struct Reels {
    /// The entry to which it reaches back.
    since: Sequence,
    /// The keys of the tables of contents.
    runs: HashSet<String>,
}

impl Reels {
    /// Whether an object of the past is about a cut's slots or undeletes, and so is the same at both sites.
    pub fn is_shared(&self, cut: &Shown, key: &str) -> bool {
        match keys::parse_contents(key) {
            // A stream may have gone on after an end that this site noted in an earlier term.
            Some((stream, slots)) if slots.end == u64::MAX => {
                self.runs.contains(key) && cut.catalog.has_closed(stream)
            }
            Some((stream, slots)) => {
                cut.catalog.has_closed(stream) || slots.end <= cut.held.cut.rows.end_of(stream)
            }
            None => {
                matches!(Kept::parse(key), Some((_, Kept::Reel(_))))
                    || super::needs::undeletes::may_need(&cut.catalog, key)
            }
        }
    }
}

impl Mirror {
    /// Copies most of them before the primary is asked to yield, and follows it meanwhile.
    pub(super) async fn bring_reels_ahead(self: &Arc<Self>, progress: &mut Progress) {
        let mut reels = Reels::default();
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
                self.bring_reels(&mut reels).await?;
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
            brought = timeout(PATIENCE, bring) => if brought != Ok(Ok(())) {
                tracing::warn!(?brought, "the feeds' older cursors may not outlast this switch");
            },
            () = follow => {}
        }
        progress.reels = reels;
    }

    pub(super) async fn bring_reels(&self, Reels { since, runs }: &mut Reels) -> Result<()> {
        let (streams, here) =
            (contents!(self.ask_primary(&Request::Reels(*since)).await?, Reels)?, &Mutex::new(runs));
        let copies = streams.into_iter().map(|runs| async move {
            for (contents, reels) in runs {
                let reels = reels.into_iter().map(|key| (key, REEL_BYTES)).collect();
                let is_here = here.lock().contains(&contents);
                if !is_here && self.copy(reels, &mut drop).await?.is_empty() {
                    self.copy(vec![(contents.clone(), 0)], &mut drop).await?;
                    here.lock().insert(contents);
                }
            }
            Ok(())
        });
        join_all(Vec::from_iter(copies)).await.into_iter().collect()
    }
}
