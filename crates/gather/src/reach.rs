//! Which shards a scan must visit.

use std::sync::Arc;

use windlass_base::ColumnId;
use windlass_catalog::{Database, Shard};
use windlass_scan::{Comparison, Literal, Predicate, Scan, Test};

/// The shards that may have rows for a scan, in range order. There is at least one.
pub fn shards_for(database: &Database, scan: &Scan) -> Vec<Arc<Shard>> {
    let mut shards = of_named_values(database, scan);
    if let Some(stripe) = scan.stripe.filter(|_| shards.len() > 1) {
        let first = shards[0].clone();
        shards.retain(|shard| shard.places(scan.table).and_then(|it| it.and(&stripe.places())).is_some());
        shards.extend(shards.is_empty().then_some(first));
    }
    shards
}

fn of_named_values(database: &Database, scan: &Scan) -> Vec<Arc<Shard>> {
    let all = database.shards_of_table(scan.table);
    let group = database.order().group_of(scan.table).filter(|_| all.len() > 1);
    let Some((group, values)) =
        group.and_then(|(group, tag)| Some((group, named_values(&scan.filters, tag)?)))
    else {
        return all.to_vec();
    };
    let mut shards: Vec<_> = values.iter().flat_map(|value| database.shards_of_value(group, value)).collect();
    shards.extend(all.first().filter(|_| values.is_empty()));
    shards.sort_by_key(|shard| shard.range.start);
    shards.dedup_by_key(|shard| shard.id);
    shards.into_iter().cloned().collect()
}

/// Values of which a tag must have one for a row to pass all of `filters`, if they imply any.
pub fn named_values(filters: &[Predicate], tag: ColumnId) -> Option<Vec<&str>> {
    filters.iter().filter_map(|filter| named_by(filter, tag)).min_by_key(Vec::len)
}

fn named_by(filter: &Predicate, tag: ColumnId) -> Option<Vec<&str>> {
    let literals = match filter {
        Predicate::And(parts) => return named_values(parts, tag),
        Predicate::Or(parts) => {
            return parts
                .iter()
                .map(|part| named_by(part, tag))
                .collect::<Option<Vec<_>>>()
                .map(|it| it.concat());
        }
        Predicate::Test(column, _) if column.id != tag => return None,
        Predicate::Test(_, Test::Compare(Comparison::Equal, literal)) => std::slice::from_ref(literal),
        Predicate::Test(_, Test::In(literals) | Test::Sorted { literals, is_in: true }) => literals,
        Predicate::Test(..) => return None,
    };
    literals.iter().map(|it| if let Literal::Text(text) = it { Some(text.as_str()) } else { None }).collect()
}
