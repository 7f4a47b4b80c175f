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
}

/// Which of those the primary had not made too.
#[derive(Serialize, Deserialize)]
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
