//! `windlass restore --db`: one database of a backup, with its retention policies, brought into a running cluster.
//!
//! Objects cannot simply be copied, since they hold IDs that the cluster has given to something else since. So a
//! node runs on the backup, inside this process, and its rows are written to the cluster like any others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chrono::DateTime;
use reqwest::Method;
use reqwest::header::DATE;
use serde_json::{Value, json};
use windlass_backup::Backup;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_catalog::{AUTOGEN, Catalog, Change, Database, without_autogen};
use windlass_node::{Node, NodeConfig, Session};
use windlass_peer::MemoryHub;
use windlass_sql::{Engine, Limits};

use super::one_database::{CONFIGURE, Copy, SHARDS_PATIENCE};
use super::sandbox::Sandbox;
use crate::admin::change;
use crate::client::Client;
use crate::client::write::Load;

const NODE_MEMORY: usize = 1 << 30;
const QUERY_MEMORY: usize = 1 << 30;
const LONGEST_TABLE: Duration = Duration::from_secs(30 * 24 * 3600);
/// The node on the backup lets rows expire by this machine's clock, which may be this far ahead of the cluster's.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(60);
const LOST_ENTRIES: &str =
    "whatever the catalog's lost or damaged entries changed, so it may have rows that were erased";

pub async fn restore(
    backup: Backup,
    database: &str,
    name: &str,
    client: Client,
    accept_loss: bool,
) -> Result<()> {
    let (env, started) = (Env::system(), Instant::now());
    let has_gap = backup.has_gap_in_catalog();
    let session = open(&env, backup).await?;
    let catalog = session.log.current();
    let (members, mut left_out) = match without_autogen(database) {
        Some(meant) if catalog.database_named(database).is_none() => {
            let source = catalog
                .database_named(meant)
                .with_context(|| format!("the backup has no database {meant}"))?;
            (vec![(source.clone(), without_autogen(name).unwrap_or(name).to_owned())], Vec::new())
        }
        _ => members(&catalog, database, name)?,
    };
    left_out.extend(has_gap.then(|| LOST_ENTRIES.into()));
    for other in catalog.databases().filter(|other| members.iter().all(|(source, _)| source.id != other.id)) {
        session.log.commit(Change::DropDatabase { database: other.id }).await?;
    }
    let engine = Engine::new(&env, Limits { time: LONGEST_TABLE, ..Limits::with_memory(QUERY_MEMORY) });
    let copy = |(source, name)| Copy { session: &session, engine: &engine, source, client: &client, name };
    let copies: Vec<_> = members.into_iter().map(copy).collect();

    check_cluster(&env, &client, &copies).await?;
    for copy in &copies {
        left_out.extend(copy.only_in_rollups(env.wall_nanos()).await?);
    }
    let listed = |all: Vec<String>| String::from_iter(all.iter().map(|it| format!("\n  {it}")));
    let mut left_out = listed(left_out);
    let other_way = if has_gap { "" } else { "A restore of the whole cluster has all of that. " };
    ensure!(
        left_out.is_empty() || accept_loss,
        "the copy would lack:{left_out}\n{other_way}To do without it, give --accept-loss"
    );

    let mut load = Load::new(client.clone());
    for (index, copy) in copies.iter().enumerate() {
        let created =
            change(&client, Method::POST, &format!("{CONFIGURE}/database"), json!({"db": copy.name})).await;
        created.with_context(|| match index {
            0 => format!("cannot create {}; --as gives the copy another name", copy.name),
            _ => format!("cannot create {}; drop {name} and its policies before trying again", copy.name),
        })?;
    }
    let fill = async {
        for copy in &copies {
            copy.fill(&mut load).await?;
        }
        left_out += &listed(super::assets::views(&copies, &load).await?);
        match catalog.default_policy(database).filter(|policy| *policy != AUTOGEN) {
            Some(policy) => make_default(&client, name, policy).await,
            None => Ok(()),
        }
    };
    let copied = fill.await.and_then(|()| load.finish(started.elapsed()));
    env.cancel();
    let policies = if copies.len() > 1 { " and its policies" } else { "" };
    copied.with_context(|| format!("{name} is incomplete; drop it{policies} before trying again"))?;
    ensure!(left_out.is_empty(), "the copy has all the rest, but lacks:{left_out}");
    Ok(())
}

async fn open(env: &Env, backup: Backup) -> Result<Arc<Session>> {
    let bucket = Bucket::new(env, Arc::new(Sandbox::new(env, backup)));
    // As in any restored bucket, the node then does without the other sites, one of which may have superseded this one.
    bucket.put(windlass_blob::RESTORED_KEY, "sandbox".into()).await?;
    let mut config =
        NodeConfig::new("restore".into(), String::new(), env!("CARGO_PKG_VERSION").into(), NODE_MEMORY);
    config.log.create = false;
    // The WALs are the backup's own.
    (config.cluster.migrate, config.cluster.accept_loss) = (true, true);
    let node = Node::start(env, bucket, MemoryHub::default().network("restore"), config);
    let session = tokio::time::timeout(SHARDS_PATIENCE, node.joined()).await;
    Ok(session.context("cannot read the backup's catalog; windlass verify says what is damaged")??.clone())
}

/// A database and the name of its copy.
type Member = (Arc<Database>, String);

/// `database` and its policies, and those of them that can have no copy under `name`.
fn members(catalog: &Catalog, database: &str, name: &str) -> Result<(Vec<Member>, Vec<String>)> {
    let mut members =
        Vec::from_iter(catalog.database_named(database).map(|it| (it.clone(), name.to_owned())));
    let mut left_out = Vec::new();
    for (policy, source) in catalog.policies(database) {
        ensure!(
            !name.contains('/'),
            "{database} has retention policies, which {name} cannot have, being one itself"
        );
        match policy {
            AUTOGEN => {
                left_out.push(format!("the database {0}, which `--db {0} --as NAME` restores", source.name))
            }
            _ => members.push((source.clone(), format!("{name}/{policy}"))),
        }
    }
    ensure!(!members.is_empty(), "the backup has no database {database}");
    if let Some(meant) = without_autogen(name) {
        bail!("{name} means {meant}; --as gives the copy another name");
    }
    Ok((members, left_out))
}

/// Asked first, so that a refusal leaves nothing behind.
async fn check_cluster(env: &Env, client: &Client, copies: &[Copy<'_>]) -> Result<()> {
    let asked = env.wall_nanos();
    let answer = client.send(client.request(Method::GET, &format!("{CONFIGURE}/database"))).await?;
    let date = answer.headers().get(DATE).and_then(|it| DateTime::parse_from_rfc2822(it.to_str().ok()?).ok());
    let ahead = date.map_or(0, |date| asked / 1_000_000_000 - date.timestamp());
    let expires = |it: &Database| it.shortest_retention().is_some() || it.shortenings().next().is_some();
    ensure!(
        ahead <= CLOCK_TOLERANCE.as_secs() as i64 || !copies.iter().any(|copy| expires(&copy.source)),
        "this machine's clock is {ahead} s ahead of the cluster's, so rows would be taken for expired; set the clock"
    );
    let listed: Vec<Value> = answer.json().await?;
    match copies.iter().find(|copy| listed.iter().any(|row| row["iox::database"] == copy.name)) {
        Some(copy) if copy.name != copies[0].name => bail!(
            "database {} already exists; --as gives the copy another name, and --db {}/{AUTOGEN} leaves the policies out",
            copy.name,
            copies[0].source.name
        ),
        Some(copy) => bail!("database {} already exists; --as gives the copy another name", copy.name),
        None => Ok(()),
    }
}

async fn make_default(client: &Client, database: &str, policy: &str) -> Result<()> {
    let [database, policy] = [database, policy].map(Client::quoted);
    let statement = format!("ALTER RETENTION POLICY {policy} ON {database} DEFAULT");
    client.carry_out(&statement).await.with_context(|| format!("cannot make {policy} the default policy"))
}
