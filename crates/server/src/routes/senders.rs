//! The busiest tokens and the tables that grow, for the console and for Prometheus.

use std::sync::atomic::AtomicU64;

use axum::Json;
use axum::extract::State;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};
use windlass_catalog::{Token, TokenLimit};
use windlass_limits::Limits;
use windlass_sql::Origin;

use super::Shared;
use crate::error::ApiResult;

/// So many of each are named to the console, and to Prometheus.
const SHOWN: usize = 100;
const LABELLED: usize = 10;

fn name_of(token: &Option<Token>) -> &str {
    token.as_ref().map_or(Origin::OPERATOR, |it| &it.name)
}

pub(super) async fn view(State(server): Shared) -> ApiResult<Json<Value>> {
    let session = server.door.session().await?;
    let (survey, catalog) = (session.limits.survey(SHOWN).await, session.log.current());
    let tokens = survey.tokens.iter().take(SHOWN).map(|(token, it)| {
        let [rate, queries] = TokenLimit::ALL.map(|limit| catalog.token_limit(&token.as_ref()?.hash, limit));
        json!({
            "token": name_of(token),
            "points_per_second": it.points_per_second(),
            "queries_per_second": it.queries_per_second(),
            "refused_writes": it.refused_writes,
            "limited": it.limited_writes + it.limited_queries,
            "points_per_second_limit": rate,
            "queries_limit": queries,
        })
    });
    let tables = survey.tables.iter().map(|(database, table, it)| {
        json!({"database": database.name, "table": table, "new_series": it.new_series, "future_rows": it.future_rows})
    });
    let (tokens, tables) = (Vec::from_iter(tokens), Vec::from_iter(tables));
    Ok(Json(json!({"tokens": tokens, "tables": tables, "silent_nodes": survey.silent_nodes})))
}

/// This node's figures in the text format, without its last line. Any token may read metrics, so only an operator's is
/// told names. The others get the highest figure of each kind.
pub(super) async fn metrics(limits: &Limits, has_names: bool) -> String {
    let (survey, mut registry) = (limits.survey_this_node(SHOWN).await, Registry::with_prefix("windlass"));
    let mut publish = |name, help, mut figures: Vec<(Vec<(&'static str, String)>, f64)>| {
        let family = Family::<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>::default();
        figures.sort_by(|one, other| other.1.total_cmp(&one.1));
        for (labels, figure) in
            figures.into_iter().take(if has_names { LABELLED } else { 1 }).filter(|it| it.1 > 0.0)
        {
            let labels =
                labels.into_iter().map(|(label, name)| (label, if has_names { name } else { String::new() }));
            family.get_or_create(&labels.collect()).set(figure);
        }
        registry.register::<&str, &str>(name, help, family);
    };
    let of_tokens = |figure: fn(&windlass_limits::TokenUsage) -> f64| {
        survey
            .tokens
            .iter()
            .map(|(token, it)| (vec![("token", name_of(token).to_owned())], figure(it)))
            .collect()
    };
    let of_tables = |figure: fn(&windlass_limits::TableGrowth) -> u64| {
        let labelled =
            |(database, table, it): &(std::sync::Arc<windlass_catalog::Database>, std::sync::Arc<str>, _)| {
                (
                    vec![("database", database.name.to_string()), ("table", table.to_string())],
                    figure(it) as f64,
                )
            };
        survey.tables.iter().map(labelled).collect()
    };
    publish(
        "token_points_per_second",
        "Of the busiest tokens, over a minute",
        of_tokens(|it| it.points_per_second()),
    );
    publish(
        "token_queries_per_second",
        "Of the busiest tokens, over a minute",
        of_tokens(|it| it.queries_per_second()),
    );
    publish("table_new_series", "Series that this node first saw lately", of_tables(|it| it.new_series));
    publish(
        "table_future_rows",
        "Rows from the future that this node has parsed",
        of_tables(|it| it.future_rows),
    );
    let mut text = String::new();
    prometheus_client::encoding::text::encode_registry(&mut text, &registry)
        .expect("a string takes any text");
    text
}
