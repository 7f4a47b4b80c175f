//! Restores of the past, which must each show a state that the cluster really had.
//!
//! A few clients each write a *chain*: numbered lines, one after the other was acknowledged, to several databases and
//! tables in turn. All those databases are then restored to one time, and the [judge](crate::judge) gets what they show.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;
use windlass_load::answer::time_text;
use windlass_load::client::{Failure, QUERY_TIMEOUT, rows, send};

use super::Workload;
use crate::event::{Chain, Event, Rewind, Time};

const CHAINS: usize = 3;
const DATABASES: usize = 3;
const TABLES: usize = 2;
const PAUSE: Duration = Duration::from_millis(15);
const RESTORE_EVERY: Duration = Duration::from_secs(3);

/// For each line of a chain, when it was first sent and when it was acknowledged.
type Times = Mutex<Vec<(Time, Option<Time>)>>;

impl Workload {
    pub(super) async fn restore_the_past(&self) {
        let chains: [Times; CHAINS] = Default::default();
        let restore = async {
            loop {
                sleep(RESTORE_EVERY).await;
                _ = self.restore_once(&chains).await;
            }
        };
        tokio::join!(
            restore,
            join_all(chains.iter().enumerate().map(|(chain, times)| self.write_chain(chain, times)))
        );
    }

    /// Runs a request that needs the past of time `at`, and has the judge hear if it fails.
    pub(super) async fn rewind<T>(
        &self,
        rewind: Rewind,
        at: Time,
        request: impl AsyncFnOnce(usize) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let call = self.call(self.nodes.pick(), true);
        request(call.node).await.inspect_err(|failure| {
            let (status, text) = (failure.status, failure.detail.clone());
            self.history.record(Event::RewindFailed { rewind, call, at, status, text });
        })
    }

    /// Restores `source` to time `at`, asks the copy, and drops it.
    pub(super) async fn ask_as_of(&self, source: &str, at: Time, sql: &str) -> Result<Bytes, Failure> {
        let copy = format!("past_{}", self.new_id());
        let order = json!({"db": source, "at": format!("{}Z", time_text(at as i64 * 1000)), "as": copy});
        let ask = async |node| {
            send(self.nodes.post(node, "/api/v3/restore").json(&order).timeout(QUERY_TIMEOUT), 200).await?;
            self.nodes.query(self.nodes.pick(), &copy, sql).await
        };
        let answer = self.rewind(Rewind::Restore, at, ask).await;
        let path = format!("/api/v3/configure/database?db={copy}&now=true");
        _ = send(self.nodes.request(self.nodes.pick(), Method::DELETE, &path).timeout(QUERY_TIMEOUT), 200)
            .await;
        answer
    }

    async fn write_chain(&self, chain: usize, times: &Times) {
        for n in 0.. {
            let path = format!("/api/v3/write_lp?db=chains_{}&precision=nanosecond", n % DATABASES);
            let line =
                format!("t{},chain={chain},series={} n={n}i {}", n / DATABASES % TABLES, n % 16, n + 1);
            times.lock().push((self.history.now(), None));
            while send(
                self.nodes.post(self.nodes.pick(), &path).body(line.clone()).timeout(QUERY_TIMEOUT),
                204,
            )
            .await
            .is_err()
            {
                sleep(PAUSE * 4).await;
            }
            times.lock()[n].1 = Some(self.history.now());
            // Lines that follow at once are the ones that a wrong cut would part.
            if n % (DATABASES + 1) == 0 {
                sleep(PAUSE * DATABASES as u32).await;
            }
        }
    }

    async fn restore_once(&self, chains: &[Times]) -> Result<(), Failure> {
        // From then on every table exists.
        let Some(&(_, Some(first))) = chains[0].lock().get(DATABASES * TABLES) else { return Ok(()) };
        let (first, now) = (first + 1_000_000, self.history.now());
        let at = now - (now.saturating_sub(first) as f64 * self.rng.lock().unit().powi(3)) as u64;
        let read = |database| self.read_as_of(format!("chains_{database}"), at);
        let shown =
            join_all((0..DATABASES).map(read)).await.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        let chain = |(chain, times): (usize, &Times)| {
            let (own, times) = (shown.iter().filter(|it| it.0 == chain), times.lock());
            let lines = BTreeSet::from_iter(own.clone().map(|it| it.1));
            let missing = (0..).find(|n| !lines.contains(n)).unwrap_or_default();
            Chain {
                rows: own.count(),
                first_missing: missing,
                acknowledged: times.get(missing).and_then(|it| it.1),
                last_sent: lines.last().map(|&last| times.get(last).map_or(Time::MAX, |it| it.0)),
            }
        };
        self.history.record(Event::Rewound { at, chains: chains.iter().enumerate().map(chain).collect() });
        Ok(())
    }

    /// The chain and the number of each row.
    async fn read_as_of(&self, source: String, at: Time) -> Result<Vec<(usize, usize)>, Failure> {
        let tables = Vec::from_iter((0..TABLES).map(|table| format!("SELECT chain, n FROM t{table}")));
        let answer = self.ask_as_of(&source, at, &tables.join(" UNION ALL ")).await?;
        let number = |value: Option<&serde_json::Value>| value?.to_string().trim_matches('"').parse().ok();
        let rows = rows(&answer).unwrap_or_default();
        Ok(rows
            .iter()
            .map(|row| (number(row.get("chain")).unwrap_or(0), number(row.get("n")).unwrap_or(usize::MAX)))
            .collect())
    }
}
