//! What a node asks of the catalog, and why it may be refused.

use std::fmt;
use std::time::Duration;

use windlass_base::{
    ColumnId, ColumnKind, DatabaseId, Epoch, Incarnation, Level, Sequence, ShardId, StreamId, TableId,
};

use crate::{
    ColumnSet, Deed, Group, Handoff, NodeInfo, Part, Position, Record, RollupChange, RowFilter, Scope,
    Shortening, Terms, Token, TokenHash,
};

/// Changes that are granted together, in order, in one log entry, or refused together.
///
/// An intent may be sent twice when its first answer is lost, so every change is either harmless
/// to repeat or conditional. One whose effect is already there is granted and writes nothing. An operator's
/// changes are not harmless to repeat after others, so they come with a [`Change::Record`], by which a copy is known.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Intent {
    pub changes: Vec<Change>,
}

impl From<Change> for Intent {
    fn from(change: Change) -> Self {
        Self { changes: vec![change] }
    }
}

impl From<Vec<Change>> for Intent {
    fn from(changes: Vec<Change>) -> Self {
        Self { changes }
    }
}

impl Intent {
    /// The tables that it erases from, or brings back. One statement can name thousands, so they are loaded together.
    pub fn erased_tables(&self) -> impl Iterator<Item = Part> {
        let tables = self.changes.iter().filter_map(|change| match *change {
            Change::DeleteRows { database, table, .. } | Change::DropTable { database, table } => {
                Some((database, table))
            }
            Change::Hide { scope, .. } | Change::Unhide { scope, .. } | Change::Purge { scope, .. } => {
                scope.table()
            }
            _ => None,
        });
        tables.map(|(database, table)| Part::table(database, table))
    }
}

/// One step of an [`Intent`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Creates the database unless it exists, with one shard on the active member that has fewest.
    EnsureDatabase {
        name: String,
    },
    Past(Box<crate::PastChange>),
    /// Creates whichever of the database, the table and the columns are missing.
    EnsureTable {
        database: String,
        table: String,
        columns: Vec<(String, ColumnKind)>,
    },
    DropDatabase {
        database: DatabaseId,
    },
    /// Also takes its name out of every token, so that none reaches the next database of that name.
    /// [`Catalog::drop_family`] makes the intent that drops its policies too.
    DropDatabaseAndGrants {
        database: DatabaseId,
    },
    DropTable {
        database: DatabaseId,
        table: TableId,
    },
    /// Adds a member, replacing any of the same name, if the roster's latest run of that name is still
    /// `follows`. Otherwise the delayed join of a dead run could replace a live one. `Log::join` sends it.
    Join {
        node: NodeInfo,
        follows: Option<Incarnation>,
        level: Level,
        joined_at: i64,
        nonce: u64,
    },
    /// Marks a member as draining.
    Drain {
        member: Incarnation,
    },
    /// Removes a member at its own wish. Its shards have no owner until they are assigned.
    Leave {
        member: Incarnation,
    },
    /// Removes a member that is thought dead. Its shards have no owner until they are assigned.
    Evict {
        member: Incarnation,
    },
    /// Takes the name of a retired node off the roster.
    Forget {
        name: String,
    },
    /// Gives a shard to a member under a new epoch, if its epoch is still `expected`.
    /// With `home: None` its home stays as it is.
    Assign {
        shard: ShardId,
        expected: Epoch,
        owner: Incarnation,
        home: Option<String>,
    },
    /// Replaces a shard with two, below and from `at`, each at home with its owner.
    Split {
        shard: ShardId,
        expected: Epoch,
        at: Position,
        owners: [Incarnation; 2],
    },
    /// Replaces adjoining shards, each at an expected epoch, with children that begin at the given positions and are
    /// at home with their owners. The requester must know that no parent's manifest names any of `forgotten`.
    Reshard {
        parents: Vec<(ShardId, Epoch)>,
        forgotten: Vec<ShardId>,
        children: Vec<(Position, Incarnation)>,
    },
    /// The same for all of a database's shards, whose children are in the order that `groups` make. Which order their
    /// positions name is passed over.
    Repartition {
        parents: Vec<(ShardId, Epoch)>,
        forgotten: Vec<ShardId>,
        groups: Vec<Group>,
        children: Vec<(Position, Incarnation)>,
    },
    /// Raises the committed level, if every member supports it. A hold refuses it unless
    /// `despite_hold`, which is for an operator's explicit order.
    Raise {
        level: Level,
        despite_hold: bool,
    },
    /// A step in lowering the level.
    Descend(crate::DescentStep),
    /// Stops the level from rising automatically.
    Hold,
    /// Ends a hold.
    Resume,
    /// Puts or deletes an attachment: a record that only stores a value under its type, scope and key.
    Attach(Record),
    /// Sets how long a table's data is kept, or with `table: None` a database's. With `retention: None` a
    /// table follows its database, and a database keeps data for ever. So does `Duration::MAX`.
    /// `now` is a time that has passed: what has expired by then stays so under a longer period.
    SetRetention {
        database: DatabaseId,
        table: Option<TableId>,
        retention: Option<Duration>,
        now: i64,
    },
    /// Drops a field and its values. A later write may use the name again, with any type.
    DropField {
        database: DatabaseId,
        table: TableId,
        column: ColumnId,
    },
    /// [`Self::DropField`] for many fields, at the cost of one.
    DropFields {
        database: DatabaseId,
        table: TableId,
        columns: ColumnSet,
    },
    /// Gives a field a name that is not in use.
    RenameField {
        database: DatabaseId,
        table: TableId,
        column: ColumnId,
        name: String,
    },
    /// Deletes the matching rows that were written before it. `nonce` is random for each request.
    DeleteRows {
        database: DatabaseId,
        table: TableId,
        rows: RowFilter,
        nonce: u64,
    },
    /// Forgets a database's row deletions up to those of entry `through`. The requester must know that every
    /// shard has carried them out.
    RetireDeletes {
        database: DatabaseId,
        through: Sequence,
    },
    /// Drops a database, table or field, and keeps its data until the wall time `until`. A database's
    /// name is taken out of the tokens unless `keep_tokens`. [`Catalog::undoable`] makes these.
    Hide {
        scope: Scope,
        until: i64,
        keep_tokens: bool,
    },
    /// Undoes a [`Self::Hide`], under a name that is not in use.
    Unhide {
        scope: Scope,
        name: String,
    },
    /// Destroys what was hidden, if it still is and with this `until`.
    Purge {
        scope: Scope,
        until: i64,
    },
    /// Has queries follow a shorter retention. The next [`Self::SetRetention`] or `Shorten` takes its place.
    Shorten {
        database: DatabaseId,
        table: Option<TableId>,
        shortening: Shortening,
    },
    /// Turns a shortening into a [`Self::SetRetention`], if it is still there and with this `until`.
    CarryOutShortening {
        database: DatabaseId,
        table: Option<TableId>,
        until: i64,
        now: i64,
    },
    /// Adds a token whose name is not in use. [`Token::creation`] picks between this and the next.
    CreateToken(Token),
    CreateTokenWithTerms {
        token: Token,
        terms: Terms,
    },
    /// Notes who asked for the other changes of this intent.
    Record(Deed),
    RevokeToken {
        hash: TokenHash,
    },
    /// Sends a shard's writes to a stream from now on. Its owner under `expected` has stopped taking batches for
    /// good, and has given all their verdicts.
    SwitchToStream {
        shard: ShardId,
        expected: Epoch,
    },
    /// Ends a stream's open generation before slot `end`, and opens the next. Either a seal lies there, or its
    /// writer has stopped with every slot settled. Those of the handoffs that are still possible are made.
    EndGeneration {
        stream: StreamId,
        generation: u64,
        end: u64,
        sealed: bool,
        writer: Incarnation,
        handoffs: Vec<Handoff>,
    },
    /// Records the plan, and opens as many streams as it lacks.
    PlanStreams(crate::StreamPlan),
    /// The writer of the open generation says that every row in these runs of slots is in a segment.
    FreeSlots {
        stream: StreamId,
        generation: u64,
        runs: Vec<(u64, u64)>,
    },
    /// The writer of the open generation says that every row before `floor` is in a segment.
    RaiseFloor {
        stream: StreamId,
        generation: u64,
        floor: u64,
    },
    Rollup {
        database: DatabaseId,
        change: RollupChange,
    },
    /// Changes a view or a table without time.
    Asset {
        database: DatabaseId,
        name: String,
        change: crate::AssetChange,
    },
    Site(crate::SiteChange),
    /// Removes a stream that carries nothing.
    CloseStream {
        stream: StreamId,
    },
}

/// Why an intent was not granted. None of it was applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// A column exists with another kind.
    #[error("column '{column}' of table '{table}' is {existing}, not {wanted}")]
    ColumnConflict { table: String, column: String, existing: ColumnKind, wanted: ColumnKind },
    /// The request can never succeed as it is, such as one with a malformed name.
    #[error("{0}")]
    Invalid(String),
    /// It would take the number of databases, tables or columns past the limit.
    #[error("{0}")]
    Limit(String),
    /// What it refers to does not exist, or no longer does.
    #[error("{0} does not exist")]
    NotFound(String),
    /// The sender, or a member that it names, is not one.
    #[error("incarnation {0} is not a member of the cluster")]
    NotMember(Incarnation),
    /// The shard was assigned or split since the sender looked.
    #[error("shard {0} has been reassigned")]
    Moved(ShardId),
    /// It needs a record above the committed level.
    #[error("{0}")]
    Gated(Gate),
    /// The joiner's binary is older than the cluster allows.
    #[error(
        "this binary supports feature level {supported}, but the cluster has committed to level \
         {committed}; run a newer release"
    )]
    BinaryTooOld { supported: Level, committed: Level },
    /// Some members do not support the level.
    #[error("cannot raise the feature level to {level}: held back by {}", Blockers(blockers))]
    RaiseBlocked { level: Level, blockers: Vec<Blocker> },
    /// An operator holds the level.
    #[error("the feature level is on hold")]
    Held,
    /// Another run of the joiner's name has joined since the joiner looked.
    #[error("another node has just joined under this name")]
    Overtaken,
    /// The name that it would give something is taken.
    #[error("{0} already exists")]
    Exists(String),
    /// The site is not, or soon will not be, the primary.
    #[error("{0}")]
    Closed(String),
}

/// A feature that the committed level does not allow yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gate {
    pub feature: String,
    pub required: Level,
    pub committed: Level,
    /// The members whose binaries are below `required`.
    pub blockers: Vec<Blocker>,
    pub held: bool,
}

/// A member whose binary holds the level back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blocker {
    pub name: String,
    pub version: String,
    pub level: Level,
}

impl Gate {
    /// Whether an error's `message` is that of a gate. Errors reach the ports only as text.
    pub fn is_told_by(message: &str) -> bool {
        message.contains(" needs feature level ")
    }
}

impl fmt::Display for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { feature, required, committed, blockers, held } = self;
        if required <= committed {
            return write!(f, "{feature} needs feature level {required}, and the level is being lowered");
        }
        write!(f, "{feature} needs feature level {required}, but the cluster is at level {committed}; ")?;
        if !blockers.is_empty() {
            write!(f, "held back by {}", Blockers(blockers))
        } else if *held {
            f.write_str("every node supports it, but the level is on hold: run `windlass upgrade finalize`")
        } else {
            f.write_str(
                "every node supports it: wait for the level to rise, or run `windlass upgrade finalize`",
            )
        }
    }
}

/// Names the first few blockers, so that a message stays readable in a large cluster.
struct Blockers<'a>(&'a [Blocker]);

impl fmt::Display for Blockers<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_NAMED: usize = 10;
        for (index, Blocker { name, version, level }) in self.0.iter().take(MAX_NAMED).enumerate() {
            let separator = if index == 0 { "" } else { ", " };
            write!(f, "{separator}{name} (version {version}, level {level})")?;
        }
        match self.0.len().saturating_sub(MAX_NAMED) {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}
