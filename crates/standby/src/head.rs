//! The object that says which site a bucket is, and whether it is the primary. A cluster that never had a standby has none.

use bytes::Bytes;
use windlass_base::{ClusterId, Env, Seal};
use windlass_blob::{Bucket, Created, Swapped, Version};
use windlass_catalog::records::STANDBY;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Reach, SiteId, SiteNode, wire_enum, wire_struct};

use crate::cut::Cut;
use crate::{Result, refused, unavailable};

/// Everything under this belongs to one site, and to no backup.
pub const DIRECTORY: &str = "site/";
pub(crate) const KEY: &str = "site/head";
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

wire_struct!(Standing { source, seats, leader, stage, shown, next, reach, order, problem });
wire_struct!(Source { urls, addresses });
wire_struct!(Seat { node, run, is_up });
wire_struct!(Held { number, cut, asked_at });
wire_enum!(Stage { 1 => Clearing, 2 => Following, 3 => TakingOver(entry) });
wire_enum!(Order { 1 => Promote, 2 => Switch { nonce } });

impl Source {
    pub fn of(nodes: &[SiteNode]) -> Self {
        let (urls, addresses) =
            nodes.iter().map(|it| (it.info.url.clone(), it.info.peer_address.clone())).unzip();
        Self { urls, addresses }
    }
}

impl Head {
    /// Whether a bucket is a standby's. No command but a node can read one.
    pub async fn is_standby(bucket: &Bucket) -> Result<bool> {
        Ok(Self::read(bucket).await?.is_some_and(|(head, _)| head.standby.is_some()))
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
        let seal = Seal { magic: MAGIC, level: STANDBY.level(), cluster: self.cluster };
        let object = seal.wrap(|out| {
            ((self.site, self.counter), nonce).put(out);
            self.standby.put(out);
        });
        object.into()
    }

    pub(crate) async fn read(bucket: &Bucket) -> Result<Option<(Self, Version)>> {
        bucket.get(KEY).await?.map(|it| Ok((Self::decode(&it.body)?, it.version))).transpose()
    }

    /// Gives the bucket a head unless it has one, and returns the one that it has.
    pub(crate) async fn found(
        env: &Env,
        bucket: &Bucket,
        cluster: ClusterId,
        standby: Option<Standing>,
    ) -> Result<Self> {
        let head = Self { cluster, site: SiteId(env.random()), counter: 1, standby };
        match bucket.create(KEY, head.encode(env.random())).await? {
            Created::Won(_) => Ok(head),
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
            change(&mut head)?;
            head.counter += 1;
            if let Swapped::Won(_) = bucket.swap(KEY, &version, head.encode(env.random())).await? {
                return Ok(head);
            }
        }
    }
}
