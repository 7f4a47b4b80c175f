//! Refusing to upgrade a cluster in which `db` and an old `db/autogen` may hold one point twice.
//!
//! InfluxQL reads the two as one policy. They share no order of writes, so only the operator can say which value counts.

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::{Value, json};
use windlass_catalog::{SUPPORTED_LEVEL, without_autogen};

use crate::client::Client;
use crate::upgrade::fleet::Fleet;
use crate::upgrade::questions::quoted;

const TABLES: &str =
    "SELECT table_name FROM information_schema.columns WHERE table_schema = 'iox' AND column_name = 'time'";

/// Nothing is asked once a node runs this release, since the roll may be a rollback.
pub async fn check_twins(Fleet { client, view, .. }: &Fleet) -> Result<()> {
    if view.standby || view.nodes.iter().any(|node| node.level >= SUPPORTED_LEVEL.0) {
        return Ok(());
    }
    let names = crate::admin::database::names(client).await?;
    for old in &names {
        let Some(own) = without_autogen(old).filter(|own| names.iter().any(|it| it == own)) else { continue };
        let tables = ask(client, own, TABLES).await?;
        for shared in ask(client, old, TABLES).await?.iter().filter(|row| tables.contains(row)) {
            let table = shared["table_name"].as_str().unwrap_or_default();
            let spans = span(client, own, table).await?.zip(span(client, old, table).await?);
            ensure!(
                spans.is_none_or(|(own, old)| own.1 < old.0 || old.1 < own.0),
                "the databases {own} and {old} both have rows of {table} from the same time. InfluxQL shows a point that is \
                 in both with the values of {own}, even if the other was written later. No node was restarted. Write the \
                 rows of {old} that count into {own} and drop it, or keep it apart by dropping it and running \
                 `windlass database undrop {old} --as {own}/old`"
            );
        }
    }
    Ok(())
}

/// The times of a table's first and last rows.
async fn span(client: &Client, database: &str, table: &str) -> Result<Option<(i64, i64)>> {
    let sql = format!(
        "SELECT CAST(min(time) AS BIGINT) AS first, CAST(max(time) AS BIGINT) AS last FROM {}",
        quoted(table)
    );
    let rows = ask(client, database, &sql).await?;
    Ok(rows.first().and_then(|row| row["first"].as_i64().zip(row["last"].as_i64())))
}

async fn ask(client: &Client, database: &str, sql: &str) -> Result<Vec<Value>> {
    let request = client.request(Method::POST, "/api/v3/query_sql");
    client.json(request.json(&json!({"db": database, "q": sql}))).await
}
