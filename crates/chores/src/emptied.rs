//! Deleting the files of dropped databases, and remembering which have none left.
//!
//! ```text
//! cluster/emptied   seal | count | for each run of IDs: its first, its length
//! ```
//!
//! The object is a hint, which spares each new coordinator a listing for every database that was ever dropped.

use std::collections::BTreeSet;

use windlass_base::{DatabaseId, DecodeError, Reader, Seal, Writer};
use windlass_catalog::Catalog;
use windlass_catalog::records::MANIFEST_V2;
use windlass_shard::{Error, Files};

const KEY: &str = "cluster/emptied";
/// An owner that was paused may flush at any later time, so each pass looks at this many emptied databases again.
const SECOND_LOOKS: usize = 4;

/// `emptied` is `None` until the hint has been read. Returns whether nothing is left. A database counts as emptied once a
/// pass finds nothing, since its owner's last flush may come late.
pub(crate) async fn empty_dropped_databases(
    files: Files<'_>,
    catalog: &Catalog,
    emptied: &mut Option<BTreeSet<DatabaseId>>,
) -> Result<bool, Error> {
    let known = |&id: &DatabaseId| catalog.database(id).is_some() || catalog.is_database_dropped(id);
    let lenders: BTreeSet<_> =
        catalog.databases().filter_map(|it| it.borrower()).flat_map(|it| it.lenders).collect();
    // The past's janitor looks after a folder in which a restored database has segments.
    let is_unwanted = |&id: &DatabaseId| catalog.is_database_dropped(id) && !lenders.contains(&id);
    let dropped: Vec<_> = (1..).map(DatabaseId).take_while(known).filter(is_unwanted).collect();
    if dropped.is_empty() {
        return Ok(true);
    }
    let seal = Seal { magic: *b"WLEM", level: MANIFEST_V2.level(), cluster: files.cluster };
    let emptied = match emptied {
        Some(emptied) => emptied,
        None => {
            let object = files.bucket.get(KEY).await?;
            let runs =
                object.and_then(|object| decode(seal.open(&object.body).ok()?.1).ok()).unwrap_or_default();
            let is_named = |id: &&DatabaseId| {
                let run = runs[..runs.partition_point(|run| run.0 <= id.0)].last();
                run.is_some_and(|&(first, length)| id.0.saturating_sub(first) < length)
            };
            emptied.insert(dropped.iter().filter(is_named).copied().collect())
        }
    };
    let before = emptied.clone();
    for _ in 0..SECOND_LOOKS {
        emptied.remove(&dropped[files.env.random() as usize % dropped.len()]);
    }
    for &database in &dropped {
        if !emptied.contains(&database) {
            let listed = files.of_database(database).await?;
            if listed.is_empty() {
                emptied.insert(database);
            }
            files.delete_from_both_tiers(listed).await;
        }
    }
    if *emptied != before {
        files.bucket.put(KEY, seal.wrap(|out| encode(emptied, out)).into()).await?;
    }
    Ok(emptied.len() == dropped.len())
}

fn encode(emptied: &BTreeSet<DatabaseId>, out: &mut Vec<u8>) {
    let ids = Vec::from_iter(emptied);
    out.put_list(Vec::from_iter(ids.chunk_by(|a, b| a.next() == **b)), |out, run| {
        out.put_varint(*run[0]);
        out.put_count(run.len());
    });
}

/// Later releases may append to it.
fn decode(body: &[u8]) -> Result<Vec<(u32, u32)>, DecodeError> {
    Reader::new(body).list(|input| Ok((input.varint()?, input.varint()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hint_is_pinned() {
        let mut body = Vec::new();
        encode(&[2, 3, 4, 9].map(DatabaseId).into(), &mut body);
        assert_eq!((&body[..], decode(&body)), (&[2, 2, 3, 9, 1][..], Ok(vec![(2, 3), (9, 1)])));
    }
}
