//! The writers and readers of two sites. They know nothing of which is the primary.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use reqwest::{RequestBuilder, StatusCode};
use serde_json::Value;
use tokio::time::sleep;
use windlass_load::data::Rng;

use super::judge::{Event, Seen, Time};

pub const DATABASES: u64 = 2;
pub const TABLES: u64 = 3;
const PATIENCE: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(10);

pub fn now() -> Time {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_micros() as Time
}

pub struct Clients {
    pub http: reqwest::Client,
    pub token: String,
    /// Of each site's nodes.
    pub urls: [Vec<String>; 2],
    pub history: Mutex<Vec<Event>>,
    /// Answers that no fault excuses.
    pub faults: Mutex<Vec<String>>,
    /// The objects that each site has lost as a standby. Its errors may name them, for requests from before it took over.
    pub lost: Mutex<[Vec<String>; 2]>,
}

impl Clients {
    pub fn record(&self, event: Event) {
        self.history.lock().push(event);
    }

    pub async fn answer(&self, request: RequestBuilder) -> Result<reqwest::Response> {
        Ok(request.bearer_auth(&self.token).timeout(PATIENCE).send().await?)
    }

    async fn send(&self, request: RequestBuilder) -> Result<reqwest::Response> {
        let lost_when_sent = self.lost.lock().clone();
        let response = self.answer(request).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let (status, url) = (response.status(), response.url().path().to_owned());
        let origin = response.url().origin().ascii_serialization();
        let site = self.urls.iter().position(|urls| urls.contains(&origin)).expect("a node was asked");
        let refusal = format!("{url} of site {site} answered {status}: {}", response.text().await?);
        let may_pass = [StatusCode::SERVICE_UNAVAILABLE, StatusCode::GATEWAY_TIMEOUT].contains(&status)
            || lost_when_sent[site].iter().chain(&self.lost.lock()[site]).any(|key| refusal.contains(key));
        self.faults.lock().extend((!may_pass).then(|| refusal.clone()));
        anyhow::bail!(refusal)
    }

    pub async fn write(&self, url: &str, database: u64, lines: String) -> Result<()> {
        let url = format!("{url}/api/v3/write_lp?db=d{database}&precision=ns");
        self.send(self.http.post(url).body(lines)).await.map(drop)
    }

    /// Sends each step until some node acknowledges it, and turns to the other site after a refusal.
    pub async fn write_chain(self: Arc<Self>, chain: u32, sites: Arc<Mutex<Vec<usize>>>, mut rng: Rng) {
        let mut site = sites.lock()[0];
        for step in 1u64.. {
            let row = step.div_ceil(2);
            // Now and then a line has a new field, so the catalog moves too.
            let (table, series, field, done) = (row % TABLES, row % 7, row / 200, step % 2 == 0);
            let line =
                format!("t{table},chain={chain},series={series} n={row}i,done={done},f{field}=1 {row}");
            self.record(Event::Sent { chain, step, at: now() });
            loop {
                let sent = now();
                if self
                    .write(rng.pick::<String>(&self.urls[site]), row % DATABASES, line.clone())
                    .await
                    .is_ok()
                {
                    break self.record(Event::Acknowledged { chain, step, site, sent, at: now() });
                }
                sleep(PAUSE).await;
                site = *rng.pick(&sites.lock());
            }
            sleep(PAUSE).await;
        }
    }

    /// Reads a chain from all its tables, in one query.
    pub async fn read(&self, site: usize, url: &str, chain: u32) -> Result<()> {
        let tables = (0..DATABASES)
            .flat_map(|database| (0..TABLES).map(move |table| format!("d{database}.public.t{table}")));
        let parts: Vec<_> =
            tables.map(|table| format!("SELECT n, done FROM {table} WHERE chain = '{chain}'")).collect();
        let sql = format!(
            "SELECT count(*) AS rows, coalesce(max(n), 0) AS last_row, \
             min(CASE WHEN NOT done THEN n END) AS first_not_overwritten FROM ({})",
            parts.join(" UNION ALL ")
        );
        let (began, request) =
            (now(), self.http.get(format!("{url}/api/v3/query_sql")).query(&[("db", "d0"), ("q", &sql)]));
        let [seen]: [Seen; 1] = self.send(request).await?.json().await?;
        self.record(Event::Read { chain, site, began, ended: now(), seen });
        Ok(())
    }

    /// Asks a node for its site's role, and records what it claims of the standby.
    pub async fn role(&self, site: usize, url: &str) -> Result<String> {
        let began = now();
        let view: Value = self.send(self.http.get(format!("{url}/api/standby"))).await?.json().await?;
        let role = view["role"].as_str().context("it has no role")?;
        if let Some(lag) = view["lag_seconds"].as_f64() {
            let site = if role == "standby" { site } else { 1 - site };
            self.record(Event::Claimed {
                site,
                at: now(),
                before: began - (lag * 1e6) as Time,
                by: format!("the {role}"),
            });
        }
        Ok(role.into())
    }

    pub async fn keep_reading(self: Arc<Self>, chains: Vec<u32>, site: usize, mut rng: Rng) {
        loop {
            let _ = self.role(site, rng.pick::<String>(&self.urls[site])).await;
            let _ = self.read(site, rng.pick::<String>(&self.urls[site]), *rng.pick(&chains)).await;
            sleep(5 * PAUSE).await;
        }
    }
}
