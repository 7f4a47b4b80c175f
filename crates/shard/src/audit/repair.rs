//! Mending what a check has found: from a backup, by deriving it, or as a last resort by giving it up.

use std::collections::BTreeSet;

use bytes::Bytes;
use windlass_base::{Env, Seal};
use windlass_blob::Bucket;
use windlass_log::stored::{DIRECTORY, ROOT_KEY};
use windlass_log::{Halt, LogError};

use super::census::Census;
use super::rebuild::{Rebuilt, rebuild};
use super::{Depth, Finding, Object, Report, Unfinished, logs, segments, slots, verify_with};
use crate::Error;
use crate::layout::manifest_key;

/// A manifest that is back may show that a segment is lost too, so the bucket is checked again, this often at most.
const MAX_ROUNDS: usize = 3;

pub struct Repair<'a> {
    pub env: &'a Env,
    pub bucket: &'a Bucket,
    /// A backup of the same cluster.
    pub backup: Option<&'a Bucket>,
    pub depth: Depth,
    /// Whether to give up on rows that have no copy, and to store a manifest in spite of doubts.
    pub accept_loss: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    FromBackup,
    /// It was made anew from other objects, and nothing is lost.
    Derived,
    /// The finding's rows are gone, unless it is of a manifest. That was made anew, and these say what may differ.
    GivenUp(Vec<String>),
    /// The same would have to be accepted.
    Left(Vec<String>),
}

impl Repair<'_> {
    /// Calls `tell` with each object that it has dealt with, and a finding unless it is the catalog's. Returns what is
    /// still wrong.
    pub async fn run(
        &self,
        mut tell: impl FnMut(&str, Option<&Finding>, &Outcome),
    ) -> Result<Report, Unfinished> {
        for key in self.mend_catalog().await? {
            tell(&key, None, &Outcome::FromBackup);
        }
        let (mut census, mut left) = (Census::take(self.env, self.bucket).await?, BTreeSet::new());
        let mut report = verify_with(&mut census, self.depth).await?;
        for _ in 0..MAX_ROUNDS {
            let (mut mended, mut has_new_manifest) = (BTreeSet::new(), false);
            for finding in
                report.findings.iter().filter(|it| !left.contains(&it.damage.key)).collect::<Vec<_>>()
            {
                let outcome = self.mend(&mut census, finding).await?;
                tell(&finding.damage.key, Some(finding), &outcome);
                let is_left = matches!(outcome, Outcome::Left(_));
                if is_left { &mut left } else { &mut mended }.insert(finding.damage.key.clone());
                has_new_manifest |= !is_left && matches!(finding.object, Object::Manifest(_));
            }
            report.findings.retain(|finding| !mended.contains(&finding.damage.key));
            if !has_new_manifest {
                break;
            }
            census.refresh().await?;
            report = verify_with(&mut census, self.depth).await?;
        }
        Ok(report)
    }

    async fn mend(&self, census: &mut Census, finding: &Finding) -> Result<Outcome, Error> {
        let key = &finding.damage.key;
        let sound_copy = match (self.copy_of(key).await?, &finding.object) {
            (Some(copy), Object::Segment(_, part)) => {
                segments::fault_of(census, part, copy.clone()).await.is_none().then_some(copy)
            }
            (Some(copy), Object::Wal(id)) => logs::is_sound(*id, &copy).then_some(copy),
            (Some(copy), Object::Slot(id)) => slots::read(census, *id, &copy).is_ok().then_some(copy),
            _ => None,
        };
        if let Some(copy) = sound_copy {
            match finding.object {
                Object::Segment(..) => self.bucket.segments().put(key, copy).await?,
                _ => self.bucket.put(key, copy).await?,
            }
            return Ok(Outcome::FromBackup);
        }
        let found = match finding.object {
            Object::Segment(..) => None,
            _ => self.bucket.get(key).await?,
        };
        let outcome = |is_lossless, doubts| match (is_lossless, self.accept_loss) {
            (true, _) => Outcome::Derived,
            (false, true) => Outcome::GivenUp(doubts),
            (false, false) => Outcome::Left(doubts),
        };
        if let Object::Manifest(id) = finding.object {
            let Some(shard) = census.catalog.shard(id) else {
                return Ok(Outcome::Left(vec!["its shard has just changed".into()]));
            };
            let own_key = manifest_key(shard.database, id);
            let Rebuilt { manifest, doubts } = rebuild(census, shard, self.copy_of(&own_key).await?).await?;
            let outcome = outcome(doubts.is_empty(), doubts);
            let base = found.filter(|_| *key == own_key).map(|object| object.version);
            if !matches!(outcome, Outcome::Left(_)) {
                // If a rival comes first, it is an owner that has the manifest in memory.
                census.manifests(shard.database).write(base.as_ref(), manifest).await?;
            }
            return Ok(outcome);
        }
        let (outcome, damaged) =
            (outcome(finding.holds.is_empty(), Vec::new()), found.map(|object| object.body));
        match &finding.object {
            _ if matches!(outcome, Outcome::Left(_)) => {}
            Object::Segment(database, part) => segments::give_up(census, *database, part).await?,
            Object::Wal(id) => self.bucket.put(key, logs::salvage(*id, damaged.as_ref())).await?,
            Object::Slot(id) => self.bucket.put(key, slots::salvage(census, *id, damaged).await?.0).await?,
            Object::Seal => {
                self.bucket.put(key, windlass_stream::slot::seal(census.catalog.cluster())).await?
            }
            Object::Manifest(_) => {}
        }
        Ok(outcome)
    }

    async fn copy_of(&self, key: &str) -> Result<Option<Bytes>, Error> {
        let Some(backup) = self.backup else { return Ok(None) };
        Ok(backup.get(key).await?.map(|object| object.body))
    }

    /// Puts back the catalog's entries and packs, which never change, for as long as its check fails for want of one.
    async fn mend_catalog(&self) -> Result<Vec<String>, Error> {
        let mut mended = Vec::new();
        let Some(backup) = self.backup else { return Ok(mended) };
        let copies: Vec<_> = backup.list(DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
        while let Err(LogError::Halted(Halt::Damaged(why) | Halt::WrongBucket(why))) =
            windlass_log::audit(self.bucket).await
        {
            let present: BTreeSet<_> =
                self.bucket.list(DIRECTORY, None).await?.into_iter().map(|it| it.key).collect();
            if !self.is_same_cluster(&present, &copies).await? {
                break;
            }
            // An entry past the end of the log would be of another history, as after a restore of an older backup.
            let is_hole =
                |key: &&String| !present.contains(*key) && present.last().is_some_and(|last| *key < last);
            let wanted = copies
                .iter()
                .filter(|key| *key != ROOT_KEY && (why.contains(&format!("{key}:")) || is_hole(key)));
            let before = mended.len();
            for key in wanted.filter(|key| !mended.contains(*key)).collect::<Vec<_>>() {
                if let Some(copy) = self.copy_of(key).await? {
                    self.bucket.put(key, copy).await?;
                    mended.push(key.clone());
                }
            }
            if mended.len() == before {
                break;
            }
        }
        Ok(mended)
    }

    /// Goes by the headers of the catalog's objects that both have.
    async fn is_same_cluster(&self, present: &BTreeSet<String>, copies: &[String]) -> Result<bool, Error> {
        let cluster_of = |object: &[u8]| Some(Seal::inspect(*object.first_chunk()?, object).ok()?.0.cluster);
        for key in copies.iter().rev().filter(|key| present.contains(*key)) {
            let own = self.bucket.get(key).await?.and_then(|object| cluster_of(&object.body));
            if let Some((own, other)) = own.zip(self.copy_of(key).await?.and_then(|copy| cluster_of(&copy))) {
                return Ok(own == other);
            }
        }
        Ok(false)
    }
}
