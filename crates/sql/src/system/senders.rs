//! The tables of the `system` schema by which a bad sender is found.

use std::sync::Arc;

use arrow::datatypes::DataType::{Float64, UInt64, Utf8};
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use windlass_catalog::{TableSchema, TokenLimit};
use windlass_limits::{FUTURE_BEYOND, Sketch, Survey, for_each_series, tags_of};
use windlass_quota::outside;
use windlass_scan::{Aggregate, Output, Scan, TimeRange};

use super::information_schema::for_each_table;
use super::{Asked, Definition, Row, Rows, all_at_once};
use crate::session::Session;
use crate::{Error, Origin, Result};

/// The most tables that `system.growth` names.
const MAX_GROWING: usize = 256;
/// How often a table is scanned again because it has just gained a column.
const MAX_REPLANS: usize = 16;

pub(super) static TABLES: [Definition; 3] = [
    Definition {
        schema: "system",
        name: "series",
        columns: &[("table_name", Utf8), ("series", UInt64), ("future_rows", UInt64)],
        rows: series,
    },
    Definition {
        schema: "system",
        name: "growth",
        columns: &[
            ("database", Utf8),
            ("table_name", Utf8),
            ("new_series", UInt64),
            ("future_rows", UInt64),
            ("silent_nodes", Utf8),
        ],
        rows: growth,
    },
    Definition {
        schema: "system",
        name: "tokens",
        columns: &[
            ("token", Utf8),
            ("points_per_second", Float64),
            ("queries_per_second", Float64),
            ("points", UInt64),
            ("written_bytes", UInt64),
            ("writes", UInt64),
            ("refused_writes", UInt64),
            ("limited_writes", UInt64),
            ("queries", UInt64),
            ("limited_queries", UInt64),
            ("points_per_second_limit", UInt64),
            ("queries_limit", UInt64),
            ("silent_nodes", Utf8),
        ],
        rows: tokens,
    },
];

/// Of what is stored, by scans.
fn series(session: Arc<Session>, asked: &Asked) -> Rows {
    let wanted = ["series", "future_rows"].map(|it| asked.columns.contains(&it));
    for_each_table(session.clone(), asked, move |table| {
        let session = session.clone();
        all_at_once(async move {
            for _ in 0..MAX_REPLANS {
                let Some(table) = session.view.table(&table.name).await? else { return Ok(Vec::new()) };
                if let Some(row) = series_row(&session, &table, wanted).await? {
                    return Ok(vec![row]);
                }
            }
            Err(Error::Unavailable(format!("the table {} keeps gaining columns", table.name)))
        })
    })
}

/// `None` if the table has just changed.
async fn series_row(session: &Session, table: &TableSchema, wanted: [bool; 2]) -> Result<Option<Row>> {
    let (mut sketch, mut future_rows) = (Box::new(Sketch::<16384>::default()), 0);
    if wanted[0] {
        let (tags, scan) = tags_of(table);
        let Some(mut frames) = session.view.scan(&scan).await? else { return Ok(None) };
        while let Some(frame) = frames.try_next().await? {
            for_each_series(table, &tags, &frame, |hash| _ = sketch.add(hash));
        }
    }
    if wanted[1] {
        let min = session.admitted.constants.now.saturating_add(FUTURE_BEYOND.as_nanos() as i64);
        let output =
            Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates: vec![Aggregate::CountRows] };
        let scan =
            Scan { time: TimeRange { min, max: i64::MAX }, output, ..Scan::rows(table.id, Vec::new()) };
        let Some(mut frames) = session.view.scan(&scan).await? else { return Ok(None) };
        while let Some(frame) = frames.try_next().await? {
            future_rows += frame.vectors.iter().flat_map(|it| it.words.iter()).sum::<u64>();
        }
    }
    Ok(Some(vec![(*table.name).into(), sketch.estimate().into(), future_rows.into()]))
}

async fn survey(session: &Session, tables: usize) -> Option<(Survey, ScalarValue)> {
    let survey = outside(session.engine.running.usher.limits()?.survey(tables)).await;
    let silent = Some(survey.silent_nodes.join(", ")).filter(|it| !it.is_empty());
    Some((survey, ScalarValue::Utf8(silent)))
}

/// Of the whole cluster, for each database that the caller may read.
fn growth(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let Some((survey, silent)) = survey(&session, MAX_GROWING).await else { return Ok(Vec::new()) };
        let (catalog, origin) = (session.view.catalog(), &session.admitted.origin);
        origin.list(&catalog)?;
        let may_read = origin.may_read(&catalog);
        let readable = survey.tables.into_iter().filter(|(database, ..)| {
            may_read(&database.name)
                && catalog.database_named(&database.name).is_some_and(|it| it.id == database.id)
        });
        let rows = readable.map(|(database, table, it)| {
            vec![
                (*database.name).into(),
                (*table).into(),
                it.new_series.into(),
                it.future_rows.into(),
                silent.clone(),
            ]
        });
        Ok(rows.collect())
    })
}

fn tokens(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let Some((survey, silent)) = survey(&session, 0).await else { return Ok(Vec::new()) };
        let catalog = session.view.catalog();
        let rows = survey.tokens.into_iter().map(|(token, it)| {
            let name = token.as_ref().map_or(Origin::OPERATOR, |it| &it.name).into();
            let rates = [it.points_per_second(), it.queries_per_second()].map(ScalarValue::from);
            let counts = [
                it.points,
                it.written_bytes,
                it.writes,
                it.refused_writes,
                it.limited_writes,
                it.queries,
                it.limited_queries,
            ];
            let limits = TokenLimit::ALL.map(|limit| catalog.token_limit(&token.as_ref()?.hash, limit));
            let numbers = counts.map(Some).into_iter().chain(limits).map(ScalarValue::UInt64);
            [name].into_iter().chain(rates).chain(numbers).chain([silent.clone()]).collect()
        });
        Ok(rows.collect())
    })
}
