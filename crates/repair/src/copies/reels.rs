//! Checking the past's reels, their tables of contents and the kept manifests, and giving up those that are lost.
//!
//! No backup has them, so nothing mends one. To give it up is only to list it in a landmark, after which no check names it
//! again. Whatever needs it goes on failing.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use windlass_cuts::keys::{self, Kept};
use windlass_cuts::{PastError, Reel, ReelId};
use windlass_files::{Damage, Error};

use super::holes;
use crate::census::{Census, READS_AT_ONCE};
use crate::reading::Read;
use crate::{Finding, Object, Outcome, Repair, Unfinished, kept};

const GIVEN_UP: &str = "cluster/landmarks/given-up";

impl Repair<'_> {
    /// Returns those that are lost and not given up. Without `accept_loss` this writes nothing.
    pub async fn check_past(
        &self,
        mut tell: impl FnMut(&str, Option<&Finding>, &Outcome),
    ) -> Result<Vec<Finding>, Unfinished> {
        let mut census = Census::take(self.env, self.bucket).await?;
        let mut lost = find(&census, None).await?;
        if lost.is_empty() {
            return Ok(lost);
        }
        // They may have expired meanwhile.
        census.refresh().await?;
        lost = find(&census, Some(lost.into_iter().map(|it| it.damage.key).collect())).await?;
        let all = Vec::from_iter(lost.iter().map(|it| it.damage.key.clone()));
        let given_up: Vec<String> =
            census.landmarks.get(GIVEN_UP).await.map_err(Error::from)?.unwrap_or_default();
        let given_up = BTreeSet::from_iter(given_up);
        lost.retain(|it| !given_up.contains(&it.damage.key));
        if self.accept_loss && !lost.is_empty() {
            census.landmarks.put(GIVEN_UP, &all).await.map_err(Error::from)?;
        }
        let outcome =
            if self.accept_loss { Outcome::GivenUp } else { Outcome::Left }(vec![kept::COST.into()]);
        lost.iter().for_each(|it| tell(&it.damage.key, Some(it), &outcome));
        lost.retain(|_| !self.accept_loss);
        Ok(lost)
    }
}

async fn find(census: &Census, only: Option<BTreeSet<String>>) -> Result<Vec<Finding>, Error> {
    let (catalog, mut findings) = (&census.catalog, Vec::new());
    let Some(horizon) = catalog.horizon().filter(|_| !census.is_behind) else { return Ok(findings) };
    let present = holes::present(census).await?;
    let listed = Vec::from_iter(census.bucket.list(keys::ROOT, None).await?.into_iter().map(|it| it.key));
    let mut needed = BTreeSet::new();
    match census.files().past().runs_since(catalog, horizon.sequence).await {
        Ok(runs) => needed.extend(runs.into_iter().flatten().flat_map(|(_, reels)| reels)),
        Err(PastError::Lost { key, why }) => {
            let (damage, object) = (Damage::unreadable(key, why), Object::Kept(Default::default()));
            findings.push(Finding { damage, holds: Vec::new(), object });
        }
        Err(error) => return Err(error.into()),
    }
    needed.retain(|key| only.as_ref().is_none_or(|it| it.contains(key)));
    let checks = Vec::from_iter(needed.into_iter().map(|key| check(census, key)));
    let found: Vec<_> = stream::iter(checks).buffered(READS_AT_ONCE).try_collect().await?;
    findings.extend(found.into_iter().flatten());
    let then = match census.files().past().catalog_after(None, horizon.sequence).await {
        Err(PastError::Lost { .. } | PastError::Gone) => None,
        then => Some(then?),
    };
    if let Some(then) = &then {
        // The oldest table of contents outlasts those of its reels that end before the horizon.
        findings.retain(|it| match Kept::parse(&it.damage.key) {
            Some((_, Kept::Reel(ReelId { stream, end, .. }))) => {
                then.stream(stream).map_or(!then.has_closed(stream), |open| end > open.trimmed_to())
            }
            _ => true,
        });
    }
    // A restored backup's catalog names a past that its bucket never held. The first node to run there begins one.
    if keys::BEGUN.iter().any(|mark| listed.iter().any(|key| key == mark)) {
        findings.extend(then.iter().flat_map(|then| holes::in_contents(catalog, then, &listed)));
        findings.extend(holes::in_versions(census, then.as_deref(), present, &listed).await?);
    }
    findings.retain(|it| only.as_ref().is_none_or(|only| only.contains(&it.damage.key)));
    Ok(findings)
}

async fn check(census: &Census, key: String) -> Result<Option<Finding>, Error> {
    let lasts = |(database, _): &(_, Kept)| census.catalog.database(*database).is_some();
    let Some((database, kept)) = Kept::parse(&key).filter(lasts) else { return Ok(None) };
    let cluster = census.catalog.cluster();
    let damage = match (census.read_object(&key).await?, kept) {
        (Read::Gone, _) => Some(Damage::missing(key)),
        (Read::Withheld(why), _) => Some(Damage::unreadable(key, why)),
        (Read::Found(body), Kept::Reel(id)) => {
            Reel::decode(cluster, database, id, &body).err().map(|why| Damage::unreadable(key, why))
        }
        _ => None,
    };
    let holds = Vec::from_iter(census.rows(database, |_| true, None));
    Ok(damage.map(|damage| Finding { damage, holds, object: Object::Kept(database) }))
}
