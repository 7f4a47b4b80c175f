//! Mending what a check has found: from another copy, by deriving it, or as a last resort by giving it up.

use std::collections::BTreeSet;

use bytes::Bytes;
use windlass_base::{DatabaseId, Env, ShardId};
use windlass_blob::Bucket;
use windlass_files::layout::manifest_key;
use windlass_files::{Error, Fault};
use windlass_manifest::Manifest;

use super::census::Census;
use super::copies::Copies;
use super::give_up::Remains;
use super::reading::{Read, folder_of};
use super::rebuild::{self, Rebuilt};
use super::recover::Search;
use super::{
    Depth, Finding, Object, Report, SetAside, Unfinished, ancestors, backed_up, gaps, give_up, logs,
    lost_end, segments, slots, verify_with,
};

const PUT_BACK: &str = "its manifest seems to be an old copy, and the backup's segment takes its place";
const FROM_DAMAGED_COPY: &str =
    "the backup's copy is damaged too, and the tables that are intact in it are taken";
const FROM_OLD_COPY: &str = "its manifest seems to be an old copy, so only those rows of the backup's segment are taken that were not deleted";

pub struct Repair<'a> {
    pub env: &'a Env,
    pub bucket: &'a Bucket,
    /// A backup of the same cluster. It must fail, and not say that an object is missing, if it cannot be read.
    pub backup: Option<&'a Bucket>,
    pub depth: Depth,
    /// Whether to give up on rows that have no copy, and to store a manifest in spite of doubts.
    pub accept_loss: bool,
    pub set_aside: &'a SetAside<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    FromBackup,
    /// It was made anew from other objects, and nothing is lost.
    Derived,
    /// The finding's rows are gone, unless it is of a manifest or a volume. That was made anew, and these say what may
    /// differ.
    GivenUp(Vec<String>),
    /// The same would have to be accepted.
    Left(Vec<String>),
    /// It is not known what it would cost, for this reason, so not even `accept_loss` gives it up.
    Unknown(String),
}

impl Repair<'_> {
    /// Calls `tell` with each object that it has dealt with, and a finding if a check has made one. Returns what a
    /// check after the last change has found.
    pub async fn run(
        &self,
        mut tell: impl FnMut(&str, Option<&Finding>, &Outcome),
    ) -> Result<Report, Unfinished> {
        let mut copies = None;
        if let Some(backup) = self.backup {
            for key in Copies::open(self.bucket, backup).await?.mend_catalog(self.env, self.bucket).await? {
                tell(&key, None, &Outcome::FromBackup);
            }
            copies = Some(Copies::open(self.bucket, backup).await?);
        }
        let (mut census, mut tried) = (Census::take(self.env, self.bucket).await?, BTreeSet::new());
        census.heed_strays(u64::MAX).await?;
        if census.has_lost_end {
            lost_end::give_up(&mut census, self.accept_loss, &mut tell).await?;
            census = Census::take(self.env, self.bucket).await?;
        }
        lost_end::mend_endless(&mut census, &mut tell).await?;
        if let Some(copies) = &copies {
            for key in
                [copies.mend_stream_ends(&census).await?, copies.mend_wal_ends(&census).await?].concat()
            {
                tell(&key, None, &Outcome::FromBackup);
            }
        }
        // A manifest or a volume that is back names further objects, which may be lost too.
        loop {
            let (report, mut has_changed) = (verify_with(&mut census, self.depth).await?, false);
            let (mut unknown, mut given_up) = (Vec::new(), Vec::new());
            for finding in &report.findings {
                // Several shards may wait for one parent's manifest, and several databases list one segment.
                let user = match finding.object {
                    Object::Manifest(shard) => (None, Some(shard)),
                    Object::Segment(database, _) => (Some(database), None),
                    _ => (None, None),
                };
                let id = (finding.damage.key.clone(), user);
                if tried.contains(&id) {
                    continue;
                }
                match self.mend(&mut census, copies.as_ref(), finding).await? {
                    // It may be known once the others are mended.
                    outcome @ Outcome::Unknown(_) => unknown.push((finding, outcome)),
                    outcome => {
                        tell(&finding.damage.key, Some(finding), &outcome);
                        has_changed |= !matches!(outcome, Outcome::Left(_));
                        if matches!(outcome, Outcome::GivenUp(_) | Outcome::Derived)
                            && matches!(finding.object, Object::Segment(..) | Object::Kept(_))
                        {
                            given_up.push(finding.damage.key.clone());
                        }
                        tried.insert(id);
                    }
                }
            }
            super::kept::give_up(&census, given_up).await?;
            if !has_changed {
                unknown
                    .iter()
                    .for_each(|(finding, outcome)| tell(&finding.damage.key, Some(finding), outcome));
                if let Some(copies) = copies.as_ref().filter(|it| it.is_of_same_history()) {
                    logs::ends::vouch_by(&census, copies.bucket()).await?;
                }
                return Ok(report);
            }
            census.refresh().await?;
        }
    }

    async fn mend(
        &self,
        census: &mut Census,
        copies: Option<&Copies<'_>>,
        finding: &Finding,
    ) -> Result<Outcome, Error> {
        let key = &finding.damage.key;
        if let Object::Slot(id) = finding.object
            && gaps::is_trimmed(census, id)
        {
            return gaps::mend(census, copies, finding, id).await;
        }
        if let Some(copy) = in_other_tier(census, finding).await? {
            self.bucket.segments().put(key, copy).await?;
            return Ok(Outcome::Derived);
        }
        if let Some(copies) = copies
            && let Some(copy) = copies.of(census, finding).await?
            && let Some(outcome) = self.cost_of_copy(census, copies, finding, &copy).await?
        {
            match finding.object {
                _ if matches!(outcome, Outcome::Left(_)) => {}
                Object::Segment(..) | Object::Kept(_) => self.bucket.segments().put(key, copy).await?,
                _ => self.bucket.put(key, copy).await?,
            }
            return Ok(outcome);
        }
        if census.is_behind {
            return Ok(Outcome::Unknown("the catalog cannot be read to its end".into()));
        }
        let damaged = match census.read_object(key).await? {
            Read::Found(body) => Some(body),
            Read::Gone => None,
            Read::Withheld(_) if matches!(finding.object, Object::Ancestor(_)) => None,
            Read::Withheld(why) => {
                return Ok(Outcome::Unknown(format!("{why}; if that is for good, delete the object")));
            }
        };
        let (mut notes, mut remains) = (Vec::new(), Vec::from_iter(damaged.clone()));
        if let Object::Segment(database, part) = &finding.object
            && let Some(copies) = copies.filter(|_| !finding.holds.is_empty() && part.volume.is_none())
        {
            let copy = copies.remains(key).await?;
            let tables = |it: &Option<Bytes>| {
                it.as_ref().map(|it| segments::intact_tables(census, part, it)).unwrap_or_default()
            };
            if !tables(&copy).is_subset(&tables(&damaged)) {
                notes.push(
                    if copies.of(census, finding).await?.is_some() {
                        FROM_OLD_COPY
                    } else {
                        FROM_DAMAGED_COPY
                    }
                    .into(),
                );
                remains.extend(copy);
            }
            let mut search = self.search(census, copies, *database);
            if copies.is_of_same_history()
                && let Some(key) = search.for_segment(part, &remains).await?
            {
                return Ok(Outcome::Unknown(format!(
                    "{key}, which it may have overwritten, must be mended first"
                )));
            }
            notes.extend(search.notes);
        }
        let outcome = self.outcome(finding.holds.is_empty(), notes.clone());
        match &finding.object {
            Object::Asset => return Ok(Outcome::Unknown(super::assets::WAY_OUT.into())),
            Object::Kept(database) => {
                if self.accept_loss {
                    self.bucket.segments().delete_all(std::slice::from_ref(key)).await?;
                    census.files().past().unmark(*database, &[key.clone()].into()).await?;
                }
                return Ok(self.outcome(false, vec![super::kept::COST.into()]));
            }
            Object::Manifest(shard) => return self.mend_manifest(census, copies, *shard).await,
            Object::Segment(database, part)
                if (part.volume.is_some() || damaged.is_none())
                    && let doubts = give_up::doubts_without(census, copies, *database, part).await?
                    && (part.volume.is_some() || !doubts.is_empty()) =>
            {
                let outcome = self.outcome(doubts.is_empty(), [doubts, notes].concat());
                if !matches!(outcome, Outcome::Left(_)) {
                    give_up::unlist(census, *database, part, Remains::StandIns(copies)).await?;
                }
                return Ok(outcome);
            }
            _ if matches!(outcome, Outcome::Left(_)) => {}
            Object::Segment(database, part) => {
                give_up::unlist(census, *database, part, Remains::Damaged(remains)).await?
            }
            Object::Wal(id) => self.bucket.put(key, logs::salvage(*id, damaged.as_ref())).await?,
            Object::Slot(id) => self.bucket.put(key, slots::salvage(census, *id, damaged).await?.0).await?,
            Object::Ancestor(id) => self.bucket.put(key, ancestors::stand_in(census, *id)).await?,
            Object::Seal => {
                self.bucket.put(key, windlass_stream::slot::seal(census.catalog.cluster())).await?
            }
        }
        Ok(outcome)
    }

    /// A segment may be gone because a deletion has rewritten it, under a manifest that is an old copy. The backup's copy
    /// would then bring the deleted rows back. `None` if so: the rewrite takes its place, or else the copy's other rows do.
    async fn cost_of_copy(
        &self,
        census: &Census,
        copies: &Copies<'_>,
        finding: &Finding,
        copy: &Bytes,
    ) -> Result<Option<Outcome>, Error> {
        let Object::Segment(database, part) = &finding.object else { return Ok(Some(Outcome::FromBackup)) };
        let may_be_purged = part.volume.is_none()
            && backed_up::may_be_purged(census, *database, part)
            && finding.damage.fault == Fault::Missing
            && (census.is_behind || backed_up::has_deleted_rows(census, *database, part, copy).await?);
        if !may_be_purged || !census.is_behind {
            return Ok((!may_be_purged).then_some(Outcome::FromBackup));
        }
        let rewrites = give_up::possible_rewrites(census, copies, *database, part).await?;
        Ok(match rewrites.is_empty() {
            true => Some(Outcome::FromBackup),
            false if rewrites.iter().any(|it| it.rank == part.rank) => None,
            false => Some(self.outcome(false, vec![format!("{PUT_BACK}, so {}", rebuild::MAY_SHOW_DELETED)])),
        })
    }

    fn search<'a>(&'a self, census: &'a Census, copies: &'a Copies<'a>, database: DatabaseId) -> Search<'a> {
        Search::new(census, copies, database, self.accept_loss.then_some(self.set_aside))
    }

    fn outcome(&self, is_lossless: bool, doubts: Vec<String>) -> Outcome {
        match (is_lossless, self.accept_loss) {
            (true, _) => Outcome::Derived,
            (false, true) => Outcome::GivenUp(doubts),
            (false, false) => Outcome::Left(doubts),
        }
    }

    async fn mend_manifest(
        &self,
        census: &Census,
        copies: Option<&Copies<'_>>,
        id: ShardId,
    ) -> Result<Outcome, Error> {
        let Some(shard) = census.catalog.shard(id) else {
            return Ok(Outcome::Unknown("its shard has just changed".into()));
        };
        let found = self.bucket.get(&manifest_key(shard.database, id)).await?;
        match census.manifests(shard.database).read_trusted(id, &census.catalog).await {
            // Its owner has written it again from memory.
            Ok(Some(_)) => return Ok(Outcome::Derived),
            Ok(None) | Err(Error::Damage(_)) => {}
            Err(error) => return Err(error),
        }
        let current = match copies {
            Some(copies) => copies.current_manifest(census, shard).await?,
            None => None,
        };
        let (manifest, outcome) = match current {
            // With the lowest counter, it yields to what a running owner has in memory.
            Some(copy) => (Manifest { counter: 0, ..copy }, Outcome::FromBackup),
            None => {
                let Rebuilt { mut manifest, mut doubts, fetches, overtaken } =
                    rebuild::rebuild(census, shard, copies).await?;
                if let Some(copies) = copies {
                    let mut search = self.search(census, copies, shard.database);
                    search.for_manifest(shard, &mut manifest, &overtaken).await?;
                    doubts.extend(search.notes);
                }
                if !self.accept_loss {
                    return Ok(Outcome::Left(doubts));
                }
                for (from, to) in fetches {
                    if let Some(copy) = copies.expect("only a backup names them").remains(&from).await? {
                        self.bucket.segments().put(&to, copy).await?;
                    }
                }
                give_up::void_rollups(census, shard, &mut manifest, None).await?;
                (manifest, Outcome::GivenUp(doubts))
            }
        };
        // If a rival comes first, it is an owner that has the manifest in memory.
        give_up::put_manifest(census, shard.database, found.map(|it| it.version), manifest).await?;
        // Its counter starts anew, so it would pass for an old copy.
        census.manifests(shard.database).forget_landmark(id, &census.catalog).await?;
        Ok(outcome)
    }
}

/// An intact copy in the segment store, of a segment that is damaged in the main bucket.
async fn in_other_tier(census: &Census, finding: &Finding) -> Result<Option<Bytes>, Error> {
    let key = &finding.damage.key;
    let (Object::Segment(_, part), Some(store)) = (&finding.object, census.bucket.segments().store()) else {
        return Ok(None);
    };
    if census.bucket.list(folder_of(key), None).await?.iter().all(|it| it.key != *key) {
        return Ok(None);
    }
    let Some(copy) = store.get(key).await? else { return Ok(None) };
    Ok(segments::fault_of(census, part, copy.body.clone()).await.is_none().then_some(copy.body))
}
