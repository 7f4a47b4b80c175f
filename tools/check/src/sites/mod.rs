//! `windlass-check sites`: P8, on a primary and its standby that fail, switch and take over from each other under load.

mod clients;
mod drops;
pub mod judge;
mod pair;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use windlass_load::data::Rng;
use windlass_load::local::ClusterArgs;

use self::clients::{Clients, DATABASES, TABLES, now};
use self::judge::{Event, Time};
use self::pair::Pair;
use crate::network::{Loss, Network};

const CHAINS: u32 = 4;
/// For anything that must work once the faults have ended.
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(clap::Args)]
pub struct SitesArgs {
    /// How often the primary changes: by a switch, after its loss, and behind a cut link, in turn
    #[arg(long, default_value_t = 6)]
    pub acts: u32,
    /// Faults before each change
    #[arg(long, default_value_t = 4)]
    pub faults: u32,
    /// Decides the faults [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    #[command(flatten)]
    pub cluster: ClusterArgs,
}

pub struct Verdict {
    pub violations: Vec<String>,
    summary: String,
}

struct Run {
    pair: Pair,
    clients: Arc<Clients>,
    rng: Rng,
    primary: usize,
    /// Since when the other site has taken no writes.
    closed_since: Time,
}

pub async fn check(args: &SitesArgs, network: Option<Network>) -> Result<Verdict> {
    let (seed, pair) = (args.seed.unwrap_or(now() as u64), Pair::start(&args.cluster, network).await?);
    eprintln!("seed {seed}");
    let (http, token) = (pair.sites[0].client().clone(), pair.sites[0].token().into());
    let urls = pair.sites.each_ref().map(|site| site.urls());
    let clients = Arc::new(Clients {
        http,
        token,
        urls,
        history: Mutex::default(),
        faults: Mutex::default(),
        lost: Mutex::default(),
    });
    let mut run =
        Run { pair, clients: clients.clone(), rng: Rng::new(seed, 0), primary: 0, closed_since: now() };
    let played = async {
        run.make_tables().await?;
        for act in 0..args.acts {
            run.act(act, args.faults).await?;
        }
        anyhow::Ok(())
    };
    let stuck = played.await.err().map(|error| format!("{error:#}"));
    let history = std::mem::take(&mut *clients.history.lock());
    let violations =
        [judge::violations(&history), clients.faults.lock().clone(), Vec::from_iter(stuck)].concat();
    if let Some(dir) = &args.cluster.dir {
        let lines: Vec<_> = history.iter().map(serde_json::to_string).collect::<Result<_, _>>()?;
        std::fs::write(dir.join("history.jsonl"), lines.join("\n"))?;
    }
    let count = |is_meant: fn(&Event) -> bool| history.iter().filter(|it| is_meant(it)).count();
    let summary = format!(
        "seed {seed}: {} writes, {} reads, {} claims",
        count(|it| matches!(it, Event::Acknowledged { .. })),
        count(|it| matches!(it, Event::Read { .. })),
        count(|it| matches!(it, Event::Claimed { .. })),
    );
    Ok(Verdict { violations, summary })
}

/// Tries a site's nodes in turn until `attempt` succeeds at one.
async fn at_any<T>(urls: &[String], attempt: impl AsyncFn(&str) -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    for url in urls.iter().cycle() {
        match attempt(url).await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(100)).await,
            outcome => return outcome,
        }
    }
    anyhow::bail!("the site has no node")
}

impl Run {
    async fn make_tables(&self) -> Result<()> {
        let lines: String =
            (0..TABLES).map(|table| format!("t{table},chain=none,series=0 n=0i,done=true 0\n")).collect();
        for database in 0..DATABASES {
            at_any(&self.clients.urls[0], async |url| self.clients.write(url, database, lines.clone()).await)
                .await?;
        }
        self.await_standby().await
    }

    /// Waits until the standby says that it has all that has been acknowledged.
    async fn await_standby(&self) -> Result<()> {
        let (standby, wanted) = (1 - self.primary, now());
        let has_caught_up = |it: &Event| matches!(*it, Event::Claimed { site, before, .. } if site == standby && before > wanted);
        at_any(&self.clients.urls[standby], async |url| {
            let role = self.clients.role(standby, url).await?;
            ensure!(
                self.clients.history.lock().iter().rev().any(has_caught_up),
                "the {role} does not catch up"
            );
            Ok(())
        })
        .await
    }

    async fn read_all(&self, site: usize, chains: &[u32]) -> Result<()> {
        for &chain in chains {
            at_any(&self.clients.urls[site], async |url| self.clients.read(site, url, chain).await).await?;
        }
        Ok(())
    }

    async fn command(&self, site: usize, words: &[&str]) -> Result<String> {
        let began = Instant::now();
        let run = async |url: &str| {
            self.pair.command(site, url, words).await.inspect_err(|error| eprintln!("{error}"))
        };
        let printed = at_any(&self.clients.urls[site], run).await?;
        eprintln!("site {site}: {} took {:.1?}", words[0], began.elapsed());
        Ok(printed)
    }

    fn claim(&self, site: usize, before: Time, by: &str) {
        self.clients.record(Event::Claimed { site, at: now(), before, by: by.into() });
    }

    /// Faults under the load of new chains, and then one change of the primary.
    async fn act(&mut self, act: u32, faults: u32) -> Result<()> {
        let (old, new, chains) =
            (self.primary, 1 - self.primary, Vec::from_iter(act * CHAINS..(act + 1) * CHAINS));
        let (sites, mut writers, mut readers) =
            (Arc::new(Mutex::new(vec![old, new])), JoinSet::new(), JoinSet::new());
        for &chain in &chains {
            writers.spawn(self.clients.clone().write_chain(
                chain,
                sites.clone(),
                Rng::new(self.rng.word(), 0),
            ));
            readers.spawn(self.clients.clone().keep_reading(
                chains.clone(),
                chain as usize % 2,
                Rng::new(self.rng.word(), 0),
            ));
        }
        self.write_to_doomed(old).await?;
        self.await_standby().await?;
        self.expect_drop_to_be_refused(new).await?;
        sleep(Duration::from_secs(1)).await;
        for _ in 0..faults {
            eprintln!("{}", self.pair.harm(&mut self.rng).await?);
            sleep(Duration::from_secs_f64(4.0 * self.rng.unit())).await;
        }
        self.clients.record(Event::Closed { site: new, from: self.closed_since, until: now() });
        if act.is_multiple_of(3) {
            self.pair
                .lose_objects(new, &mut self.rng, |key| self.clients.lost.lock()[new].push(key.into()))
                .await?;
            self.switch(faults > 0 && act > 0).await?;
            self.clients.lost.lock()[new].clear();
            self.drop_doomed(new).await?;
            sleep(Duration::from_secs(2)).await;
        } else {
            // The two sites share no order from here on, so a chain stays at one.
            sites.lock().truncate(1);
            self.promote(act % 3 == 2 && self.pair.can_cut(), &chains).await?;
            // What the old site shows of them goes back, and rows arrive at the new one in no order.
            readers.shutdown().await;
            self.command(old, &["rejoin", "--of", &self.clients.urls[new][0]]).await?;
            self.claim(new, now(), "rejoin");
        }
        writers.shutdown().await;
        self.primary = new;
        self.await_standby().await?;
        self.expect_doomed_to_be_gone(new).await?;
        self.expect_doomed_to_be_gone(old).await?;
        self.read_all(new, &chains).await?;
        self.read_all(old, &chains).await
    }

    async fn switch(&mut self, amid_a_fault: bool) -> Result<()> {
        let (new, mut rng) = (1 - self.primary, Rng::new(self.rng.word(), 0));
        let fault = async {
            if amid_a_fault {
                sleep(Duration::from_secs_f64(2.0 * rng.unit())).await;
                eprintln!("during the switch, {}", self.pair.harm(&mut rng).await?);
            }
            anyhow::Ok(())
        };
        futures::try_join!(self.command(new, &["switch"]), fault)?;
        self.claim(new, now(), "switch");
        self.closed_since = now();
        Ok(())
    }

    async fn promote(&mut self, behind_a_cut: bool, chains: &[u32]) -> Result<()> {
        let (old, new) = (self.primary, 1 - self.primary);
        if behind_a_cut {
            self.pair.cut_link(Some(Loss::Everything))?;
            self.write_to_doomed(old).await?
        } else {
            self.pair.kill_site(old).await?
        }
        // No request that a chain has sent to the new site is still on its way.
        sleep(Duration::from_secs(1)).await;
        let printed = self.command(new, &["promote"]).await?;
        let time = printed.split_whitespace().find_map(|word| humantime::parse_rfc3339_weak(word).ok());
        let time = time.context("promote has not said from what time to send again")?;
        self.claim(new, time.duration_since(SystemTime::UNIX_EPOCH)?.as_micros() as Time, "promote");
        self.read_all(new, chains).await?;
        self.drop_doomed(new).await?;
        self.pair.cut_link(None)?;
        self.pair.revive(old)?;
        at_any(&self.clients.urls[old], async |url| {
            ensure!(self.clients.role(old, url).await? == "superseded", "the old primary has not found out");
            Ok(())
        })
        .await?;
        self.closed_since = now();
        Ok(())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.violations.iter().take(20).try_for_each(|violation| writeln!(f, "{violation}"))?;
        write!(f, "{}, {} violations", self.summary, self.violations.len())
    }
}
