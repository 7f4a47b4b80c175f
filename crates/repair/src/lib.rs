//! Checking a whole bucket, and mending it, from outside the cluster.
//!
//! Neither needs the cluster to stop. Objects come and go while it runs, so a fault counts only if it is found twice,
//! the second time by a catalog and manifests that were read after the first. A repair changes a manifest by
//! compare-and-set, and its owner takes the change up.

mod ancestors;
mod assets;
mod backed_up;
mod census;
mod copies;
mod figures;
mod gaps;
mod give_up;
mod history;
mod kept;
mod logs;
mod lost_end;
mod needs;
mod reading;
mod rebuild;
mod recover;
mod repair;
mod restored;
mod segments;
mod slots;
mod strays;
mod unflushed;
mod whole;

use std::collections::BTreeSet;
use std::fmt;

use windlass_base::{DatabaseId, Env, Level, ShardId, TableId};
use windlass_blob::Bucket;
use windlass_catalog::LOWEST_LEVEL;
use windlass_files::wal::format::Identity;
use windlass_files::{Damage, Error};
use windlass_manifest::Part;
use windlass_scan::TimeRange;
pub use windlass_segment::Rival;
use windlass_stream::slot::SlotId;

use self::census::Census;
pub use self::census::Replay;
pub use self::history::{Kinship, cluster_of, kinship, last_catalog, last_run};
pub use self::logs::ends::has_unvouched_wals;
pub use self::logs::front::mark_lost_wal_objects;
pub use self::needs::{Needs, dropped_folders, fault_in, is_after_cut, needs, old_manifests};
pub use self::recover::{Rivals, SetAside};
pub use self::repair::{Outcome, Repair};
pub use self::restored::mark_ends;
pub use self::slots::seal_streams;
pub use self::whole::require_whole;
pub use windlass_clock::time_passed;
pub use windlass_cuts::keys::marked_segment;

/// How closely segments are checked. Everything else is always read whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// That each exists and has its size.
    Listings,
    /// Every checksum.
    Contents,
}

/// Why a check or a repair could not be finished.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unfinished(String);

impl From<Error> for Unfinished {
    fn from(error: Error) -> Self {
        Self(error.to_string())
    }
}

#[derive(Debug, Default)]
pub struct Report {
    /// What is wrong with the catalog. The rest then goes by its checkpoint, and names no tables.
    pub catalog_fault: Option<String>,
    pub shards: usize,
    pub segments: usize,
    pub segment_bytes: u64,
    /// WAL objects that may hold rows which are in no segment.
    pub wal_objects: usize,
    /// The feature level that it takes to read the shards' manifests and all that they list.
    pub level: Level,
    /// In key order.
    pub findings: Vec<Finding>,
    /// The keys of the segments, WAL objects and pages that are needed.
    needed: BTreeSet<String>,
}

/// An object that is needed, and is missing or damaged.
#[derive(Clone, Debug)]
pub struct Finding {
    pub damage: Damage,
    /// What cannot be read for want of it.
    pub holds: Vec<Rows>,
    object: Object,
}

#[derive(Clone, Debug)]
enum Object {
    Manifest(ShardId),
    /// The manifest of a shard whose heirs all have their own.
    Ancestor(ShardId),
    Segment(DatabaseId, Box<Part>),
    /// A segment that this database has replaced, and its past needs.
    Kept(DatabaseId),
    Wal(Identity),
    Slot(SlotId),
    Seal,
    /// A page or the index of a table without time.
    Asset,
}

/// Rows that an object may have held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows {
    pub database: String,
    /// `None` stands for all its tables.
    pub tables: Option<Vec<String>>,
    /// `None` for rows in a WAL or a manifest, whose times are not known.
    pub time: Option<TimeRange>,
}

impl Report {
    pub fn is_sound(&self) -> bool {
        self.catalog_fault.is_none() && self.findings.is_empty()
    }
}

/// Checks the catalog and every object that it leads to. This writes nothing.
pub async fn verify(env: &Env, bucket: &Bucket, depth: Depth) -> Result<Report, Unfinished> {
    Ok(verify_with(&mut Census::take(env, bucket).await?, depth).await?)
}

/// Whether `key` names a segment.
pub fn is_segment(key: &str) -> bool {
    windlass_files::layout::database_of(key).is_some() && windlass_manifest::FileId::parse(key).is_some()
}

async fn verify_with(census: &mut Census, depth: Depth) -> Result<Report, Error> {
    let mut report = check(census, depth, None).await?;
    report.findings.extend(ancestors::check(census).await?);
    kept::check(census, depth, None, &mut report).await?;
    if !report.findings.is_empty() {
        let suspects: BTreeSet<_> = report.findings.iter().map(|it| it.damage.key.clone()).collect();
        census.refresh().await?;
        let mut again = check(census, depth, Some(&suspects)).await?;
        kept::check(census, depth, Some(&suspects), &mut again).await?;
        report.findings = again.findings;
        report.findings.extend(ancestors::check(census).await?);
        report.findings.retain(|finding| suspects.contains(&finding.damage.key));
        report.findings.sort_by(|a, b| a.damage.cmp(&b.damage));
    }
    Ok(report)
}

/// With `only`, other segments and slots may be left unread.
async fn check(census: &Census, depth: Depth, only: Option<&BTreeSet<String>>) -> Result<Report, Error> {
    let (catalog_fault, shards) = (census.catalog_fault.clone(), census.catalog.shards().len());
    let mut report = Report { catalog_fault, shards, findings: census.lost_manifests(), ..Report::default() };
    report.level = census.sound().map(|(_, manifest)| manifest.level()).fold(LOWEST_LEVEL, Level::max);
    // The WAL first, since it is trimmed within a minute or so.
    logs::check(census, &mut report).await?;
    slots::check(census, only, &mut report).await?;
    segments::check(census, depth, only, &mut report).await?;
    assets::check(census, &mut report).await?;
    census.check_pairing().await?;
    Ok(report)
}

impl Census {
    /// The rows of those tables that `has` picks, unless there is no such table any more.
    fn rows(
        &self,
        database: DatabaseId,
        has: impl Fn(TableId) -> bool,
        time: Option<TimeRange>,
    ) -> Option<Rows> {
        let name = self.catalog.database(database)?.name.to_string();
        let Some(tables) = self.tables_of(database) else {
            return Some(Rows { database: name, tables: None, time });
        };
        let picked: Vec<_> =
            tables.iter().filter(|table| has(table.id)).map(|table| table.name.to_string()).collect();
        (!picked.is_empty()).then_some(Rows { database: name, tables: Some(picked), time })
    }
}

/// Adds rows to a list that does not have them yet.
fn add_rows(list: &mut Vec<Rows>, rows: Option<Rows>) {
    list.extend(rows.filter(|rows| !list.contains(rows)));
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.damage.key, self.damage.fault)?;
        if matches!(self.object, Object::Kept(_)) { write!(f, "; {}", kept::COST) } else { Ok(()) }
    }
}
