//! The catalog as a state machine: its records, its state, and the rules for changing it.
//!
//! ```text
//! Intent ──Draft──► records ──► Entry ──Catalog::apply──► Catalog        (held in full)
//!        validates              └─► per Part ──fold──► Directory, TableSchema (loaded on demand)
//! ```
//!
//! All judgement happens once, in the [`Draft`]. The records it writes state outcomes, with IDs already
//! chosen, so a node applies them without loading the tables they touch.
//!
//! This crate does no I/O and has no clock or randomness. `windlass-log` stores and moves its bytes.

mod announcement;
mod any_value;
mod asset;
mod attachments;
mod audit;
pub mod checkpoint;
mod creation;
mod database;
mod descent;
mod draft;
mod dropped;
mod duty;
mod entry;
mod family;
mod freed;
mod group;
mod happening;
mod hint;
mod hold;
mod intent;
mod intent_wire;
mod limit;
mod lowering;
mod member;
mod names;
mod note;
mod order;
mod part;
mod past;
mod past_deletes;
mod pin;
mod policy;
mod progress;
mod quota;
mod record;
pub mod records;
mod region;
mod reprieve;
mod rollup;
mod rules;
mod schema;
mod shard;
mod site;
mod sought;
mod state;
mod stream;
mod token;
mod undo;
mod unfit;
mod whole;
pub mod wire;
mod withdrawal;
mod zone;

pub use announcement::{Announcement, AnnouncementId, Threat};
pub use any_value::AnyValueMark;
pub use asset::{
    AssetChange, AssetColumn, AssetFile, AssetRows, AssetSchema, AssetTable, AssetType, StoredView, Turn,
};
pub use attachments::Attachments;
pub use audit::{Deed, Fate, MAX_DEEDS, Receipt};
pub use database::{Database, expiry_step};
pub use descent::{Descent, DescentReport, DescentStep, Left};
pub use draft::{Draft, Limits, Loaded, Verdict};
pub use duty::Ailment;
pub use entry::{Author, Entry, ReplayError};
pub use family::goes_with;
pub use happening::{Happened, Happening};
pub use hint::Hint;
pub use hold::{Hold, MAX_HOLDS};
pub use intent::{Blocker, Change, Gate, Intent, Refusal};
pub use limit::{TokenLimit, WriteLimit};
pub use lowering::{LOWEST_LEVEL, Lowering};
pub use member::{Departure, Member, MemberState, NodeInfo, RosterEntry, is_outdated_release};
pub use names::{MAX_NAME_BYTES, check_database_name};
pub use note::Note;
pub use order::{Group, Order, OrderId};
pub use part::{Directory, Part, PartState};
pub use past::{
    Borrower, CURSOR_ENTRIES, Cut, DatabaseCopy, Final, FinalExpiry, Graft, GraftKind, LastWrite, Original,
    PastChange, Settlement, Writes,
};
pub use past_deletes::PastDeletes;
pub use pin::{Pin, PinId, PinKind};
pub use policy::{AUTOGEN, family_of, policy_database, without_autogen};
pub use progress::Progress;
pub use quota::Quota;
pub use record::{RawRecord, Record, RecordId, Records, Scope};
pub use records::{BASE_LEVEL, ColumnSet, SUPPORTED_LEVEL};
pub use region::Region;
pub use reprieve::{Reprieve, SinceCut, UNTIL_TOLD};
pub use rollup::{MAX_ROLLUPS, ROLLUP_WIDTHS, Rollup, RollupChange, RollupTerms};
pub use rules::{
    MAX_DELETE_TAG_BYTES, MAX_DELETES_PER_DATABASE, MAX_DELETES_PER_TABLE, RowDelete, RowFilter, TableRules,
};
pub use schema::{Column, TableSchema};
pub use shard::{Manifested, Position, Shard, ShardRange};
pub use site::{Closure, Promotion, Reach, SiteChange, SiteId, SiteNode, Standby};
pub use sought::{SeriesTest, SeriesText, Sought, SoughtRows};
pub use state::Catalog;
pub use stream::{Destination, Generation, Handoff, HomePlan, Homes, Route, Stream, StreamPlan};
pub use token::{Grant, MAX_TOKENS, Terms, Token, TokenHash};
pub use undo::{Hidden, MAX_UNDOABLE, MAX_UNDOABLE_FIELDS, Shortening};
pub use whole::WholeCatalog;
pub use windlass_batch::{PlaceBy, Places};
pub use withdrawal::{Expired, Withdrawal, Withdrawals, Withdrawn};
