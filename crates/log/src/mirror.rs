//! The log of a standby site, whose entries are copies of the primary's.
//!
//! A *mirror* never joins and never commits. Its entries arrive in no order, so a missing one is not the tail: a [`Lead`]
//! says how far it goes. It keeps checkpoints and packs of its own, since those are not copied.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::TryStreamExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use windlass_base::{Env, Incarnation, Sequence};
use windlass_blob::Bucket;
use windlass_catalog::{Catalog, Entry, Withdrawal};
use windlass_peer::MemoryHub;

use crate::replica::Replica;
use crate::stored::{entry_key, read_entries};
use crate::{Log, LogConfig, LogError, open};

/// How many of the last catalogs are kept for other nodes' scans.
const KEPT_CATALOGS: usize = 1024;
const MAX_WINDOW: u64 = 64;
/// A mirror's incarnation lies above this, so that no catalog takes it for one that has departed.
const BEYOND_MEMBERS: u64 = 1 << 62;

/// Stands in for a read of the tail: finds out how far the log goes, and calls [`Log::read_through`].
pub type Lead = Box<dyn Fn(Log) -> BoxFuture<'static, Result<(), LogError>> + Send + Sync>;

pub(crate) struct Mirror {
    pub me: Incarnation,
    lead: Lead,
    replica: Weak<Replica>,
    is_keeper: AtomicBool,
    catalogs: Mutex<Catalogs>,
    veil: Mutex<Veil>,
}

/// What the primary has withdrawn in entries that this site lacks.
#[derive(Default)]
struct Veil {
    withdrawals: Vec<Withdrawal>,
    /// The last catalog that was seen through it.
    last: Option<Arc<Catalog>>,
}

#[derive(Default)]
struct Catalogs {
    recent: VecDeque<Arc<Catalog>>,
    /// Also the older ones that somebody still holds.
    known: BTreeMap<Sequence, Weak<Catalog>>,
}

impl Catalogs {
    fn add(&mut self, catalog: Arc<Catalog>) {
        if self.known.insert(catalog.sequence(), Arc::downgrade(&catalog)).is_none() {
            self.recent.truncate(KEPT_CATALOGS - 1);
            self.recent.push_front(catalog);
        }
        if self.known.len() > 2 * KEPT_CATALOGS {
            self.known.retain(|_, catalog| catalog.strong_count() > 0);
        }
    }
}

impl Mirror {
    pub async fn read(&self) -> Result<(), LogError> {
        (self.lead)(Log(self.replica.upgrade().expect("its own task is reading"))).await
    }

    pub fn is_keeper(&self) -> bool {
        self.is_keeper.load(Relaxed)
    }
}

impl Log {
    pub fn new_mirror_incarnation(env: &Env) -> Incarnation {
        Incarnation(BEYOND_MEMBERS + env.random() % BEYOND_MEMBERS)
    }

    /// Opens a mirror at its checkpoint. The first [`Self::fresh`] takes it further.
    pub async fn open_mirror(
        env: &Env,
        bucket: Bucket,
        config: LogConfig,
        me: Incarnation,
        lead: Lead,
    ) -> Result<Self, LogError> {
        // The members that its catalog names are at the other site.
        let alone = MemoryHub::default().network("mirror");
        let config = LogConfig { create: false, direct_readers: usize::MAX, ..config };
        let replica = Arc::new(open::start(env, bucket, alone, config).await?);
        open::read_own_entry(&replica).await?;
        let mirror = replica.chain.identity.mirror.get_or_init(|| Mirror {
            me,
            lead,
            replica: Arc::downgrade(&replica),
            is_keeper: false.into(),
            catalogs: Mutex::default(),
            veil: Mutex::default(),
        });
        mirror.catalogs.lock().add(replica.chain.current());
        replica.follow();
        replica.tend();
        Ok(Self(replica))
    }

    pub fn is_mirror(&self) -> bool {
        self.0.chain.identity.mirror.get().is_some()
    }

    fn mirror(&self) -> &Mirror {
        self.0.chain.identity.mirror.get().expect("the log is a mirror")
    }

    /// Says whether this mirror does a coordinator's upkeep: checkpoints, packing and scrubbing.
    pub fn set_keeper(&self, is_keeper: bool) {
        self.mirror().is_keeper.store(is_keeper, Relaxed);
    }

    /// Has a mirror's [`Self::current`], [`Self::fresh`] and [`Self::recent`] hide these, in place of any before.
    pub fn set_veil(&self, withdrawals: &[Withdrawal]) {
        let mut veil = self.mirror().veil.lock();
        if veil.withdrawals != withdrawals {
            *veil = Veil { withdrawals: withdrawals.into(), last: None };
        }
    }

    /// What queries may see of one of this log's catalogs.
    pub fn veiled(&self, catalog: Arc<Catalog>) -> Arc<Catalog> {
        let Some(mut veil) = self.0.chain.identity.mirror.get().map(|it| it.veil.lock()) else {
            return catalog;
        };
        let Veil { withdrawals, last } = &mut *veil;
        if withdrawals.iter().all(|it| it.sequence <= catalog.sequence()) {
            return catalog;
        }
        last.take_if(|it| it.sequence() != catalog.sequence());
        last.get_or_insert_with(|| Arc::new(catalog.without(withdrawals))).clone()
    }

    /// Applies a mirror's entries up to one that is known to be stored, with all before it.
    pub async fn read_through(&self, last: Sequence) -> Result<(), LogError> {
        let chain = &self.0.chain;
        while chain.sequence() < last {
            let first = chain.sequence().next();
            for entry in self.entries(first..=last.min(Sequence(first.0 + MAX_WINDOW)), usize::MAX).await? {
                let mut catalogs = self.mirror().catalogs.lock();
                chain.accept(entry)?;
                catalogs.add(chain.current());
            }
        }
        Ok(())
    }

    /// A mirror's catalog as of a recent entry, or of one whose catalog is still in use.
    pub fn catalog_at(&self, sequence: Sequence) -> Option<Arc<Catalog>> {
        self.mirror().catalogs.lock().known.get(&sequence)?.upgrade()
    }

    /// Entries that are known to exist, from the first on and until they exceed `bytes`.
    pub async fn entries(
        &self,
        wanted: RangeInclusive<Sequence>,
        bytes: usize,
    ) -> Result<Vec<Entry>, LogError> {
        let ((mut next, last), mut entries, mut taken) = (wanted.into_inner(), Vec::new(), 0);
        let mut stored = pin!(None);
        while next <= last && taken <= bytes {
            let mut entry = self.0.chain.copy_of(next).filter(|_| stored.is_none());
            if entry.is_none() {
                if stored.is_none() {
                    let window = (last.0 + 1 - next.0).min(MAX_WINDOW) as usize;
                    stored.set(Some(read_entries(&self.0.bucket, next, window)));
                }
                entry = stored.as_mut().as_pin_mut().expect("it has just been set").try_next().await?;
            }
            let entry =
                entry.ok_or_else(|| LogError::Unavailable(format!("{} is missing", entry_key(next))))?;
            (next, taken) = (next.next(), taken + entry.object.len());
            entries.push(entry);
        }
        Ok(entries)
    }
}
