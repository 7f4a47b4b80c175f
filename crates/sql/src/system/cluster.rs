//! The `system` schema: the cluster's nodes, usage and audit trail, and this database's shards, segments and running queries.

use std::sync::Arc;

use arrow::datatypes::DataType::{Boolean, Float64, UInt64, Utf8};
use datafusion::common::ScalarValue;
use windlass_catalog::{Position, Shard};

use super::{Asked, Definition, Rows, all_at_once};
use crate::session::Session;
use crate::table::TIME_TYPE;
use crate::{Ask, Origin, Report};

pub(super) static TABLES: [Definition; 6] = [
    Definition {
        schema: "system",
        name: "nodes",
        columns: &[
            ("name", Utf8),
            ("url", Utf8),
            ("version", Utf8),
            ("level", UInt64),
            ("state", Utf8),
            ("incarnation", UInt64),
            ("joined", TIME_TYPE),
            ("coordinator", Boolean),
            ("shards", UInt64),
        ],
        rows: nodes,
    },
    Definition {
        schema: "system",
        name: "shards",
        columns: &[
            ("shard", UInt64),
            ("owner", Utf8),
            ("home", Utf8),
            ("epoch", UInt64),
            ("range_start", Utf8),
            ("range_end", Utf8),
        ],
        rows: shards,
    },
    Definition {
        schema: "system",
        name: "segments",
        columns: &[
            ("shard", UInt64),
            ("key", Utf8),
            ("bytes", UInt64),
            ("series", UInt64),
            ("points", UInt64),
            ("min_time", TIME_TYPE),
            ("max_time", TIME_TYPE),
            ("format", UInt64),
            ("segments", UInt64),
            ("rollup", Utf8),
        ],
        rows: segments,
    },
    Definition {
        schema: "system",
        name: "queries",
        columns: &[("id", UInt64), ("query_text", Utf8), ("started", TIME_TYPE), ("memory_bytes", UInt64)],
        rows: queries,
    },
    Definition {
        schema: "system",
        name: "usage",
        columns: &[
            ("database", Utf8),
            ("queries", UInt64),
            ("refused_queries", UInt64),
            ("query_seconds", Float64),
            ("running_queries", UInt64),
            ("query_memory_bytes", UInt64),
            ("queries_per_second", Float64),
            ("writes", UInt64),
            ("refused_writes", UInt64),
            ("written_bytes", UInt64),
            ("write_wait_seconds", Float64),
            ("write_cpu_seconds", Float64),
            ("written_bytes_per_second", Float64),
            ("silent_nodes", Utf8),
        ],
        rows: usage,
    },
    Definition {
        schema: "system",
        name: "audit",
        columns: &[
            ("time", TIME_TYPE),
            ("token", Utf8),
            ("address", Utf8),
            ("action", Utf8),
            ("database", Utf8),
            ("table_name", Utf8),
            ("detail", Utf8),
        ],
        rows: audit,
    },
];

fn time(nanos: i64) -> ScalarValue {
    ScalarValue::TimestampNanosecond(Some(nanos), None)
}

fn number(value: impl Into<u64>) -> ScalarValue {
    value.into().into()
}

fn nodes(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let catalog = session.view.catalog();
        let rows = catalog.members().map(|node| {
            vec![
                node.name.as_str().into(),
                node.url.as_str().into(),
                node.version.as_str().into(),
                number(node.level.0),
                node.state.as_str().into(),
                number(node.incarnation.0),
                time(node.joined_at),
                (catalog.coordinator() == Some(node.incarnation)).into(),
                number(catalog.shards_of(node.incarnation).count() as u64),
            ]
        });
        Ok(rows.collect())
    })
}

fn shards(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let catalog = session.view.catalog();
        let position =
            |at: Option<Position>| ScalarValue::Utf8(at.map(|at| format!("{}:{:016x}", at.table.0, at.hash)));
        let row = |shard: &Arc<Shard>| {
            let owner = shard.owner.and_then(|owner| catalog.member(owner)).map(|node| node.name.as_str());
            let (start, end) = (position(Some(shard.range.start)), position(shard.range.end));
            vec![
                number(shard.id.0),
                owner.into(),
                shard.home.as_str().into(),
                number(shard.epoch.0),
                start,
                end,
            ]
        };
        let database = catalog.database_meant(&session.admitted.request.database);
        Ok(database.iter().flat_map(|database| database.shards()).map(row).collect())
    })
}

fn segments(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let catalog = session.view.catalog();
        let database = catalog.database_meant(&session.admitted.request.database);
        let name_of = |id| match database.and_then(|it| it.rollup(id)).filter(|it| it.dropped_until.is_none())
        {
            Some(rollup) => rollup.terms.name.to_string(),
            None => "(dropped)".into(),
        };
        let rows = session.view.segments().await?.into_iter().map(|segment| {
            let (first, last) = (time(segment.time.min), time(segment.time.max));
            vec![
                number(segment.shard.0),
                segment.key.into(),
                number(segment.bytes),
                number(segment.series),
                number(segment.points),
                first,
                last,
                number(u64::from(segment.format)),
                number(segment.segments),
                ScalarValue::Utf8(segment.rollup.map(name_of)),
            ]
        });
        Ok(rows.collect())
    })
}

fn queries(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let (catalog, asker) = (session.view.catalog(), &session.admitted);
        asker.origin.list(&catalog)?;
        let database = catalog.database_meant(&asker.request.database);
        let running = session.engine.running.list().into_iter();
        let here = running.filter(|query| database.is_some_and(|database| query.reads(database.id)));
        let rows = here.filter(|query| query.is_shown_to(&asker.origin, &catalog)).map(|query| {
            vec![
                number(query.id),
                query.request.sql.as_str().into(),
                time(query.started),
                number(query.memory.used() as u64),
            ]
        });
        Ok(rows.collect())
    })
}

/// Of the whole cluster, for each database that the caller may read.
fn usage(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let (catalog, ask) = (session.view.catalog(), Ask::Usage { by_id: true });
        let mut report = Report::of_all(session.view.ask_every_node(ask.encode()).await).named(&catalog);
        let silent = report.silent_nodes.into_keys().reduce(|names, name| format!("{names}, {name}"));
        session.admitted.origin.list(&catalog)?;
        let may_read = session.admitted.origin.may_read(&catalog);
        let names = catalog.listed_databases().map(|database| &*database.name);
        let rows = names.filter(|name| may_read(name)).map(|name| {
            let usage = report.usage.remove(name).unwrap_or_default();
            vec![
                name.into(),
                usage.queries.into(),
                usage.refused_queries.into(),
                usage.query_seconds.into(),
                usage.running_queries.into(),
                usage.query_memory_bytes.into(),
                usage.queries_per_second.into(),
                usage.writes.into(),
                usage.refused_writes.into(),
                usage.written_bytes.into(),
                usage.write_wait_seconds.into(),
                usage.write_cpu_seconds.into(),
                usage.written_bytes_per_second.into(),
                silent.as_deref().into(),
            ]
        });
        Ok(rows.collect())
    })
}

/// The latest administrative changes of the whole cluster, oldest first.
fn audit(session: Arc<Session>, _: &Asked) -> Rows {
    all_at_once(async move {
        let text = |text: String| ScalarValue::Utf8((!text.is_empty()).then_some(text));
        let catalog = session.view.catalog();
        let rows = catalog.deeds().map(|deed| {
            let token = if deed.token.is_empty() { Origin::OPERATOR.into() } else { deed.token };
            let texts = [token, deed.address, deed.action, deed.database, deed.table, deed.detail];
            [time(deed.time)].into_iter().chain(texts.map(text)).collect()
        });
        Ok(rows.collect())
    })
}
