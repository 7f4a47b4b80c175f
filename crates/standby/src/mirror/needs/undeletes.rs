//! Copying the part of the past that undeletes are reading, so that this site can finish them after a promotion.
//!
//! A cut in which one is under way waits for that as for its other objects, but not for long: it may be very much.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use windlass_base::HashSet;
use windlass_catalog::{Catalog, Graft, GraftKind};
use windlass_cuts::keys::{self, Kept};
use windlass_shard::objects_of_graft;

use crate::Result;
use crate::message::{Request, contents};
use crate::mirror::Mirror;
use crate::mirror::copy::Wanted;

/// Cuts wait this long for an undelete's objects. After that each round spends this long on them.
const PATIENCE: Duration = Duration::from_secs(20);
const TIME_PER_ROUND: Duration = Duration::from_secs(3);
const OBJECTS_AT_ONCE: usize = 64;

/// How far the newest cut's have come.
#[derive(Default)]
pub(in crate::mirror) struct Undeletes {
    grafts: Vec<Graft>,
    /// The keys that are known to be needed, and those of them that have not been asked for yet.
    pub needed: HashSet<String>,
    due: Vec<Wanted>,
    is_done: bool,
    awaited_until: Option<Instant>,
}

fn pending(catalog: &Catalog) -> impl Iterator<Item = Graft> {
    catalog.grafts().map(|it| it.1).filter(|it| it.kind != GraftKind::Restore)
}

/// Whether an object of the past may be one that was copied for them.
pub(in crate::mirror) fn may_need(catalog: &Catalog, key: &str) -> bool {
    match Kept::parse(key) {
        Some((_, Kept::Parts { id, .. })) => pending(catalog).any(|it| it.id == id),
        Some((database, Kept::Instead { .. })) => pending(catalog).any(|it| it.source == database),
        _ => false,
    }
}

impl Mirror {
    pub(in crate::mirror) async fn bring_undeletes(
        &self,
        catalog: &Catalog,
        state: &mut Undeletes,
    ) -> Result<()> {
        let (now, grafts) = (Instant::now(), Vec::from_iter(pending(catalog)));
        if grafts != state.grafts {
            *state = Undeletes { grafts, awaited_until: Some(now + PATIENCE), ..Undeletes::default() };
        }
        let awaited = state.awaited_until.filter(|&until| now < until);
        match timeout_at(awaited.unwrap_or(now + TIME_PER_ROUND), self.bring_due(state)).await {
            Ok(Err(error)) if awaited.is_some() => return Err(error),
            Ok(Ok(())) => {}
            outcome => tracing::warn!(?outcome, "this standby could not finish an undelete yet"),
        }
        Ok(())
    }

    /// This may be dropped at any time. What the primary has lost is passed over.
    async fn bring_due(&self, state: &mut Undeletes) -> Result<()> {
        while !state.is_done {
            let next = Vec::from_iter(state.due.iter().take(OBJECTS_AT_ONCE).cloned());
            if next.is_empty() {
                // The lists and volumes that have come name more.
                state.due = self.objects_of(&state.grafts).await?;
                state.due.retain(|(key, _)| state.needed.insert(key.clone()));
                state.is_done = state.due.is_empty();
            } else {
                self.copy(next.clone(), &mut drop).await?;
                state.due.drain(..next.len());
            }
        }
        Ok(())
    }

    async fn objects_of(&self, grafts: &[Graft]) -> Result<Vec<Wanted>> {
        let mut objects = Vec::new();
        for graft in grafts {
            let listed =
                contents!(self.ask_primary(&Request::List(keys::stand_ins(graft.source))).await?, Listing)?;
            let stand_ins = Vec::from_iter(listed.into_iter().map(|it| it.0));
            objects.extend(objects_of_graft(&self.site.bucket, self.cluster, graft, &stand_ins).await?);
        }
        Ok(objects)
    }
}
