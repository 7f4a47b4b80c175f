//! How intents and refusals travel between a node and the coordinator.
//!
//! A new kind of change gets a new tag, and [`Change::gated_by`] keeps it from being sent to a
//! coordinator that might not know it.

use crate::records::*;
use crate::{
    AssetChange, Blocker, Change, Gate, Intent, NodeInfo, RecordId, Refusal, wire_enum, wire_struct,
};

wire_struct!(Intent { changes });
wire_struct!(NodeInfo { name, url, peer_address, version });
wire_struct!(Blocker { name, version, level });
wire_struct!(Gate { feature, required, committed, blockers, held });

wire_enum!(Change {
    1 => EnsureDatabase { name },
    2 => EnsureTable { database, table, columns },
    3 => DropDatabase { database },
    4 => DropTable { database, table },
    5 => Join { node, follows, level, joined_at, nonce },
    6 => Drain { member },
    7 => Leave { member },
    8 => Evict { member },
    9 => Forget { name },
    10 => Assign { shard, expected, owner, home },
    11 => Split { shard, expected, at, owners },
    12 => Raise { level, despite_hold },
    13 => Hold,
    14 => Resume,
    15 => Attach(record),
    16 => SetRetention { database, table, retention, now },
    17 => DropField { database, table, column },
    18 => RenameField { database, table, column, name },
    19 => DeleteRows { database, table, rows, nonce },
    20 => CreateToken(token),
    21 => RevokeToken { hash },
    22 => RetireDeletes { database, through },
    23 => DropDatabaseAndGrants { database },
    24 => DropFields { database, table, columns },
    25 => Hide { scope, until, keep_tokens },
    26 => Unhide { scope, name },
    27 => Purge { scope, until },
    28 => Shorten { database, table, shortening },
    29 => CarryOutShortening { database, table, until, now },
    30 => CreateTokenWithTerms { token, terms },
    31 => Record(deed),
    40 => SwitchToStream { shard, expected },
    41 => EndGeneration { stream, generation, end, sealed, writer, handoffs },
    42 => RaiseFloor { stream, generation, floor },
    43 => CloseStream { stream },
    44 => FreeSlots { stream, generation, runs },
    45 => PlanStreams(plan),
    50 => Reshard { parents, forgotten, children },
    51 => Repartition { parents, forgotten, groups, children },
    66 => Rollup { database, change },
    68 => Descend(step),
    74 => Asset { database, name, change },
    90 => Past(change),
    92 => Site(change),
});

wire_enum!(Refusal {
    1 => ColumnConflict { table, column, existing, wanted },
    2 => Invalid(why),
    3 => Limit(why),
    4 => NotFound(what),
    5 => NotMember(incarnation),
    6 => Moved(shard),
    7 => Gated(gate),
    8 => BinaryTooOld { supported, committed },
    9 => RaiseBlocked { level, blockers },
    10 => Held,
    11 => Overtaken,
    12 => Exists(what),
    92 => Closed(why),
});

impl Change {
    /// Whether it is still granted while the level is being lowered below [its row](Self::gated_by). It must leave nothing
    /// behind that the lowering would not wait for.
    pub fn undoes(&self) -> bool {
        match self {
            Self::Descend(_) => true,
            Self::Past(change) => change.undoes(),
            Self::Attach(record) => {
                record.tombstone || crate::pin::is_renewal(record) || record.id == crate::records::ANY_VALUE
            }
            Self::Repartition { groups, .. } => groups.is_empty(),
            _ => false,
        }
    }

    /// The record above the base level that this change needs, if any. There is no catch-all, so that a new change
    /// does not compile until somebody has decided.
    pub fn gated_by(&self) -> Option<RecordId> {
        match self {
            Self::EnsureDatabase { .. }
            | Self::EnsureTable { .. }
            | Self::DropDatabase { .. }
            | Self::DropTable { .. }
            | Self::Join { .. }
            | Self::Drain { .. }
            | Self::Leave { .. }
            | Self::Evict { .. }
            | Self::Forget { .. }
            | Self::Assign { .. }
            | Self::Raise { .. }
            | Self::Hold
            | Self::Resume => None,
            Self::Attach(record) if record.id == crate::records::PARTITION_TAG && !record.tombstone => {
                Some(crate::records::PARTITION)
            }
            Self::Attach(record) => (!record.skip_safe).then_some(record.id),
            Self::Descend(_) => Some(DESCENT),
            Self::Asset { change: AssetChange::PutView { .. } | AssetChange::DropView { .. }, .. } => {
                Some(VIEW)
            }
            Self::Asset { .. } => Some(ASSET_TABLE),
            Self::Past(change) if matches!(**change, crate::PastChange::Settle { .. }) => {
                Some(crate::records::SETTLEMENT)
            }
            Self::Past(change) if **change == crate::PastChange::ForgoRows => {
                Some(crate::records::FORGONE_ROWS)
            }
            Self::Past(_) => Some(CUTS),
            Self::Split { .. } => Some(SPLIT),
            Self::Site(_) => Some(CLOSURE),
            Self::SetRetention { .. } => Some(SET_RETENTION),
            Self::DropField { .. } => Some(DROP_FIELD),
            Self::RenameField { .. } => Some(RENAME_FIELD),
            Self::DeleteRows { rows, .. } if rows.takes_any_value() => Some(crate::records::ANY_VALUE),
            Self::DeleteRows { .. } => Some(DELETE_ROWS),
            Self::CreateToken(_) | Self::RevokeToken { .. } => Some(TOKEN),
            Self::RetireDeletes { .. } => Some(RETIRE_DELETES),
            Self::DropDatabaseAndGrants { .. } => Some(PEER_V2),
            Self::SwitchToStream { .. }
            | Self::EndGeneration { .. }
            | Self::RaiseFloor { .. }
            | Self::CloseStream { .. } => Some(STREAM_V1),
            Self::FreeSlots { .. } => Some(crate::records::FREE_SLOTS),
            Self::PlanStreams(_) => Some(crate::records::STREAM_PLAN),
            Self::Repartition { .. } => Some(crate::records::PARTITION),
            Self::Reshard { .. } => Some(RESHARD),
            Self::Rollup { .. } => Some(PUT_ROLLUP),
            Self::DropFields { .. } => Some(DROP_FIELDS),
            Self::CreateTokenWithTerms { .. } => Some(TOKEN_V2),
            Self::Record(_) => Some(DEED),
            Self::Hide { .. }
            | Self::Unhide { .. }
            | Self::Purge { .. }
            | Self::Shorten { .. }
            | Self::CarryOutShortening { .. } => Some(HIDE),
        }
    }
}
