//! Store processes on other machines, which the operator's commands restart. They are asked only for what needs no key.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use reqwest::{Method, Url};
use tokio::time::{Instant, sleep};
use windlass_roll::{StoreRun, numbers, store_level_of};

use super::questions::PATIENCE;
use super::restart::{POLL, Release, shell};
use super::store_roll::{StoreProcess, Untouched, roll_stores};
use crate::client::Client;

pub struct RemoteStores {
    pub client: Client,
    pub urls: Vec<Url>,
    pub exec: String,
    pub undo: Option<String>,
    /// The version that each must come back with, if one was named.
    pub wanted: Option<String>,
    pub patience: Duration,
}

impl RemoteStores {
    /// Fails unless the URLs are those of one whole store, which is ready and can run the release.
    pub async fn check(&self) -> Result<()> {
        let (mut named, mut serving) = (Vec::new(), Vec::new());
        for process in self.processes(None) {
            let url = process.url;
            let report = process.report().await.with_context(|| {
                format!("nothing was restarted, since {url} does not answer as a store process")
            })?;
            ensure!(report.is_ready, "the store process at {url} is not ready; nothing was restarted");
            if let Some((wanted, supported)) =
                self.wanted.as_ref().and_then(|it| Some((it, store_level_of(it)?)))
            {
                ensure!(
                    supported >= report.level,
                    "the store is at level {}, and release {wanted} has only level {supported}; nothing was restarted",
                    report.level
                );
            }
            named.push(report.index);
            serving = report.serving;
        }
        named.sort_unstable();
        serving.sort_unstable();
        ensure!(
            named == serving,
            "--store must name each process once: the store has the indexes {serving:?}, and those given have {named:?}"
        );
        Ok(())
    }

    /// Waits for the restart that another command has ordered, which may not have stopped its process yet, or may never come.
    pub async fn outwait(&self, begun: &StoreRun) {
        for process in self.processes(None) {
            if process.report().await.is_ok_and(|it| it.store_run() == *begun) {
                println!(
                    "{}: waiting up to {:?} for a restart that was ordered earlier",
                    process.name, self.patience
                );
                _ = tokio::time::timeout(self.patience, process.until_back(begun.run)).await;
            }
        }
    }

    /// As [`roll_stores`]. A process that runs the version `release` already is on trial too. `announce` is told of each restart
    /// and of its end, and whether that may only follow once it is stored. It fails if another command has taken over.
    pub async fn restart(
        &self,
        release: Option<&str>,
        watch: Duration,
        mut announce: impl AsyncFnMut(Option<StoreRun>, bool) -> Result<()>,
    ) -> Result<Option<String>> {
        let restart = async |process: &Remote<'_>, release| {
            let stopped = |error| anyhow!(Untouched(format!("{error:#}")));
            // One that has failed goes back at once. The store may save nothing without it.
            if release == Release::New || process.report().await.is_ok_and(|it| it.is_ready) {
                let run = process.last_report().await.map(|it| it.store_run());
                announce(run, release == Release::New).await.map_err(stopped)?;
            }
            let restarted = process.restart(release).await;
            if restarted.as_ref().err().is_none_or(|error| error.is::<Untouched>()) {
                announce(None, false).await.map_err(stopped)?;
            }
            restarted
        };
        roll_stores(&self.processes(release), watch, restart).await
    }

    fn processes<'a>(&'a self, release: Option<&'a str>) -> Vec<Remote<'a>> {
        let urls = self.urls.iter();
        urls.map(|url| Remote {
            stores: self,
            name: url.authority(),
            url: url.as_str().trim_end_matches('/'),
            release,
            trial: Mutex::default(),
            latest: Mutex::default(),
        })
        .collect()
    }
}

/// What a process's `/metrics` say.
#[derive(Clone, Debug, PartialEq)]
struct Report {
    index: u16,
    is_ready: bool,
    level: u16,
    serving: Vec<u16>,
    /// Neither is given before 0.7.0.
    version: Option<String>,
    run: Option<u64>,
}

impl Report {
    fn store_run(&self) -> StoreRun {
        StoreRun { index: self.index.into(), run: self.run }
    }

    fn can_be(&self, release: &str) -> bool {
        self.version.as_ref().map_or(numbers(release) < numbers("0.7.0"), |version| version == release)
    }

    fn parse(metrics: &str) -> Option<Self> {
        // None of these has more than one label.
        let samples = |name: &'static str| {
            metrics.lines().filter_map(move |line| {
                let (labels, value) =
                    line.strip_prefix("windlass_store_")?.strip_prefix(name)?.rsplit_once(' ')?;
                let label =
                    if labels.is_empty() { "" } else { labels.strip_prefix('{')?.split('"').nth(1)? };
                Some((label, value.parse::<u64>().ok()?))
            })
        };
        let (index, ready) = samples("ready").next()?;
        Some(Self {
            index: index.parse().ok()?,
            is_ready: ready == 1,
            level: samples("committed_level").next()?.1.try_into().ok()?,
            serving: samples("process_level").filter_map(|it| it.0.parse().ok()).collect(),
            version: samples("build_info").next().map(|it| it.0.into()),
            run: samples("run").next().map(|it| it.1),
        })
    }
}

struct Remote<'a> {
    stores: &'a RemoteStores,
    name: &'a str,
    url: &'a str,
    release: Option<&'a str>,
    trial: Mutex<Trial>,
    latest: Mutex<Option<Report>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Trial {
    #[default]
    NotBegun,
    Begun,
    /// The run of the new release.
    Running(u64),
}

impl Remote<'_> {
    async fn report(&self) -> Result<Report> {
        let client = self.stores.client.at(self.url);
        let response = client.send(client.without_token(Method::GET, "/metrics").timeout(PATIENCE)).await?;
        let report = Report::parse(&response.text().await?)
            .with_context(|| format!("{} is not `windlass store`", self.url))?;
        Ok(self.latest.lock().insert(report).clone())
    }

    /// A process that misses one question may still be the run that answered the last.
    async fn last_report(&self) -> Option<Report> {
        self.report().await.ok().or_else(|| self.latest.lock().clone())
    }

    /// A command may return while the old run is still serving, so only another run counts.
    async fn until_back(&self, old_run: Option<u64>) -> Report {
        let mut has_gone = false;
        loop {
            match self.report().await {
                Ok(report) if report.is_ready && (report.run != old_run || old_run.is_none() && has_gone) => {
                    return report;
                }
                report => has_gone |= !report.is_ok_and(|it| it.is_ready),
            }
            sleep(POLL).await;
        }
    }
}

impl StoreProcess for Remote<'_> {
    async fn until_ready(&self) -> Result<()> {
        let (began, patience) = (Instant::now(), self.stores.patience);
        while !self.report().await.is_ok_and(|it| it.is_ready) {
            ensure!(
                began.elapsed() < patience,
                "the store process at {} was not ready within {patience:?}",
                self.url
            );
            sleep(POLL).await;
        }
        Ok(())
    }

    async fn restart(&self, release: Release) -> Result<()> {
        let (RemoteStores { exec, undo, wanted, patience, .. }, name) = (self.stores, self.name);
        let wanted = wanted.as_ref().filter(|_| release == Release::New);
        let (before, began) = (self.last_report().await, Instant::now());
        let old_run = before.as_ref().and_then(|it| it.run);
        if wanted.is_some() && before.as_ref().and_then(|it| it.version.as_ref()) == wanted {
            return self.until_ready().await;
        }
        let (command, trial) = match release {
            Release::New => (exec, Trial::Begun),
            Release::Earlier => (undo.as_ref().context("there is no --store-undo-exec")?, Trial::NotBegun),
        };
        *self.trial.lock() = trial;
        let back = async {
            let back = tokio::time::timeout(*patience, self.until_back(old_run)).await;
            back.map_err(|_| anyhow!("{name} was not ready again within {patience:?}"))
        };
        let after = match tokio::try_join!(shell(command, name, Some(self.url), *patience), back) {
            Ok(((), after)) => after,
            Err(error) if self.report().await.is_ok_and(|it| it.is_ready && it.run == old_run) => {
                bail!(Untouched(format!("{error:#}")))
            }
            Err(error) => return Err(error),
        };
        if let Some(wanted) = wanted.filter(|wanted| !after.can_be(wanted)) {
            let version = after.version.as_deref().unwrap_or("0.6.0 or earlier");
            bail!(Untouched(format!("{name} came back as version {version}, not {wanted}")));
        }
        *self.trial.lock() = after.run.filter(|_| trial == Trial::Begun).map_or(trial, Trial::Running);
        println!("{name}: ready again after {:.1?}", began.elapsed());
        Ok(())
    }

    async fn is_on_trial(&self) -> bool {
        let version = self.last_report().await.and_then(|it| it.version);
        *self.trial.lock() != Trial::NotBegun || version.is_some() && version.as_deref() == self.release
    }

    async fn crash(&self) -> Option<String> {
        let Trial::Running(run) = *self.trial.lock() else { return None };
        (self.report().await.ok()?.run != Some(run))
            .then(|| format!("{} has exited since its restart", self.name))
    }
}

#[test]
fn a_report_is_read_with_and_without_the_run() {
    let old = "# TYPE windlass_store_ready gauge\nwindlass_store_ready{index=\"2\"} 1\nwindlass_store_read_rounds_total 7\n\
               windlass_store_committed_level{index=\"2\"} 3\nwindlass_store_process_level{index=\"2\"} 3\n\
               windlass_store_process_level{index=\"0\"} 0\n";
    let report = Report { index: 2, is_ready: true, level: 3, serving: vec![2, 0], version: None, run: None };
    assert_eq!(Report::parse(old).as_ref(), Some(&report));
    let new = format!("{old}windlass_store_build_info{{version=\"0.7.0\"}} 1\nwindlass_store_run 99\n");
    assert_eq!(Report::parse(&new), Some(Report { version: Some("0.7.0".into()), run: Some(99), ..report }));
    assert_eq!(Report::parse("windlass_ready 1\n"), None);
}
