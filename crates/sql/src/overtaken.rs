//! What a scan does whose table has changed, when it is too late to plan again.

use futures::TryStreamExt;
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_scan::{Column, Formula, Output, Predicate, Scan, Test};

use crate::session::{MAX_PLANS, unsettled};
use crate::{Error, Result, View};

pub(crate) fn reads_dropped(scan: &Scan, planned: &TableSchema, current: &TableSchema) -> bool {
    let is_dropped =
        |it: Column| planned.column_by_id(it.id).is_some() && current.column_by_id(it.id).is_none();
    let mut found = scan.formulas.iter().flat_map(Formula::fields).any(is_dropped);
    scan.for_each_input(&mut |column| found |= is_dropped(column));
    found
}

/// Leaves out the series that have a tag which a plan does not know. They were all written after its query began, and
/// would pass for others.
pub fn without_new_tags(planned: &TableSchema, current: &TableSchema) -> Vec<Predicate> {
    let new = current.columns().filter(|it| it.kind == ColumnKind::Tag && it.id >= planned.next_column());
    new.map(|tag| Predicate::Test(Column::tag(tag.id), Test::IsNull)).collect()
}

/// Fails with [`met_new_field`] if a row of `scan`, which has been opened, has a field that the plan does not know and
/// would have read. Shown, that row would be part of a line. Left out, it would take its older fields with it.
pub async fn check_new_fields(
    view: &dyn View,
    scan: &Scan,
    planned: &TableSchema,
    current: &TableSchema,
    is_sought: impl Fn(&str) -> bool,
) -> Result<()> {
    let new = current.columns_from(planned.next_column());
    let tests = Vec::from_iter(
        new.filter(|it| it.kind != ColumnKind::Tag && is_sought(it.name))
            .map(|it| Predicate::Test(Column { id: it.id, kind: it.kind }, Test::IsNotNull)),
    );
    if tests.is_empty() {
        return Ok(());
    }
    let mut search = Scan { output: Output::Rows(Vec::new()), rollup: None, ..scan.clone() };
    search.filters.push(Predicate::Or(tests));
    for _ in 0..MAX_PLANS {
        let Some(mut frames) = view.scan(&search).await? else { continue };
        while let Some(frame) = frames.try_next().await? {
            if !frame.is_empty() {
                return Err(met_new_field());
            }
        }
        return Ok(());
    }
    Err(unsettled())
}

pub fn met_new_field() -> Error {
    Error::Unavailable("a row that the query reads was given a new field while it ran: ask again".into())
}
