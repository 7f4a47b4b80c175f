//! The faults by name, and what each needs.

use windlass_load::data::Rng;

use super::{catalog, clock, mounts};
use crate::rig::{Harm, Rig};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// A planned restart of a node
    Restart,
    /// A planned restart of the writer of a stream
    RestartWriter,
    /// A planned restart of a store process
    RestartStore,
    /// SIGKILL to a node, which half the time loses its disk
    Kill,
    /// SIGSTOP to a node
    Pause,
    KillCoordinator,
    PauseCoordinator,
    /// SIGKILL to the writer of a stream
    KillWriter,
    PauseWriter,
    /// Half the nodes, rounded up, lose their disks at once
    KillHalf,
    PauseHalf,
    KillAll,
    /// Nodes are killed or paused one after another, faster than takeovers finish
    Chain,
    /// The same, but each is the writer of a stream by then
    ChainWriters,
    /// A node reaches neither its peers nor the store
    Isolate,
    IsolateCoordinator,
    IsolateWriter,
    /// A node reaches the store but not its peers
    CutPeers,
    CutCoordinatorPeers,
    CutWriterPeers,
    /// A node reaches its peers but not the store
    CutStore,
    CutWriterStore,
    /// A node cannot call its peers, but they can call it
    OneWayOut,
    /// Its peers cannot call a node, but it can call them
    OneWayIn,
    /// A node's calls to its peers are carried out, but the replies are lost
    LosePeerReplies,
    /// A node's requests to the store are carried out, but the replies are lost
    LoseStoreReplies,
    LoseWriterStoreReplies,
    /// Two nodes cannot reach each other
    CutLink,
    /// One node cannot reach the writer of a stream, and all the others can
    CutWriterLink,
    /// Two halves, both of which reach the store
    Split,
    KillStore,
    PauseStore,
    /// A store process is cut from the others, and nodes still reach it
    IsolateStore,
    KillNodeAndStore,
    PauseNodeAndStore,
    PauseAllStores,
    KillStoreMajority,
    KillEverything,
    /// A node is paused for 90 s amid writes, commits, a flush and queries, while the others compact
    Stale,
    StaleCoordinator,
    StaleWriter,
    /// The whole store is down for a minute
    StoreGone,
    /// No packet reaches the store for a minute
    StoreUnreachable,
    /// A node is restarted on another cluster's bucket
    WrongBucket,
    /// The store comes back empty under running nodes, and later with its data
    EmptiedBucket,
    /// A store process comes back with an empty disk
    EmptyReplica,
    /// A store process comes back with its disk as it was some seconds before
    OldReplica,
    /// A store process comes back with the ends of its files missing
    TornReplica,
    /// A store process comes back with bits flipped in its files
    FlippedReplica,
    /// After a power cut, every store process has a few bits flipped, each in other places
    RotEverywhere,
    /// Two store processes start before their disks are mounted, and later with them
    TwoEmptyReplicas,
    /// All nodes start on a bucket that lacks some slots, manifests, segments or checkpoints, until they are put back
    LostObjects,
    /// The same, with one bit of each flipped
    GarbledObjects,
    /// Bulk writes beyond what the cluster can take
    Overload,
    /// Thousands of new columns, each sent through every node at once
    RacedStorm,
    /// A kill, a pause or a partition, and its healing, in the midst of the overload
    FaultInOverload,
    /// The same in the midst of the raced storm
    FaultInStorm,
    /// The file system of one store process fills up, and is freed
    FullDisk,
    /// The same for every store process at once
    AllDisksFull,
    /// Store processes lose what their file systems had not synced, several times over
    PowerCut,
    /// The cache files of running nodes are torn or have bits flipped
    DamagedCache,
    /// A node cannot write its log while all the others are paused
    BlockedLog,
    /// A store process cannot write its log while another is paused
    BlockedStoreLog,
    /// Some nodes, or all, start with their clocks 14 minutes off while retention is set
    WrongClock,
    /// The nodes and the store start with their clocks over a year off
    AllClocksWrong,
    /// A backup is taken, restored into a second cluster, and read there
    Backup,
    /// With --two-tiers: SIGSTOP to the segment store, while every node flushes
    PauseSegmentStore,
    /// With --grow-store: a store process is told to give its groups away
    RetireStore,
    /// With --zones 3: no packet passes between a zone and the others
    IsolateZone,
    /// With --zones 3: a zone cannot call the others, or they cannot call it
    OneWayZone,
    /// With --zones 3: a tenth of the packets between a zone and the others are lost
    LossyZone,
    /// With --zones 3: a tenth of one node's packets are lost
    LossyNode,
    /// With --zones 3: a zone is cordoned, and later uncordoned
    CordonZone,
}

impl Fault {
    /// Whether the rig has what the fault needs.
    pub fn is_possible(self, rig: &Rig) -> bool {
        use Fault::*;
        let blow = catalog::aim(self, rig, &rig.nodes, &mut Rng::new(0, 0)).unwrap_or_default();
        let cuts = blow.harms.iter().any(|harm| matches!(harm, Harm::Cut(..)));
        let one_store =
            matches!(self, KillStore | PauseStore | IsolateStore | KillNodeAndStore | PauseNodeAndStore);
        let mounts = matches!(self, FullDisk | AllDisksFull | PowerCut);
        let our_store = one_store
            || mounts
            || self.spoils_replica()
            || matches!(
                self,
                RestartStore
                    | RotEverywhere
                    | TwoEmptyReplicas
                    | KillStoreMajority
                    | KillEverything
                    | EmptiedBucket
                    | BlockedStoreLog
                    | AllClocksWrong
                    | Backup
            );
        let suits_the_moves = match self {
            PauseSegmentStore => rig.segment_store.is_some(),
            IsolateZone | OneWayZone | LossyZone | LossyNode | CordonZone => rig.args.zones == Some(3),
            RetireStore => rig.has_grown(),
            // These count on every group having its replicas on the processes that they pick.
            _ if self.spoils_replica() => !rig.has_grown(),
            TwoEmptyReplicas | EmptiedBucket | BlockedStoreLog => !rig.has_grown(),
            _ => true,
        };
        suits_the_moves
            && (!self.fakes_clocks() || clock::library().is_some())
            && (self != PowerCut || mounts::can_mount_images())
            && (!cuts && !mounts || rig.network.is_some())
            && (!our_store || !rig.on_minio() && rig.stores.len() >= 3)
    }

    /// Whether it takes a minute or more.
    pub fn is_long(self) -> bool {
        matches!(
            self,
            Self::Stale
                | Self::StaleCoordinator
                | Self::StaleWriter
                | Self::StoreGone
                | Self::StoreUnreachable
        )
    }

    /// Whether it can strike amid an upgrade. The others take long, start a second cluster, or test what the
    /// earlier releases did not yet do.
    pub fn suits_upgrades(self) -> bool {
        use Fault::*;
        let later = matches!(self, FullDisk | AllDisksFull | BlockedLog | BlockedStoreLog)
            || matches!(self, RotEverywhere | TwoEmptyReplicas | LostObjects | GarbledObjects)
            || matches!(self, LossyZone | LossyNode | CordonZone)
            || self.floods()
            || self.fakes_clocks();
        !(self.is_long() || later || matches!(self, WrongBucket | EmptiedBucket | Backup))
    }

    /// Whether clients may notice nothing of it.
    pub(super) fn is_planned(self) -> bool {
        matches!(
            self,
            Self::Restart | Self::RestartWriter | Self::RestartStore | Self::DamagedCache | Self::Backup
        ) || self == Self::CordonZone
    }

    pub(super) fn floods(self) -> bool {
        matches!(self, Self::Overload | Self::RacedStorm | Self::FaultInOverload | Self::FaultInStorm)
    }

    fn fakes_clocks(self) -> bool {
        matches!(self, Self::WrongClock | Self::AllClocksWrong)
    }

    pub(super) fn spoils_replica(self) -> bool {
        matches!(self, Self::EmptyReplica | Self::OldReplica | Self::TornReplica | Self::FlippedReplica)
    }

    pub(super) fn strikes_coordinator(self) -> bool {
        use Fault::*;
        matches!(
            self,
            KillCoordinator | PauseCoordinator | IsolateCoordinator | CutCoordinatorPeers | StaleCoordinator
        )
    }

    pub(super) fn strikes_writer(self) -> bool {
        use Fault::*;
        matches!(
            self,
            RestartWriter
                | KillWriter
                | PauseWriter
                | IsolateWriter
                | CutWriterPeers
                | CutWriterStore
                | LoseWriterStoreReplies
                | CutWriterLink
                | StaleWriter
        )
    }
}
