//! Agreeing on the segment store.
//!
//! | Object | Holds, after a seal |
//! |---|---|
//! | [`PAIRING`], in the main bucket | A random ID, the members' offers, and the segment store once it is chosen |
//! | [`GUARD`], in the main bucket | Nothing. Older releases cannot back this key up, and so fail |
//! | [`MARK`], in the segment store | The pairing's ID, and a random one of its own |
//! | [`MARK`], in the main bucket | The same two of the chosen store, by which a repair knows it if the pairing is lost |
//!
//! A member that was given a segment store marks it, and offers the mark's ID. When a catalog that was read after
//! the pairing has no member but those that offered one ID, a compare-and-set makes the choice, for good. A node
//! that joins meanwhile changes the pairing before it serves, so either that compare-and-set fails or the node
//! learns of it. A backup holds none of these, so a restored copy never shares the original's segment store.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use tokio::time::timeout;
use windlass_base::{ClusterId, DecodeError, Env, Incarnation, Level, Reader, Seal, Writer, obeys};

use super::{SegmentStore, Standing};
use crate::{Bucket, Created, Object, StoreError, Swapped, Version};

pub const PAIRING: &str = "cluster/segment-store";
pub const GUARD: &str = "cluster/the segments are in a second bucket\nback up with 0.5.0 or later";
pub const MARK: &str = "segment-store";

const PAIRING_MAGIC: [u8; 4] = *b"WLSP";
const MARK_MAGIC: [u8; 4] = *b"WLSM";
const COPY_OF_MARK_MAGIC: [u8; 4] = *b"WLSC";

/// A bucket that has either folder is, or was, some cluster's.
const USED_FOLDERS: [&str; 2] = ["catalog/", SEGMENTS];
pub const SEGMENTS: &str = "shard/";
/// A key among the segments' that nothing is stored under.
const NO_SEGMENT: &str = "shard/trial";

/// How long a starting node waits for the segment store to show its mark. It starts without that, too.
const STARTING_PATIENCE: Duration = Duration::from_millis(500);

const MEND: &str = "`windlass repair` with --segment-store mends that";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PairingError {
    /// This process must not go on with the buckets that it was given.
    #[error("{0}")]
    Mismatch(String),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Later releases may append to both bodies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pairing {
    id: u64,
    /// Random, so that no two changes put the same bytes.
    change: u64,
    offers: Vec<(Incarnation, u64)>,
    /// The ID of its mark, and where the node that chose it found it.
    chosen: Option<(u64, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pairing: u64,
    id: u64,
}

impl Pairing {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_u64(self.id);
        out.put_u64(self.change);
        out.put_list(&self.offers, |out, (member, mark)| {
            out.put_varint(member.0);
            out.put_u64(*mark);
        });
        out.put_option(self.chosen.as_ref(), |out, (mark, place)| {
            out.put_u64(*mark);
            out.put_str(place);
        });
    }

    pub fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        let mut input = Reader::new(body);
        Ok(Self {
            id: input.u64()?,
            change: input.u64()?,
            offers: input.list(|input| Ok((Incarnation(input.varint()?), input.u64()?)))?,
            chosen: input.option(|input| Ok((input.u64()?, input.str()?.to_owned())))?,
        })
    }
}

impl Mark {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_u64(self.pairing);
        out.put_u64(self.id);
    }

    pub fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        let mut input = Reader::new(body);
        Ok(Self { pairing: input.u64()?, id: input.u64()? })
    }
}

/// Whether `key`, in the main bucket, is one of these objects.
pub fn is_own(key: &str) -> bool {
    [PAIRING, GUARD].contains(&key)
}

fn mismatch<T>(why: String) -> Result<T, PairingError> {
    Err(PairingError::Mismatch(why))
}

fn decode(object: Object) -> Option<(Pairing, Version)> {
    Some((Pairing::decode(Seal::inspect(PAIRING_MAGIC, &object.body).ok()?.1).ok()?, object.version))
}

async fn read(bucket: &Bucket) -> Result<Option<(Pairing, Version)>, PairingError> {
    let (guard, mut found) = try_join(bucket.get(GUARD), bucket.get(PAIRING)).await?;
    if guard.is_some() && found.is_none() {
        // Both may have been put between the two answers.
        found = bucket.get(PAIRING).await?;
    }
    match found {
        None if guard.is_none() => Ok(None),
        Some(object) if let Some(read) = decode(object.clone()) => Ok(Some(read)),
        _ => lacks_the_pairing(),
    }
}

fn lacks_the_pairing<T>() -> Result<T, PairingError> {
    mismatch(format!("{PAIRING}, which names the segment store, is missing or damaged; {MEND}"))
}

async fn read_mark(bucket: &Bucket, magic: [u8; 4]) -> Result<Option<(ClusterId, Mark)>, StoreError> {
    Ok(bucket.get(MARK).await?.and_then(|object| {
        let (seal, body) = Seal::inspect(magic, &object.body).ok()?;
        Some((seal.cluster, Mark::decode(body).ok()?))
    }))
}

impl SegmentStore {
    async fn mark(&self) -> Result<Option<(ClusterId, Mark)>, StoreError> {
        read_mark(&self.bucket, MARK_MAGIC).await.map_err(|error| self.blame(error))
    }

    /// Fails if a repair has chosen another bucket. A pairing that is lost does not stop a running node.
    pub(super) async fn confirm(&self, main: &Bucket) -> Result<(), StoreError> {
        let Some((pairing, _)) = main.get(PAIRING).await?.and_then(decode) else { return Ok(()) };
        if pairing.chosen.as_ref().is_none_or(|(id, _)| Some(*id) == *self.proven.lock()) {
            return Ok(());
        }
        self.check(Some(&pairing)).await.map(drop).map_err(|error| StoreError::Unavailable(error.to_string()))
    }

    async fn has_any(&self, folder: &str) -> Result<bool, StoreError> {
        self.bucket.has_any(folder).await.map_err(|error| self.blame(error))
    }

    /// Fails unless it bears the mark of `pairing`, or may be given it.
    async fn check(&self, pairing: Option<&Pairing>) -> Result<Option<Mark>, PairingError> {
        let (place, mut is_used) = (&self.place, false);
        let chosen = pairing.and_then(|pairing| pairing.chosen.as_ref());
        for folder in USED_FOLDERS.iter().filter(|_| chosen.is_none()) {
            is_used |= self.has_any(folder).await?;
        }
        // After the listing, since the mark comes before any segment.
        match (self.mark().await?.map(|(_, mark)| mark), chosen) {
            (Some(mark), Some((id, _))) if mark.id == *id => {
                *self.proven.lock() = Some(mark.id);
                self.reach(Standing::InUse);
                Ok(Some(mark))
            }
            (Some(_), Some((_, right))) => {
                mismatch(format!("this cluster keeps its segments in {right}, and {place} is another bucket"))
            }
            (None, Some((_, right))) => mismatch(format!(
                "this cluster keeps its segments in {right}, and {place} lacks the object `{MARK}` that marks \
                 that bucket; check --segment-store, and if only the mark is lost, {MEND}"
            )),
            (Some(mark), None) if pairing.is_some_and(|pairing| pairing.id == mark.pairing) => Ok(Some(mark)),
            (None, None) if !is_used => Ok(None),
            _ => mismatch(format!(
                "{place} cannot be this cluster's segment store: it holds another cluster's objects, or is the \
                 main bucket; give --segment-store an empty bucket"
            )),
        }
    }
}

fn lacks_the_setting<T>(place: &str) -> Result<T, PairingError> {
    mismatch(format!(
        "this cluster keeps its segments in {place}; give --segment-store, with its bucket and keys"
    ))
}

/// For a command that is no member: lets `bucket` reach the cluster's segments, or says why it cannot.
pub async fn attach(bucket: &Bucket) -> Result<(), PairingError> {
    let Some((pairing, _)) = read(bucket).await? else {
        // The guard may have been lost together with the pairing.
        let is_paired = match bucket.segments().store {
            _ if read_mark(bucket, COPY_OF_MARK_MAGIC).await?.is_some() => true,
            Some(store) => store.mark().await?.is_some() && store.has_any(SEGMENTS).await?,
            None => false,
        };
        return match is_paired {
            // It may have been made since it was looked for.
            true if read(bucket).await?.is_some() => Box::pin(attach(bucket)).await,
            true => lacks_the_pairing(),
            false => Ok(()),
        };
    };
    match (bucket.segments().store, &pairing.chosen) {
        (_, None) => Ok(()),
        (None, Some((_, place))) => lacks_the_setting(place),
        (Some(store), Some(_)) => store.check(Some(&pairing)).await.map(drop),
    }
}

/// One cluster's pairing, as a node or a command changes it.
#[derive(Clone)]
pub struct Pairer {
    pub env: Env,
    pub bucket: Bucket,
    pub cluster: ClusterId,
    /// The level that a reader of these objects needs.
    pub level: Level,
}

impl Pairer {
    fn seal(&self, magic: [u8; 4], body: impl FnOnce(&mut Vec<u8>)) -> Bytes {
        Seal { magic, level: self.level, cluster: self.cluster }.wrap(body).into()
    }

    /// Returns false if a rival came first.
    async fn write(&self, pairing: Pairing, base: Option<&Version>) -> Result<bool, StoreError> {
        let body =
            self.seal(PAIRING_MAGIC, |out| Pairing { change: self.env.random(), ..pairing }.encode(out));
        Ok(match base {
            Some(base) => matches!(self.bucket.swap(PAIRING, base, body).await?, Swapped::Won(_)),
            None => matches!(self.bucket.create(PAIRING, body).await?, Created::Won(_)),
        })
    }

    /// Whether a node may serve. It asks before it joins, to be refused cleanly, and again as a member.
    pub async fn admit(&self, is_member: bool) -> Result<(), PairingError> {
        let pairing = loop {
            match read(&self.bucket).await? {
                Some((pairing, version))
                    if is_member
                        && pairing.chosen.is_none()
                        && obeys("A node that joins changes the pairing") =>
                {
                    if self.write(pairing.clone(), Some(&version)).await? {
                        break Some(pairing);
                    }
                }
                found => break found.map(|(pairing, _)| pairing),
            }
        };
        let chosen = pairing.as_ref().and_then(|pairing| pairing.chosen.as_ref());
        let Some(store) = self.bucket.segments().store else {
            return chosen.map_or(Ok(()), |(_, place)| lacks_the_setting(place));
        };
        if chosen.is_some() {
            store.reach(Standing::Unproven);
        }
        // Release 0.5.0 left no such copy.
        if let Some((pairing, &(id, _))) = pairing.as_ref().zip(chosen).filter(|_| is_member)
            && self.bucket.get(MARK).await?.is_none()
        {
            let mark = Mark { pairing: pairing.id, id };
            _ = self.bucket.create(MARK, self.seal(COPY_OF_MARK_MAGIC, |out| mark.encode(out))).await;
        }
        if is_member || *store.standing.lock() > Standing::Unproven {
            return Ok(());
        }
        match timeout(STARTING_PATIENCE, store.check(pairing.as_ref())).await {
            // Another node may have begun the pairing meanwhile. As a member, this one will look again.
            Ok(Err(PairingError::Mismatch(_)))
                if pairing.is_none() && read(&self.bucket).await?.is_some() =>
            {
                Ok(())
            }
            Ok(Err(PairingError::Store(StoreError::Unavailable(_)))) | Ok(Ok(_)) | Err(_) => Ok(()),
            // Writes need only the main bucket, and a refusal for the store's wrong clock passes. One for a wrong key does not.
            Ok(Err(PairingError::Store(StoreError::Refused(error))))
                if chosen.is_some() && error.contains("RequestTimeTooSkewed") =>
            {
                tracing::error!(%error, "starting without the segment store");
                Ok(())
            }
            Ok(Err(error)) => Err(error),
        }
    }

    /// Takes a member's next steps towards using its segment store. Returns the members that have yet to offer that
    /// bucket, which are none once it is in use. `members` must read the catalog's tail.
    pub async fn agree<F: Future<Output = Result<Vec<Incarnation>, StoreError>>>(
        &self,
        me: Incarnation,
        members: impl Fn() -> F,
    ) -> Result<Vec<Incarnation>, PairingError> {
        let Some(store) = self.bucket.segments().store else { return Ok(Vec::new()) };
        while *store.standing.lock() < Standing::InUse {
            let Some((mut pairing, version)) = read(&self.bucket).await? else {
                self.write(Pairing { id: self.env.random(), ..Pairing::default() }, None).await?;
                continue;
            };
            if pairing.chosen.is_some() {
                store.reach(Standing::Unproven);
                store.check(Some(&pairing)).await?;
                break;
            }
            if !pairing.offers.iter().any(|(member, _)| *member == me) {
                // The choice is for good, and a store in which this member cannot delete would never free anything.
                store.bucket.delete(NO_SEGMENT).await.map_err(|error| store.blame(error))?;
                let mark = self.put_mark(store, &pairing).await?;
                store.reach(Standing::Offered);
                let members = members().await?;
                pairing.offers.retain(|(member, _)| members.contains(member));
                pairing.offers.push((me, mark.id));
                self.write(pairing, Some(&version)).await?;
                continue;
            }
            let mark = pairing.offers.iter().find(|(member, _)| *member == me).expect("it has offered").1;
            let mut missing = members().await?;
            missing.retain(|member| !pairing.offers.contains(&(*member, mark)));
            if !missing.is_empty() && obeys("A segment store is chosen only once every member offers it") {
                return Ok(missing);
            }
            self.choose(store, Mark { pairing: pairing.id, id: mark }, Some(&version)).await?;
        }
        Ok(Vec::new())
    }

    async fn put_mark(&self, store: &SegmentStore, pairing: &Pairing) -> Result<Mark, PairingError> {
        if let Some(mark) = store.check(Some(pairing)).await? {
            return Ok(mark);
        }
        let mark = Mark { pairing: pairing.id, id: self.env.random() };
        let created = store.bucket.create(MARK, self.seal(MARK_MAGIC, |out| mark.encode(out))).await;
        created.map_err(|error| store.blame(error))?;
        let found = store.check(Some(pairing)).await?;
        found.map_or_else(|| mismatch(format!("the object `{MARK}` in {} is not a mark", store.place)), Ok)
    }

    async fn choose(
        &self,
        store: &SegmentStore,
        mark: Mark,
        base: Option<&Version>,
    ) -> Result<(), StoreError> {
        self.bucket.put(GUARD, Bytes::new()).await?;
        let chosen = Some((mark.id, store.place.clone()));
        if self.write(Pairing { id: mark.pairing, chosen, ..Pairing::default() }, base).await? {
            self.bucket.put(MARK, self.seal(COPY_OF_MARK_MAGIC, |out| mark.encode(out))).await?;
        }
        Ok(())
    }

    /// Pairs a main bucket on which no node can start with its segment store, which must be empty or already its own.
    pub async fn pair_at_once(&self) -> Result<(), PairingError> {
        self.agree(Incarnation(0), || async { Ok(Vec::new()) }).await.map(drop)
    }

    /// Writes again whichever of the pairing and the mark is lost, from the other, and returns its key. A bucket with no
    /// segments is marked only if `accept_loss`, since it is more likely the wrong one.
    pub async fn mend(&self, accept_loss: bool) -> Result<Option<&'static str>, PairingError> {
        let Some(store) = self.bucket.segments().store else { return Ok(None) };
        let base = self.bucket.get(PAIRING).await?.map(|object| object.version);
        match (read(&self.bucket).await, store.mark().await?) {
            (Err(PairingError::Store(error)), _) => Err(error.into()),
            (found @ (Err(_) | Ok(None)), Some((cluster, mark))) if cluster == self.cluster => {
                // A restored copy has the ID of the cluster that it is a copy of.
                let is_ours = match read_mark(&self.bucket, COPY_OF_MARK_MAGIC).await? {
                    Some((_, own)) => own.pairing == mark.pairing,
                    None if !accept_loss => {
                        return mismatch(format!(
                            "nothing shows that {} is this bucket's segment store, and not that of a restored copy or of \
                             its original; make sure of it, and give --accept-loss",
                            store.place
                        ));
                    }
                    None => found.is_err() || !self.has_segments().await?,
                };
                if !is_ours {
                    return mismatch(format!(
                        "{} may be the segment store of a cluster that this one is a copy of, or the other way round; \
                         check --segment-store",
                        store.place
                    ));
                }
                self.choose(store, mark, base.as_ref()).await?;
                Ok(Some(PAIRING))
            }
            (Ok(Some((Pairing { id: pairing, chosen: Some(_), .. }, _))), None) => {
                if store.has_any(USED_FOLDERS[0]).await? || !(accept_loss || store.has_any(SEGMENTS).await?) {
                    return mismatch(format!(
                        "{} is not marked as this cluster's segment store, and holds no segments or is a main \
                         bucket; to use an empty bucket in place of one that is lost, give --accept-loss",
                        store.place
                    ));
                }
                // With a new ID, the bucket that had the mark no longer passes for the segment store.
                let mark = Mark { pairing, id: self.env.random() };
                self.choose(store, mark, base.as_ref()).await?;
                store.bucket.put(MARK, self.seal(MARK_MAGIC, |out| mark.encode(out))).await?;
                Ok(Some(MARK))
            }
            // Back to a bucket that was replaced by mistake.
            (Ok(Some((pairing, _))), Some((_, mark))) if accept_loss && mark.pairing == pairing.id => {
                self.choose(store, mark, base.as_ref()).await?;
                Ok(Some(PAIRING))
            }
            _ => Ok(None),
        }
    }

    async fn has_segments(&self) -> Result<bool, StoreError> {
        Ok(self.bucket.list(SEGMENTS, None).await?.iter().any(|it| !it.key.ends_with("/manifest")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_bodies_are_pinned_and_may_grow() {
        let pairing =
            Pairing { id: 1, change: 2, offers: vec![(Incarnation(3), 4)], chosen: Some((5, "s3".into())) };
        let (mark, mut bodies) = (Mark { pairing: 1, id: 5 }, [Vec::new(), Vec::new()]);
        pairing.encode(&mut bodies[0]);
        mark.encode(&mut bodies[1]);
        let word = |number: u64| number.to_le_bytes().to_vec();
        assert_eq!(
            bodies[0],
            [word(1), word(2), vec![1, 3], word(4), vec![1], word(5), b"\x02s3".into()].concat()
        );
        assert_eq!(bodies[1], [word(1), word(5)].concat());
        bodies.iter_mut().for_each(|body| body.push(9));
        assert_eq!((Pairing::decode(&bodies[0]), Mark::decode(&bodies[1])), (Ok(pairing), Ok(mark)));
    }
}
