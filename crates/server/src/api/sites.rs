//! The documents of `/api/standby`.

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct SiteView {
    /// `primary`, `standby` or `superseded`.
    pub role: String,
    /// Of this site if it is a standby, and else of its standby that is furthest behind. Null if none is known.
    pub lag_seconds: Option<f64>,
    /// That standby has every write that was acknowledged before this time.
    pub as_of: Option<String>,
    /// This site, or those that follow it.
    pub standbys: Vec<FollowerView>,
    /// The last, or the one that superseded this site.
    pub promotion: Option<PromotionView>,
    /// Empty at the primary.
    pub primary_urls: Vec<String>,
    /// Why a standby is not following.
    pub problem: Option<String>,
    /// For people, and only for an operator: the erasures that a promotion has made, and whose rows are still stored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct FollowerView {
    pub site: String,
    pub lag_seconds: Option<f64>,
    pub as_of: Option<String>,
    pub nodes: Vec<SiteNodeView>,
}

#[derive(Serialize, Deserialize)]
pub struct SiteNodeView {
    pub name: String,
    pub url: String,
    pub version: String,
    pub level: u16,
}

#[derive(Serialize, Deserialize)]
pub struct PromotionView {
    pub term: u32,
    /// It was a switch, and lost nothing.
    pub planned: bool,
    /// The new primary has every write that was acknowledged before this time.
    pub as_of: String,
}

#[derive(Serialize, Deserialize)]
pub struct ContactView {
    pub cluster_id: String,
    pub peer_address: String,
}

/// What a superseded site has that the primary may lack.
#[derive(Serialize, Deserialize)]
pub struct StrandedView {
    pub term: u32,
    pub since: String,
    pub databases: Vec<StrandedDatabase>,
    /// For people.
    pub changes: Vec<String>,
    /// The names of the tokens that those have made.
    #[serde(default)]
    pub new_tokens: Vec<String>,
    /// Its revocations and final erasures, as the primary takes them. Null if there are none.
    #[serde(default)]
    pub withdrawals: Option<String>,
    /// The same for a primary of release 0.9.0, if that differs.
    #[serde(default)]
    pub older_withdrawals: Option<OlderWithdrawals>,
    /// The databases that it has dropped since, and could bring back.
    #[serde(default)]
    pub dropped: Vec<StrandedDatabase>,
    /// The tables with rows that no feed has.
    #[serde(default)]
    pub whole_tables: Vec<WholeTable>,
    #[serde(default)]
    pub figures: Vec<StrandedFigures>,
    /// The dropped databases that have such tables or figures.
    #[serde(default)]
    pub out_of_reach: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct OlderWithdrawals {
    pub withdrawals: String,
    /// They lack what a period has erased.
    pub lack_periods: bool,
}

#[derive(Serialize, Deserialize)]
pub struct WholeTable {
    pub database: String,
    pub table: String,
    pub has_time: bool,
}

/// The buckets of a rollup before the time `before`, whose raw rows are gone.
#[derive(Serialize, Deserialize)]
pub struct StrandedFigures {
    pub database: String,
    pub table: String,
    pub rollup: String,
    /// Of a bucket, in nanoseconds.
    pub width: i64,
    pub before: i64,
}

/// What a primary says of [`StrandedView::withdrawals`] that its release cannot read.
pub const UNREADABLE_WITHDRAWALS: &str = "the body is not as `standby rejoin` sends it";

/// Which of those the primary had not made too.
#[derive(Default, Serialize, Deserialize)]
pub struct WithdrawnView {
    /// The names of the tokens that it has now revoked.
    pub revoked: Vec<String>,
    /// For people. They have been made only if that was asked for.
    pub erasures: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct StrandedDatabase {
    pub name: String,
    /// Null if it was made after the promotion.
    pub shared_id: Option<u32>,
    /// A restore has made it since, so its stranded rows are only a part of it.
    #[serde(default)]
    pub is_copy: bool,
    /// Its ID at the old site, if it is dropped there.
    #[serde(default)]
    pub dropped_id: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct LinesView {
    pub lines: String,
    /// Null after the last.
    pub cursor: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct MergedView {
    pub written: usize,
    /// The lines that could not be placed.
    pub left: String,
    pub reason: Option<String>,
    /// The database's name at the primary, if that is another by now.
    #[serde(default)]
    pub renamed: Option<String>,
}
