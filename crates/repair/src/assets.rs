//! Checking the indexes and pages of tables without time.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_assets::{Place, fault_in, pages_listed_in};
use windlass_catalog::{AssetTable, Database};
use windlass_files::{Damage, Error};

use super::census::{Census, READS_AT_ONCE};
use super::reading::Read;
use super::{Finding, Object, Report, Rows};

/// Rows are never given up one page at a time, since a node that has the page in its cache would still show them.
pub(super) const WAY_OUT: &str =
    "no backup that was given has it; TRUNCATE its table and load that again, or drop it";

/// An index has no sizes of pages, so even a quick check reads them.
pub(super) async fn check(census: &Census, report: &mut Report) -> Result<(), Error> {
    let tables =
        census.catalog.databases().flat_map(|database| database.asset_tables().map(move |it| (database, it)));
    for (database, table) in Vec::from_iter(tables) {
        let Some(index) = table.rows.index.map(|file| Place::of(&table, file)) else { continue };
        let (cluster, mut note) =
            (census.catalog.cluster(), |damage| report.findings.push(finding(database, &table, damage)));
        let pages = read(census, index, |object| pages_listed_in(cluster, index, object)).await?;
        let pages = pages.map_err(&mut note).unwrap_or_default();
        let reads = pages.iter().map(|&page| {
            read(census, page, move |object| fault_in(cluster, page, object).map_or(Ok(()), Err))
        });
        let reads: Vec<_> = stream::iter(Vec::from_iter(reads)).buffered(READS_AT_ONCE).try_collect().await?;
        reads.into_iter().filter_map(Result::err).for_each(note);
        report.needed.extend(pages.into_iter().chain([index]).map(Place::key));
    }
    Ok(())
}

async fn read<T>(
    census: &Census,
    place: Place,
    open: impl Fn(&Bytes) -> Result<T, String>,
) -> Result<Result<T, Damage>, Error> {
    let key = place.key();
    Ok(match census.read_object(&key).await? {
        Read::Found(object) => open(&object).map_err(|why| Damage::unreadable(key, why)),
        Read::Gone => Err(Damage::missing(key)),
        Read::Withheld(why) => Err(Damage::unreadable(key, why)),
    })
}

fn finding(database: &Database, table: &AssetTable, damage: Damage) -> Finding {
    let rows =
        Rows { database: database.name.to_string(), tables: Some(vec![table.name.clone()]), time: None };
    Finding { damage, holds: vec![rows], object: Object::Asset }
}
