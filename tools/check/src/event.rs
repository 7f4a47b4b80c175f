//! What a history is made of. One event is one line of `history.jsonl`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::keys::Table;

/// Microseconds since the Unix epoch, from one monotonic clock.
pub type Time = u64;
/// Unique in a run. A line writes its ID into both of its fields, `a` and `b`.
pub type LineId = u64;
pub type RequestId = u64;

/// What is promised: the numbered promises, and the rules around them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// An acknowledged point is in every later query, once, where it was written.
    P1,
    /// One total order of catalog records.
    P2,
    /// No member is below the committed level, and what is above it is refused clearly.
    P3,
    /// A query's catalog is as new as its data's.
    P4,
    /// A write succeeds or fails cleanly, in time, with one of the four statuses.
    P5,
    /// A write sent after another was acknowledged wins for good.
    P6,
    /// No request to a ready node fails while nothing unplanned is going on.
    P7,
    /// A restore to a past time shows a state that the cluster really had.
    P8,
    /// A feed delivers every acknowledged row and no refused one, each series in the order in which it took effect.
    P9,
    /// One write takes effect once: what was shown and then replaced does not come back.
    Once,
    /// 400 lists exactly the bad lines, and they leave nothing behind.
    Status400,
    /// After 503 no point of the request is ever seen.
    Status503,
    /// A line is saved whole or not at all.
    WholeLines,
    /// What a query has shown stays.
    Durable,
    /// An aggregate or a filter agrees with the rows.
    Derived,
    /// What is dropped or deleted stays away, and takes nothing else with it.
    Erasure,
    /// Service returns by itself, and no process dies of its own accord.
    Recovery,
    /// A node to which nothing was done is not evicted.
    Bystanders,
    /// A node on the wrong or an emptied bucket does not serve.
    Bucket,
    /// A backup holds every point that was acknowledged before it began.
    Backup,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    pub id: LineId,
    pub slot: u32,
    /// Also writes its ID into a new column, `c<ID>`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub new_column: bool,
    /// Can never be valid, and names a column or table `ghost_<ID>`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bad: bool,
}

/// Which node a request went to and when.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Call {
    pub node: usize,
    /// Whether the node was reporting ready.
    pub ready: bool,
    /// Whether it carried a scoped token, and not the operator's.
    #[serde(default)]
    pub scoped: bool,
    pub start: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status {
        code: u16,
        retry_after: bool,
        bad_lines: Vec<usize>,
        text: String,
    },
    /// The connection was refused, so the node never saw the request.
    NotSent,
    /// No answer came.
    Lost(String),
}

/// One row of a result: its slot, `a`, `b`, and the IDs in its new columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row(pub u32, pub Option<LineId>, pub Option<LineId>, pub Vec<LineId>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Rows(Vec<Row>),
    /// The node says that there is no such table or database.
    Unknown(String),
    /// A row that no client could have written.
    Garbled(String),
    Failed(Answer),
}

impl Outcome {
    pub fn is_answer(&self) -> bool {
        !matches!(self, Self::Failed(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    #[serde(default)]
    pub version: String,
    pub level: u64,
    pub incarnation: u64,
}

/// What a restore showed of one client's numbered lines, each of which it sent after the last was acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    pub rows: usize,
    pub first_missing: usize,
    /// When that one was, if it has been.
    pub acknowledged: Option<Time>,
    /// When the last one that it showed was first sent.
    pub last_sent: Option<Time>,
}

/// A request that needs the past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rewind {
    Restore,
    Undelete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lowering {
    /// Recorded before the order is sent.
    Ordered,
    Abandoned,
    /// The level has fallen.
    Done,
}

/// A time in which every disk of the store is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    Begun,
    SparedThePast,
    /// It is over, and a node has logged that it shortened the past for lack of room, which may end cursors.
    ShortenedThePast,
}

/// One node's answer to `GET /api/cluster`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub sequence: u64,
    pub digest: String,
    pub committed_level: u64,
    /// The entry that last lowered the level.
    #[serde(default)]
    pub lowered_at: Option<u64>,
    pub coordinator: Option<String>,
    pub nodes: Vec<Member>,
    /// The writers of the open streams.
    #[serde(default)]
    pub writers: Vec<String>,
}

/// One who follows a database's change feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Consumer {
    pub database: u8,
    pub lags: bool,
}

impl std::fmt::Display for Consumer {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "the {} consumer of check_{}", if self.lags { "lagging" } else { "prompt" }, self.database)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// Recorded before the first byte leaves. A resend is a new request with the same lines.
    Sent {
        request: RequestId,
        call: Call,
        database: u8,
        lines: Vec<Line>,
        all_or_nothing: bool,
    },
    Answered {
        request: RequestId,
        answer: Answer,
    },
    Read {
        call: Call,
        table: Table,
        slots: Range<u32>,
        outcome: Outcome,
    },
    /// A query of a cluster restored from a backup. The call starts when the backup began.
    Restored {
        call: Call,
        table: Table,
        outcome: Outcome,
    },
    /// What databases showed that were restored to one time of their cluster's past.
    Rewound {
        at: Time,
        chains: Vec<Chain>,
    },
    /// `at` is the time of the state that it needed.
    RewindFailed {
        rewind: Rewind,
        call: Call,
        at: Time,
        status: Option<u16>,
        text: String,
    },
    /// An answer of the change feed. The first is to a request without a cursor.
    Followed {
        consumer: Consumer,
        call: Call,
        is_first: bool,
        rows: Vec<Row>,
        has_caught_up: bool,
    },
    /// With another status than 503.
    FeedFailed {
        consumer: Consumer,
        code: u16,
        text: String,
    },
    Viewed {
        node: usize,
        view: View,
    },
    /// The names in a database's catalog that start with `ghost_`.
    Ghosts {
        database: u8,
        ids: Vec<LineId>,
    },
    /// A table from which something was erased, as it should be and as a query showed it.
    Erased {
        erasure: String,
        table: String,
        expected: serde_json::Value,
        actual: serde_json::Value,
    },
    /// An aggregate or a filter, as it follows from rows that stood still and as it was answered.
    Derived {
        database: u8,
        sql: String,
        expected: serde_json::Value,
        actual: serde_json::Value,
    },
    /// An unplanned fault begins. The `silenced` nodes cannot be expected to answer in time.
    Fault {
        what: String,
        silenced: Vec<usize>,
    },
    /// The bucket has lost or garbled these slots, manifests or segments. A query or a feed may fail with 500 if it names one.
    Spoiled(Vec<String>),
    Lowering(Lowering),
    /// Whether, from now on, any node's clock may differ from the checker's.
    WrongClocks(bool),
    /// Whether, from now on, the store's does too, so that no process knows the checker's time.
    AllClocksWrong(bool),
    /// True as most of the store's processes are stopped, and false once every node serves again.
    StoreStopped(bool),
    /// Whether, from now on, any disk of the store may be full.
    FullDisks(bool),
    Shortage(Shortage),
    /// All faults are healed and every node serves again.
    Calm,
    /// A process, the checker or the whole machine has just got going again. It excuses nothing.
    Stalled {
        who: String,
        millis: u64,
        seen: String,
    },
    /// A node says that it has done something so many more times.
    Counted {
        what: String,
        count: u64,
    },
    /// Something planned, for whoever reads the history.
    Note(String),
    /// A violation that the driver of the faults saw directly.
    Broken {
        promise: Promise,
        what: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub at: Time,
    pub event: Event,
}
