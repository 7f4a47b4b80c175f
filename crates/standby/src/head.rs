//! The object that says which site a bucket is, and whether it is the primary. A cluster that never had a standby has none.
//!
//! A bucket that lost it would pass for a primary's. So each change that matters is also made in a *spare*, from which it is put back.

mod outdated;

use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use regex::Regex;
use windlass_base::{ClusterId, Env, Seal, Sequence};
use windlass_blob::{Bucket, Created, Swapped, Version};
use windlass_catalog::records::{STANDBY, WITHDRAWALS};
use windlass_catalog::wire::{DecodeError, Reader, Wire};
use windlass_catalog::{
    Catalog, Deed, Promotion, Reach, SiteId, SiteNode, Withdrawal, wire_enum, wire_struct,
};
use windlass_log::stored::{entry_key, read_entries};

use crate::cut::{Cut, REQUESTS_AT_ONCE};
use crate::{Result, refused, unavailable};

/// Everything under this belongs to one site, and to no backup.
pub const DIRECTORY: &str = "site/";
pub(crate) const KEY: &str = "site/head";
pub(crate) const SPARE_KEY: &str = "site/spare";
/// What the counter gains whenever a node may have been lost. Its upper half so counts those times.
const LOSS: u64 = 1 << 32;
const SPARE_PATIENCE: Duration = Duration::from_secs(1);
const MAGIC: [u8; 4] = *b"WSIT";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub(crate) cluster: ClusterId,
    pub(crate) site: SiteId,
    /// Rises with each change.
    pub(crate) counter: u64,
    /// `None` at a primary.
    pub(crate) standby: Option<Standing>,
}

/// All that a standby's nodes agree on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Standing {
    pub source: Source,
    pub seats: Vec<Seat>,
    /// The run that follows the primary.
    pub leader: Option<u64>,
    pub stage: Stage,
    /// What queries read. The bucket has all that it names.
    pub shown: Option<Held>,
    /// The cut after that, with the keys under which its entries wait. They go to their own keys only once it is named here,
    /// so none that lands late can be beyond a promotion.
    pub next: Option<(Held, Vec<String>)>,
    /// Of every cut whose objects a node may have begun to copy.
    pub reach: Reach,
    pub order: Option<Order>,
    /// Why it is not following, for people.
    pub problem: Option<String>,
    pub annex: Annex,
}

/// It is empty below the level of [`WITHDRAWALS`], and then takes no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Annex {
    pub ahead: Ahead,
    /// Who has given the order.
    pub author: Option<Deed>,
}

/// What the primary has withdrawn after the shown cut.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ahead {
    /// That of the primary. Another gives the newer IDs to other things.
    pub term: u32,
    pub withdrawals: Vec<Withdrawal>,
}

/// Where the primary's nodes were last known to be.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Source {
    pub urls: Vec<String>,
    pub addresses: Vec<String>,
}

/// One run of one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Seat {
    pub node: SiteNode,
    pub run: u64,
    pub is_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It is deleting a history that the primary does not share.
    Clearing,
    #[default]
    Following,
    /// It becomes the primary by this entry.
    TakingOver(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Held {
    /// Counts this site's cuts.
    pub number: u64,
    pub cut: Cut,
    /// When the cut was asked for, by the leader's wall clock.
    pub asked_at: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    Promote,
    Switch { nonce: u64 },
}

wire_struct!(Standing { source, seats, leader, stage, shown, next, reach, order, problem, annex });
wire_struct!(Ahead { term, withdrawals });
wire_struct!(Source { urls, addresses });
wire_struct!(Seat { node, run, is_up });
wire_struct!(Held { number, cut, asked_at });
wire_enum!(Stage { 1 => Clearing, 2 => Following, 3 => TakingOver(entry) });
wire_enum!(Order { 1 => Promote, 2 => Switch { nonce } });

/// It must come last.
impl<'a> Wire<'a> for Annex {
    fn put(&self, out: &mut Vec<u8>) {
        if *self != Self::default() {
            self.ahead.put(out);
            self.author.put(out);
        }
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        if reader.rest().is_empty() {
            return Ok(Self::default());
        }
        Wire::take(reader).map(|(ahead, author)| Self { ahead, author })
    }
}

impl Ahead {
    /// Those that hold for the history of `catalog`.
    pub fn after(&self, catalog: &Catalog) -> &[Withdrawal] {
        if self.term == catalog.site_term() { &self.withdrawals } else { &[] }
    }
}

/// Any token may read a site's URLs and its problem.
pub(crate) fn without_passwords(text: &str) -> String {
    static USER: LazyLock<Regex> = LazyLock::new(|| Regex::new("://[^/]*@").expect("it is valid"));
    USER.replace_all(text, "://").into()
}

impl Source {
    pub fn found(urls: &[String], address: String) -> Self {
        Self { urls: urls.iter().map(|it| without_passwords(it)).collect(), addresses: vec![address] }
    }

    pub fn of(nodes: &[SiteNode]) -> Self {
        let (urls, addresses) =
            nodes.iter().map(|it| (it.info.url.clone(), it.info.peer_address.clone())).unzip();
        Self { urls, addresses }
    }
}

impl Head {
    /// Whether a bucket is a standby's. No command but a node can read one.
    pub async fn is_standby(bucket: &Bucket) -> Result<bool> {
        let head = match Self::read_at(bucket, KEY).await? {
            Some((head, _)) => Some(head),
            None => Self::from_spare(bucket).await?,
        };
        Ok(head.is_some_and(|it| it.standby.is_some()))
    }

    /// How often a node has left its seat other than in the planned way.
    pub(crate) fn losses(&self) -> u64 {
        self.counter / LOSS
    }

    /// Counts one, if any of the seats that were up is so no longer, other than that of `leaver`.
    pub(crate) fn count_loss(&mut self, before: &[Seat], leaver: Option<u64>) {
        let is_up = |run| self.standby.iter().flat_map(|it| &it.seats).any(|it| it.run == run && it.is_up);
        if before.iter().any(|it| it.is_up && Some(it.run) != leaver && !is_up(it.run)) {
            self.counter += LOSS;
        }
    }

    pub fn decode(object: &[u8]) -> Result<Self> {
        let decode = || {
            let (seal, body) = Seal::inspect(MAGIC, object).map_err(unavailable)?;
            let ((site, counter), (_nonce, standby)): (_, (u64, _)) = Wire::decode(body)?;
            Ok(Self { cluster: seal.cluster, site, counter, standby })
        };
        decode().map_err(|why: crate::Error| refused(format!("{KEY} cannot be read: {why}")))
    }

    /// `nonce` makes the bytes differ from any rival's.
    pub(crate) fn encode(&self, nonce: u64) -> Bytes {
        let has_annex = self.standby.as_ref().is_some_and(|it| it.annex != Annex::default());
        let seal = Seal {
            magic: MAGIC,
            level: if has_annex { WITHDRAWALS } else { STANDBY }.level(),
            cluster: self.cluster,
        };
        let object = seal.wrap(|out| {
            ((self.site, self.counter), nonce).put(out);
            self.standby.put(out);
        });
        object.into()
    }

    async fn read_at(bucket: &Bucket, key: &str) -> Result<Option<(Self, Version)>> {
        bucket.get(key).await?.map(|it| Ok((Self::decode(&it.body)?, it.version))).transpose()
    }

    /// Puts it back first, if the store has lost it.
    pub(crate) async fn read(bucket: &Bucket) -> Result<Option<(Self, Version)>> {
        if let found @ Some(_) = Self::read_at(bucket, KEY).await? {
            return Ok(found);
        }
        let Some(mut head) = Self::from_spare(bucket).await? else { return Ok(None) };
        tracing::error!("the store has lost {KEY}, which is put back from {SPARE_KEY}");
        // Beyond what any running node has seen, though the spare may have missed the last changes.
        head.counter += 16 * LOSS;
        if let Created::Won(_) = bucket.create(KEY, head.encode(0)).await? {
            head.keep_spare(bucket).await;
        }
        Self::read_at(bucket, KEY).await
    }

    /// A spare may be from before a takeover, which the log then shows.
    async fn from_spare(bucket: &Bucket) -> Result<Option<Self>> {
        let Some(spare) = bucket.get(SPARE_KEY).await? else { return Ok(None) };
        let mut head = Self::decode(&spare.body)?;
        let shown = head.standby.as_ref().and_then(|it| it.shown.as_ref()).map(|it| it.cut.rows.sequence);
        let mut as_of = spare.modified;
        if let Some(shown) = shown
            && let Some(promotion) = promotion_after(bucket, shown, head.site).await?
        {
            head.standby = None;
            as_of = bucket.get(&entry_key(promotion.after.next())).await?.map_or(as_of, |it| it.modified);
        }
        let is_outdated = match (&head.standby, shown) {
            (None, _) => outdated::has_been_standby_since(bucket, as_of).await?,
            (Some(_), Some(shown)) => outdated::has_followed_since(bucket, shown, as_of).await?,
            (Some(_), None) => false,
        };
        // Another node may have put the head back meanwhile, and gone on.
        match Self::read_at(bucket, KEY).await? {
            Some((head, _)) => Ok(Some(head)),
            None if is_outdated => Err(refused(format!(
                "the store has lost {KEY}, and release 0.8.0 has run here since {SPARE_KEY} was put: start this \
                 standby on an empty bucket. If this site is the primary, delete {SPARE_KEY}"
            ))),
            None => Ok(Some(head)),
        }
    }

    /// Without what only concerns running nodes.
    fn spare(&self) -> Self {
        let lasting =
            |it| Standing { seats: Vec::new(), leader: None, next: None, order: None, problem: None, ..it };
        Self { standby: self.standby.clone().map(lasting), ..*self }
    }

    /// Brings the spare up to this head. A failure stops nothing, and the next change or start tries again.
    pub(crate) async fn keep_spare(&self, bucket: &Bucket) {
        let keep = async {
            loop {
                let body = self.spare().encode(0);
                let is_later = |it: Self| it.site == self.site && it.counter >= self.counter;
                let is_kept = match bucket.get(SPARE_KEY).await? {
                    Some(old) if Self::decode(&old.body).is_ok_and(is_later) => true,
                    Some(old) => matches!(bucket.swap(SPARE_KEY, &old.version, body).await?, Swapped::Won(_)),
                    None => matches!(bucket.create(SPARE_KEY, body).await?, Created::Won(_)),
                };
                if is_kept {
                    return Result::<()>::Ok(());
                }
            }
        };
        let kept = tokio::time::timeout(SPARE_PATIENCE, keep).await;
        if kept != Ok(Ok(())) {
            tracing::warn!(?kept, "cannot store {SPARE_KEY}");
        }
    }

    /// Gives the bucket a head unless it has one, and returns the one that it has.
    pub(crate) async fn found(
        env: &Env,
        bucket: &Bucket,
        cluster: ClusterId,
        standby: Option<Standing>,
    ) -> Result<Self> {
        if let Some((head, _)) = Self::read(bucket).await? {
            return Ok(head);
        }
        let head = Self { cluster, site: SiteId(env.random()), counter: 1, standby };
        match bucket.create(KEY, head.encode(env.random())).await? {
            Created::Won(_) => {
                head.keep_spare(bucket).await;
                Ok(head)
            }
            Created::Lost(other) => Self::decode(&other.body),
        }
    }

    /// Stores what `change` makes of the newest head. That may be called again after it has taken effect.
    pub(crate) async fn update(
        env: &Env,
        bucket: &Bucket,
        change: impl Fn(&mut Self) -> Result<()>,
    ) -> Result<Self> {
        loop {
            let (mut head, version) =
                Self::read(bucket).await?.ok_or_else(|| refused(format!("{KEY} is missing")))?;
            let lasting = |it: &Self| (it.spare().standby, it.losses());
            let before = lasting(&head);
            change(&mut head)?;
            head.counter += 1;
            if let Swapped::Won(_) = bucket.swap(KEY, &version, head.encode(env.random())).await? {
                if lasting(&head) != before {
                    head.keep_spare(bucket).await;
                }
                return Ok(head);
            }
        }
    }
}

/// That by which `site` has taken over since the entry `shown`, if it has.
pub(crate) async fn promotion_after(
    bucket: &Bucket,
    shown: Sequence,
    site: SiteId,
) -> Result<Option<Promotion>> {
    let mut entries = pin!(read_entries(bucket, shown.next(), REQUESTS_AT_ONCE));
    while let Some(entry) = entries.try_next().await? {
        if let Some(promotion) = Promotion::in_entry(&entry).filter(|it| it.site == site) {
            return Ok(Some(promotion));
        }
    }
    Ok(None)
}
