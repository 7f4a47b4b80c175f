//! Every record type and format that there has ever been.
//!
//! A binary's level is the highest ID below, and nothing gated is written until the cluster's committed
//! level has reached its ID. A released row never changes, nor do its type's bytes or effect: new meaning
//! gets a new row. `crates/catalog/README.md` shows how.

mod copies;
mod databases;
mod fields;
mod level;
mod membership;
mod partition;
mod placement;
mod rollups;
mod rules;
mod sites;
mod snapshot;
mod streams;
mod tables;
mod undo;

use std::fmt::Debug;

use windlass_base::{DecodeError, Level};

pub(crate) use self::copies::SetRules;
pub(crate) use self::databases::{CreateDatabase, DropDatabase};
pub use self::fields::ColumnSet;
pub(crate) use self::fields::{DropFields, DroppedFields};
pub(crate) use self::level::{Lower, Raise, SetHold};
pub(crate) use self::membership::{Depart, Drain, Forget, Join};
use self::partition::OrderState;
pub(crate) use self::partition::Repartition;
pub(crate) use self::placement::{Assign, Child, Reshard, Split};
use self::rollups::RollupsState;
pub(crate) use self::rollups::{DropRollup, PutRollup};
use self::rules::DatabaseRules;
pub(crate) use self::rules::{DeleteRows, DropField, RenameField, RetireDeletes, SetRetention};
pub(crate) use self::sites::SkipIds;
use self::snapshot::{ClusterState, DatabaseState, MemberEntry, RosterName};
pub(crate) use self::streams::{CloseStream, FreeSlots, OpenGeneration, RaiseFloor, RouteShard};
use self::streams::{FreedSlots, StreamsState};
pub(crate) use self::tables::{AddColumns, CreateTable, DropTable};
pub(crate) use self::undo::{Hide, Purge, UndoState, Unhide};
use crate::wire::Wire;
use crate::{Catalog, Directory, Graft, GraftKind, RawRecord, RecordId, Scope, TableSchema};

macro_rules! registry {
    ($($id:literal $constant:ident $class:ident $(($event:ty))? $feature:literal $(=> $undo:expr)?;)*) => {
        $(#[doc = concat!("The ID of ", $feature, ".")]
        pub const $constant: RecordId = RecordId($id);)*

        /// Every type, in ID order.
        pub const TYPES: &[RecordType] = &[$(RecordType {
            id: $constant,
            name: stringify!($constant),
            class: Class::$class,
            feature: $feature,
        }),*];

        /// How each row above [`LOWEST_LEVEL`](crate::LOWEST_LEVEL) is undone.
        pub const UNDOING: &[(RecordId, Undo)] = &[$($(($constant, $undo),)?)*];

        $($(impl Numbered for $event {
            const ID: RecordId = $constant;
        })?)*

        /// Decodes an event and hands it to `visitor`.
        #[inline]
        fn visit<V: Visitor>(record: &RawRecord<'_>, visitor: V) -> Result<V::Output, DecodeError> {
            match record.id.0 {
                $($($id => visitor.visit(record.scope, <$event>::decode(record.body)?),)?)*
                _ => Err(DecodeError("a record is of a type that this binary does not know")),
            }
        }

        /// Whether records of this type change a database's list of tables.
        pub(crate) fn changes_directory(id: RecordId) -> bool {
            match id.0 {
                $($($id => <$event>::CHANGES_DIRECTORY,)?)*
                _ => false,
            }
        }
    };
}

registry! {
    1  RAISE           Event(Raise)            "raising the level";
    2  SET_HOLD        Event(SetHold)          "holding the level";
    3  JOIN            Event(Join)             "joining";
    4  DRAIN           Event(Drain)            "draining";
    5  DEPART          Event(Depart)           "leaving and eviction";
    6  FORGET          Event(Forget<'_>)       "forgetting a node";
    7  CREATE_DATABASE Event(CreateDatabase)   "creating a database";
    8  DROP_DATABASE   Event(DropDatabase)     "dropping a database";
    9  CREATE_TABLE    Event(CreateTable<'_>)  "creating a table";
    10 DROP_TABLE      Event(DropTable<'_>)    "dropping a table";
    11 ADD_COLUMNS     Event(AddColumns<'_>)   "adding columns";
    12 ASSIGN          Event(Assign)           "assigning a shard";
    13 CLUSTER_STATE   Snapshot(ClusterState)  "a checkpoint's counters";
    14 MEMBER_ENTRY    Snapshot(MemberEntry)   "a checkpoint's members";
    15 ROSTER_NAME     Snapshot(RosterName)    "a checkpoint's roster";
    16 DATABASE_STATE  Snapshot(DatabaseState) "a checkpoint's databases";
    17 CHECKPOINT_V1   Format                  "the first form of checkpoints";
    18 WAL_V1          Format                  "the first form of WAL objects";
    19 SEGMENT_V1      Format                  "the first form of segments";
    20 MANIFEST_V1     Format                  "the first form of shard manifests";
    21 PEER_V1         Format                  "the first form of peer messages";
    22 SPLIT           Event(Split)            "splitting a shard";
    // Release 0.1.0 ends here.
    23 DESCRIPTION     Note                    "descriptions of tables and columns";
    24 UNIT            Note                    "units of tables and columns";
    25 DATABASE_RULES  Snapshot(DatabaseRules) "a checkpoint's retention and deletions";
    26 SET_RETENTION   Event(SetRetention)     "retention";
    27 DROP_FIELD      Event(DropField)        "dropping a field";
    28 RENAME_FIELD    Event(RenameField<'_>)  "renaming a field";
    29 DELETE_ROWS     Event(DeleteRows)       "deleting rows";
    30 TOKEN           Setting                 "a scoped token";
    31 BLOCK_KEEPERS   Format                  "fetching checkpoint blocks from peers";
    // Release 0.2.0 ends here.
    32 RETIRE_DELETES  Event(RetireDeletes)    "retiring row deletions that have been carried out";
    // Release 0.3.0 ends here.
    33 PEER_V2         Format                  "the second form of peer messages";
    34 MANIFEST_V2     Format                  "manifests of ranged parts";
    35 STREAMS_STATE   Snapshot(StreamsState)  "a checkpoint's streams";
    36 OPEN_GENERATION Event(OpenGeneration)   "giving a stream a writer";
    37 ROUTE_SHARD     Event(RouteShard)       "sending a shard's writes to a stream";
    38 RAISE_FLOOR     Event(RaiseFloor)       "trimming a stream";
    39 CLOSE_STREAM    Event(CloseStream)      "closing a stream";
    40 MANIFESTED      Setting                 "recording which shards have a manifest";
    41 RESHARD         Event(Reshard)          "merging shards, or splitting one many ways";
    42 DATABASE_LIMIT  Setting                 "a limit on a database's tables or columns";
    43 DROPPED_FIELDS  Snapshot(DroppedFields) "a checkpoint's dropped fields";
    44 DROP_FIELDS     Event(DropFields)       "dropping many fields at once";
    45 WIDE_NAMES      Format                  "database names with spaces, dots or other letters";
    46 DEFAULT_POLICY  Setting                 "default retention policies";
    47 UNDO_STATE      Snapshot(UndoState)     "a checkpoint's drops that can be undone";
    48 SHORTENING      Setting                 "a shortened retention that can be undone";
    49 UNHIDE          Event(Unhide<'_>)       "undoing a drop";
    50 PURGE           Event(Purge)            "making a drop final";
    51 HIDE            Event(Hide)             "a drop that can be undone";
    52 TOKEN_V2        Setting                 "an operator's token, or one that expires";
    53 DEED            Setting                 "the audit trail";
    54 PACKED_LOG      Format                  "packing the catalog's old entries";
    55 STREAM_V1       Format                  "write streams";
    // Release 0.4.0 ends here.
    56 PEER_V3         Format                  "the third form of peer messages";
    57 ROLLUPS_STATE   Snapshot(RollupsState)  "a checkpoint's rollups";
    58 DROP_ROLLUP     Event(DropRollup)       "dropping a rollup";
    59 PUT_ROLLUP      Event(PutRollup)        "a rollup";
    60 SEGMENT_V2      Format                  "segments whose indexes are read in pieces";
    61 VOLUMES         Format                  "manifests that list old segments in volumes";
    62 SLOT_V2         Format                  "slots that tell whose rows the ones before them held";
    63 FREED_SLOTS     Snapshot(FreedSlots)    "a checkpoint's freed slots";
    64 FREE_SLOTS      Event(FreeSlots)        "trimming a stream past a shard that cannot be flushed";
    65 STREAM_PLAN     Setting                 "streams that are opened ahead of the load";
    66 PACKED_ROWS     Format                  "packed rows in streams";
    67 SEGMENT_STORE   Format                  "a segment store";
    // Release 0.5.0 ends here.
    68 LOWER           Event(Lower)            "lowering the level" => Undo::Nothing;
    69 DESCENT_REPORT  Setting                 "a lowering's progress" => Undo::Nothing;
    70 PIN             Setting                 "a pin" => Undo::Waiting;
    71 FOLLOWERS       Format                  "a follower" => Undo::Waiting;
    72 QUERY_ROLE      Setting                 "a query node" => Undo::Clearing("stopping that node");
    73 PUSHED_SCANS    Format                  "more work in a scan" => Undo::Waiting;
    74 ASSET_TABLE     Setting                 "a table without time" => Undo::Clearing("DROP TABLE");
    75 VIEW            Setting                 "a view" => Undo::Clearing("DROP VIEW");
    76 DESCENT         Setting                 "a lowering under load" => Undo::Nothing;
    77 NUMBERED_ROWS   Format                  "rows under series numbers" => Undo::Waiting;
    78 KEYED_SEGMENT   Format                  "segments in the order of places" => Undo::Rewriting;
    79 PARTITION_STATE Snapshot(OrderState)    "partitions in a checkpoint" => Undo::Rewriting;
    80 KEYED_MANIFEST  Format                  "manifests of partitions" => Undo::Rewriting;
    81 PARTITION       Event(Repartition)      "partitions by a tag" => Undo::Rewriting;
    82 HOME            Format                  "a home for a partition" => Undo::Waiting;
    83 PASSED_BODIES   Format                  "bodies passed to their home" => Undo::Waiting;
    84 LIVENESS        Setting                 "a sidelined member" => Undo::Waiting;
    85 HEIRS           Format                  "a standing heir" => Undo::Waiting;
    86 CORDON          Setting                 "a cordon" => Undo::Clearing("windlass uncordon");
    87 SET_RULES       Event(SetRules)         "rules that are taken over" => Undo::Nothing;
    88 GRAFT           Setting                 "a restore or an undelete" => Undo::Waiting;
    89 BORROWER        Setting                 "a database that shares segments" => Undo::Rewriting;
    90 CUTS            Setting                 "the past" => Undo::Waiting;
    91 FEED            Format                  "the change feed" => Undo::Waiting;
    92 STANDBY         Setting                 "a standby site" => Undo::Clearing("`windlass standby forget`");
    93 SKIP_IDS        Event(SkipIds)          "promoting a standby" => Undo::Nothing;
    94 CLOSURE         Setting                 "a site that has given way" => Undo::Clearing("`windlass standby rejoin`");
    // Releases 0.8.0 and 0.8.1 end here.
    95 SIGNED_BATCHES  Format                  "batches that name their token" => Undo::Waiting;
    96 SETTLEMENT      Setting                 "figures that are kept for a final retention" => Undo::Waiting;
    97 EXACT_MEANS     Format                  "rollups that keep a mean's remainder" => Undo::Nothing;
    98 LASTING_MARKER  Format                  "markers that outlast the undo window" => Undo::Waiting;
    99 LINEAGES        Format                  "stranded rows that trace their fields" => Undo::Waiting;
    100 WITHDRAWALS    Format                  "erasures that go ahead to a standby" => Undo::Waiting;
    101 ANY_VALUE      Setting                 "a delete by any value of a tag" => Undo::Waiting;
    102 TOKEN_LIMIT    Setting                 "a limit on a token" => Undo::Clearing("`windlass token limit`");
    103 WRITE_LIMIT    Setting                 "a limit on series or future times" => Undo::Clearing("`windlass database limit`");
    104 HOME_REMARKS   Format                  "a home's remark on a write that it does not save" => Undo::Waiting;
    105 SEAM           Setting                 "a rollup's bucket that a final retention divides" => Undo::Waiting;
    106 DENSE_ROWS     Format                  "rows whose columns are packed by the bit" => Undo::Rewriting;
    107 FORGONE_ROWS   Format                  "trimming rows without keeping them" => Undo::Nothing;
    108 GROUP          Setting                 "a group for sign-on" => Undo::Clearing("`windlass group remove`");
    109 HELP           Format                  "a query that other nodes help with" => Undo::Waiting;
    // Release 0.9.0 ends here.
    110 WORKER_MEANS   Format                  "reports of a member's means, and following a shard before its move" => Undo::Waiting;
    111 CLAIMS         Format                  "a claim on a limit, and giving it back" => Undo::Waiting;
    112 REPRIEVE       Setting                 "rows that a promotion has hidden" => Undo::Clearing("`windlass undelete` or `--now`, for each that `windlass standby status` lists");
    113 SLEEP          Format                  "reports of the time that a member sleeps" => Undo::Waiting;
}

/// The ID of a named hold on the level.
pub const HOLD: RecordId = RecordId(32_768);
/// The ID of the state of a roll.
pub const ROLL: RecordId = RecordId(32_769);
/// The ID of what the drop of a database took along.
pub const DROPPED_WITH: RecordId = RecordId(32_770);
/// The ID of the figures by which a node judges a new release.
pub const BASELINE: RecordId = RecordId(32_771);
/// The ID of the announcement of an order.
pub const ANNOUNCEMENT: RecordId = RecordId(32_772);
/// The ID of a hint to the coordinator.
pub const HINT: RecordId = RecordId(32_773);
/// The ID of how far a shard's manifest has been seen to go.
pub const PROGRESS: RecordId = RecordId(32_774);
/// The ID of the batches in a stream's trimmed slots that a receiver may still ask about.
pub const RECEIPTS: RecordId = RecordId(32_776);
/// The ID of a member's word that it cannot put.
pub const UNFIT_WRITER: RecordId = RecordId(32_777);
/// The ID of the last lowering of the level.
pub const LOWERED: RecordId = RecordId(32_778);
/// The ID of an erasure by a newer record, restated for the releases that cannot read that.
pub const ERASURE: RecordId = RecordId(32_779);
/// The ID of a node's zone.
pub const ZONE: RecordId = RecordId(32_780);
/// The ID of an operator's choice of the tag by which a database is cut.
pub const PARTITION_TAG: RecordId = RecordId(32_781);
/// The ID of a deletion that can be taken back.
pub const UNDOABLE_DELETE: RecordId = RecordId(32_786);
/// The ID of a change of the primary site.
pub const PROMOTION: RecordId = RecordId(32_788);
/// The ID of what the change feed needs to know of an entry, beyond its other records.
pub const REMARK: RecordId = RecordId(32_790);
/// The ID of the time at which the level rose to a row.
pub const RISEN: RecordId = RecordId(32_791);
/// The ID of the last write of a writer that was sealed out.
pub const LAST_WRITE: RecordId = RecordId(32_800);
/// The ID of how long deletions have been offered their undo.
pub const UNDO_OFFER: RecordId = RecordId(32_801);
/// The ID of the word that the change feed tells of the next undelete when it ends.
pub const TOLD_AT_END: RecordId = RecordId(32_802);
/// The ID of a writer's word that it was held up before it could ask for a cut.
pub const LATE_CUT: RecordId = RecordId(32_803);
/// The ID of what a statement was to erase, at a promoted site.
pub const SOUGHT: RecordId = RecordId(32_820);
/// A cut that was stored long after its date, or a stretch of entries in which any cut may have been late.
pub const HELD_UP_CUT: RecordId = RecordId(32_845);
/// The ID of the word that a statement has written rows which it read from a database.
pub const COPIED: RecordId = RecordId(32_860);
/// The ID of what decides whether trimmed rows are kept, and in which form.
pub const REELS: RecordId = RecordId(32_877);
/// The ID of the manifests that have carried out a deletion.
pub const PURGED: RecordId = RecordId(32_878);
/// The ID of which columns of a table without time were declared as instants.
pub const INSTANTS: RecordId = RecordId(32_890);

/// The notes since 0.5.0, in ID order. Their IDs lie above every level, so adding one does not raise the level.
pub const NOTES: &[RecordType] = &[
    RecordType { id: HOLD, name: "HOLD", class: Class::Note, feature: "a named hold on the level" },
    RecordType { id: ROLL, name: "ROLL", class: Class::Note, feature: "the state of a roll" },
    RecordType {
        id: DROPPED_WITH,
        name: "DROPPED_WITH",
        class: Class::Note,
        feature: "what a drop took along",
    },
    RecordType {
        id: BASELINE,
        name: "BASELINE",
        class: Class::Note,
        feature: "the figures of the earlier release",
    },
    RecordType {
        id: ANNOUNCEMENT,
        name: "ANNOUNCEMENT",
        class: Class::Note,
        feature: "the announcement of an order",
    },
    RecordType { id: HINT, name: "HINT", class: Class::Note, feature: "a hint to the coordinator" },
    RecordType { id: PROGRESS, name: "PROGRESS", class: Class::Note, feature: "how far a shard has flushed" },
    RecordType {
        id: RECEIPTS,
        name: "RECEIPTS",
        class: Class::Note,
        feature: "the batches in trimmed slots",
    },
    RecordType {
        id: UNFIT_WRITER,
        name: "UNFIT_WRITER",
        class: Class::Note,
        feature: "a member that cannot put",
    },
    RecordType {
        id: LOWERED,
        name: "LOWERED",
        class: Class::Note,
        feature: "the last lowering of the level",
    },
    RecordType {
        id: ERASURE,
        name: "ERASURE",
        class: Class::Note,
        feature: "rows that a newer record erased",
    },
    RecordType { id: ZONE, name: "ZONE", class: Class::Note, feature: "a node's zone" },
    RecordType {
        id: PARTITION_TAG,
        name: "PARTITION_TAG",
        class: Class::Note,
        feature: "the choice of a partition tag",
    },
    RecordType {
        id: UNDOABLE_DELETE,
        name: "UNDOABLE_DELETE",
        class: Class::Note,
        feature: "a deletion that can be taken back",
    },
    RecordType {
        id: PROMOTION,
        name: "PROMOTION",
        class: Class::Note,
        feature: "a change of the primary site",
    },
    RecordType { id: REMARK, name: "REMARK", class: Class::Note, feature: "a remark for the change feed" },
    RecordType { id: RISEN, name: "RISEN", class: Class::Note, feature: "when the level rose" },
    RecordType {
        id: LAST_WRITE,
        name: "LAST_WRITE",
        class: Class::Note,
        feature: "a sealed writer's last write",
    },
    RecordType {
        id: UNDO_OFFER,
        name: "UNDO_OFFER",
        class: Class::Note,
        feature: "an offer to undo a deletion",
    },
    RecordType {
        id: TOLD_AT_END,
        name: "TOLD_AT_END",
        class: Class::Note,
        feature: "when the feed tells of an undelete",
    },
    RecordType { id: LATE_CUT, name: "LATE_CUT", class: Class::Note, feature: "a cut that came late" },
    RecordType { id: SOUGHT, name: "SOUGHT", class: Class::Note, feature: "what a statement was to erase" },
    RecordType {
        id: HELD_UP_CUT,
        name: "HELD_UP_CUT",
        class: Class::Note,
        feature: "a cut that was held up",
    },
    RecordType {
        id: COPIED,
        name: "COPIED",
        class: Class::Note,
        feature: "rows that a statement has copied",
    },
    RecordType { id: REELS, name: "REELS", class: Class::Note, feature: "who reads trimmed rows" },
    RecordType {
        id: PURGED,
        name: "PURGED",
        class: Class::Note,
        feature: "the manifests that have carried out a deletion",
    },
    RecordType {
        id: INSTANTS,
        name: "INSTANTS",
        class: Class::Note,
        feature: "the columns that are instants",
    },
];

/// The lowest level at which a cluster can run: everything up to here is needed to store a point.
pub const BASE_LEVEL: Level = PEER_V1.level();

/// The last row whose format is final. Rows after it may still change, so no default build writes them.
const FINISHED_LEVEL: Level = SLEEP.level();

/// This binary's level. Tests and benchmarks reach unfinished rows by building with `WINDLASS_UNFINISHED_FORMATS` set.
pub const SUPPORTED_LEVEL: Level = match option_env!("WINDLASS_UNFINISHED_FORMATS") {
    Some(_) => TYPES[TYPES.len() - 1].id.level(),
    None => FINISHED_LEVEL,
};

/// One row of the registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordType {
    pub id: RecordId,
    pub name: &'static str,
    pub class: Class,
    /// What it makes possible, as a phrase for the refusal "... needs feature level N".
    pub feature: &'static str,
}

/// How a type is written and applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Gated, with an effect of its own.
    Event,
    /// Gated, and found only in a checkpoint's root, where it restores what events built up.
    Snapshot,
    /// A gated attachment: one that no node may ignore.
    Setting,
    /// A skip-safe attachment.
    Note,
    /// No record at all: it gates a form of some other object or message.
    Format,
}

/// What must happen before the level can fall below a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undo {
    /// It leaves nothing but entries in the log.
    Nothing,
    /// What is written in this form passes by itself, like a message or a slot.
    Waiting,
    /// The objects in this form are written again in the older one.
    Rewriting,
    /// It is a setting that the older release cannot hold. An operator removes each, by this step.
    Clearing(&'static str),
    /// It cannot be undone.
    Never,
}

/// Looks a type up. `None` for one newer than this binary.
pub fn record_type(id: RecordId) -> Option<&'static RecordType> {
    TYPES.get(usize::from(id.0).checked_sub(1)?).or_else(|| NOTES.iter().find(|row| row.id == id))
}

/// The features that raising the level from `from` to `to` would allow.
pub fn unlocked_between(from: Level, to: Level) -> impl Iterator<Item = &'static RecordType> {
    TYPES.iter().filter(move |row| {
        !matches!(row.class, Class::Note | Class::Snapshot) && from < row.id.level() && row.id.level() <= to
    })
}

/// A record on one line, for people.
pub fn describe(record: &RawRecord<'_>) -> String {
    struct Describe;
    impl Visitor for Describe {
        type Output = String;
        fn visit(self, _: Scope, event: impl Event) -> Result<String, DecodeError> {
            Ok(format!("{event:?}"))
        }
    }
    if !is_attachment(record) {
        let text = visit(record, Describe).unwrap_or_else(|error| format!("type {}: {error}", record.id.0));
        return format!("{}: {text}", record.scope);
    }
    let name = record_type(record.id).map_or_else(|| format!("type {}", record.id.0), |row| row.name.into());
    let flag = if record.skip_safe { " (skip-safe)" } else { "" };
    let value =
        if record.tombstone { "deleted".into() } else { format!("= \"{}\"", record.body.escape_ascii()) };
    format!("{}: {name}{flag} \"{}\" {value}", record.scope, record.key.escape_ascii())
}

/// The registry's ID for an event.
pub(crate) trait Numbered {
    const ID: RecordId;
}

/// What a record does. The scope of one that is about a table has been checked to exist.
///
/// These run on replay, so they check only what they need in order to go on, and never get stricter.
pub(crate) trait Event: Numbered + Debug + Sized {
    /// Whether [`Self::apply_to_directory`] does anything.
    const CHANGES_DIRECTORY: bool = false;

    fn apply(self, _scope: Scope, _catalog: &mut Catalog) -> Effect {
        Ok(())
    }

    fn apply_to_directory(self, _scope: Scope, _directory: &mut Directory) -> Effect {
        Ok(())
    }

    /// `table` is `None` before its creation and after its drop.
    fn apply_to_table(self, _scope: Scope, _table: &mut Option<TableSchema>) -> Effect {
        Ok(())
    }
}

/// An error means that the log is damaged or that its writer had a bug.
pub(crate) type Effect = Result<(), DecodeError>;

const WRONG_SCOPE: DecodeError = DecodeError("a record has the wrong scope for its type");

/// Fails with `otherwise` unless a record fits the state it is applied to.
fn ensure(fits: bool, otherwise: &'static str) -> Effect {
    if fits { Ok(()) } else { Err(DecodeError(otherwise)) }
}

trait Visitor {
    type Output;
    fn visit(self, scope: Scope, event: impl Event) -> Result<Self::Output, DecodeError>;
}

/// One of the three kinds of state that a record can change.
pub(crate) enum Target<'a> {
    Catalog(&'a mut Catalog),
    Directory(&'a mut Directory),
    Table(&'a mut Option<TableSchema>),
}

impl Visitor for Target<'_> {
    type Output = ();

    #[inline]
    fn visit(self, scope: Scope, event: impl Event) -> Effect {
        match self {
            Self::Catalog(catalog) => event.apply(scope, catalog),
            Self::Directory(directory) => event.apply_to_directory(scope, directory),
            Self::Table(table) => event.apply_to_table(scope, table),
        }
    }
}

/// Applies a record of any class.
#[inline]
pub(crate) fn apply(record: &RawRecord<'_>, target: Target<'_>) -> Effect {
    if !is_attachment(record) {
        return visit(record, target);
    }
    let attachments = match (target, record.scope) {
        (Target::Catalog(catalog), Scope::Cluster) => {
            if record.id == DEED && crate::audit::ends_turn(record) {
                catalog.freed.note(crate::freed::Name::Deeds, catalog.sequence);
            }
            Some(&mut catalog.attachments)
        }
        (Target::Catalog(catalog), Scope::Database(id)) if record.id == SEAM => {
            if let Ok(database) = catalog.database_mut(id) {
                database.attachments.apply(record);
                database.deal_seams();
            }
            None
        }
        (Target::Catalog(catalog), Scope::Database(id)) => {
            let sequence = catalog.sequence;
            catalog.database_mut(id).ok().map(|database| {
                if record.id == DEFAULT_POLICY {
                    database.terms_changed = crate::database::UpperBound(sequence);
                }
                if record.id == SHORTENING && !record.tombstone {
                    database.hidings.note(Wire::decode(record.key).unwrap_or(None), sequence);
                }
                if record.id == GRAFT
                    && let Ok(Graft { kind: GraftKind::Undelete { table, .. }, .. }) =
                        Wire::decode(record.body)
                {
                    database.hidings.note(Some(table), sequence);
                }
                if record.id == HINT && !database.has_tables() {
                    database.births.found_empty = sequence;
                }
                &mut database.attachments
            })
        }
        (Target::Table(Some(table)), Scope::Table(..)) => Some(&mut table.attachments),
        (Target::Table(Some(table)), Scope::Column(.., column)) if table.column_by_id(column).is_some() => {
            Some(&mut table.attachments)
        }
        _ => None,
    };
    // An attachment whose scope is gone does nothing.
    if let Some(attachments) = attachments {
        attachments.apply(record);
    }
    Ok(())
}

/// The flag decides, not the registry, so that binaries agree whether or not they know the type.
#[inline]
pub(crate) fn is_attachment(record: &RawRecord<'_>) -> bool {
    record.skip_safe || record_type(record.id).is_some_and(|row| row.class == Class::Setting)
}

/// Appends an event in its envelope.
pub(crate) fn write<'a, E: Numbered + Wire<'a>>(out: &mut Vec<u8>, scope: Scope, event: &E) {
    let body = event.encode();
    RawRecord { id: E::ID, skip_safe: false, tombstone: false, scope, key: &[], body: &body }.put(out);
}
