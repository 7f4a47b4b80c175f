//! `windlass standby rejoin`.
//!
//! The primary first follows what this site has revoked and erased. The stranded rows are then saved to a file, merged into the primary,
//! and only then given up. Each step can be made again.

use std::fmt;
use std::iter::successors;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::de::DeserializeOwned;
use windlass_door::body::READ_TIMEOUT;
use windlass_line::{Clock, Line, Precision, first_line, next_line};
use windlass_server::api::sites::{
    LinesView, MergedView, SiteView, StrandedDatabase, StrandedView, UNREADABLE_WITHDRAWALS, WithdrawnView,
};

use super::row_file::RowFile;
use super::tenants::Tenants;
use super::{listed, rest};
use crate::client::{Client, reason};

/// The primary reads its feed since the promotion once for each so many bytes of lines.
const CHUNK_BYTES: u64 = 16 << 20;
/// For a site that does not answer.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// Any node of the primary
    #[arg(long, value_name = "URL", value_parser = super::discover::url)]
    of: String,

    /// The folder for the rows that only this site has
    #[arg(long, default_value = ".")]
    keep_in: PathBuf,

    /// Only keep those rows in a file, and do not merge them into the primary
    #[arg(long)]
    no_merge: bool,

    /// Go on even if some of what only this site has can be neither merged nor kept in a file
    #[arg(long)]
    accept_loss: bool,

    /// What becomes of the final erasures that only this site has made
    #[arg(long, value_enum, value_name = "CHOICE")]
    erasures: Option<Erasures>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Erasures {
    /// Make them at the primary, where they also take what has been written there since
    Repeat,
    /// Leave them undone, so that their rows show at both sites
    Skip,
}

#[derive(Debug)]
struct TooLarge;

impl fmt::Display for TooLarge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a line is larger than the primary's nodes take")
    }
}

/// A node's release lacks the request.
#[derive(Debug)]
struct Unknown(String);

impl fmt::Display for Unknown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Some of one database's lines in such a file.
type Chunk<'a> = (&'a StrandedDatabase, Range<u64>);

pub async fn run(args: &Args, client: &Client) -> Result<()> {
    let order = |path| client.request(Method::POST, path).query(&[("of", &args.of)]);
    let met = ask::<Option<StrandedView>>(|| order("/api/standby/meet")).await?;
    match &met {
        Ok(Some(stranded)) => {
            let primary = client.at(&args.of);
            let is_repeating = args.erasures == Some(Erasures::Repeat);
            let checked = match args.accept_loss {
                true => Ok(()),
                false => rest::check(client, &primary, stranded, is_repeating).await,
            };
            // No revocation waits for that.
            let choice = if checked.is_ok() { args.erasures } else { None };
            let withdrawn = withdraw(choice, &primary, stranded).await;
            checked.and(withdrawn)?;
            let is_all_merged = hand_over(args, client, stranded).await?;
            if is_all_merged && !args.accept_loss {
                end_reprieves(&primary, stranded).await?;
            } else if let Ok(SiteView { hidden, .. }) = primary.get("/api/standby").await
                && !hidden.is_empty()
            {
                println!(
                    "The primary may lack a copy of these, so it keeps their rows hidden until you take them back or erase them:{}",
                    listed(&hidden)
                );
            }
        }
        Err(why) if !args.accept_loss => bail!("{why}"),
        _ => {}
    }
    client.send(order("/api/standby/rejoin").query(&[("discard", !matches!(met, Ok(None)))])).await?;
    eprintln!("Copying from the primary. That goes on if this command is stopped.");
    let (began, mut told) = (Instant::now(), None);
    loop {
        let view: SiteView =
            ask(|| client.request(Method::GET, "/api/standby")).await?.map_err(anyhow::Error::msg)?;
        let is_ready = async || client.send(client.request(Method::GET, "/ready")).await.is_ok();
        if view.role == "standby"
            && view.lag_seconds.is_some_and(|it| it < began.elapsed().as_secs_f64())
            && is_ready().await
        {
            println!("This site is a standby of {} now.", args.of);
            return Ok(());
        }
        view.problem
            .iter()
            .filter(|_| told != view.problem)
            .for_each(|problem| eprintln!("waiting: {problem}"));
        told = view.problem;
        tokio::time::sleep(PAUSE).await;
    }
}

/// Sends a request until it is answered. The inner error is a refusal that another try would not change.
async fn ask<T: DeserializeOwned>(request: impl Fn() -> RequestBuilder) -> Result<Result<T, String>> {
    let mut failing_since = None;
    loop {
        let began = Instant::now();
        let failure = match request().send().await {
            Ok(response) if response.status().is_success() => return Ok(Ok(response.json().await?)),
            Ok(response) if response.status() == StatusCode::CONFLICT => {
                return Ok(Err(reason(response).await.0));
            }
            Ok(response) if response.status() == StatusCode::PAYLOAD_TOO_LARGE => bail!(TooLarge),
            Ok(response) if response.status() == StatusCode::NOT_FOUND => {
                bail!(Unknown(reason(response).await.0))
            }
            Ok(response) if response.status().is_client_error() => bail!(reason(response).await.0),
            Ok(response) => anyhow::Error::msg(reason(response).await.0),
            Err(error) => error.into(),
        };
        if began.elapsed() >= READ_TIMEOUT
            || failing_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE
        {
            return Err(failure);
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Hands the primary this site's withdrawals. Also returns whether its release has kept them from having the periods.
async fn send(
    primary: &Client,
    stranded: &StrandedView,
    keys: &[(&str, bool)],
) -> Result<(WithdrawnView, bool)> {
    let send = async |body: &String| {
        let request = || {
            let request = primary.request(Method::POST, "/api/standby/withdraw");
            request.query(&[("term", stranded.term)]).query(keys).body(body.clone())
        };
        ask(request).await?.map_err(anyhow::Error::msg)
    };
    let Some(withdrawals) = &stranded.withdrawals else { return Ok(Default::default()) };
    match (send(withdrawals).await, &stranded.older_withdrawals) {
        (Err(why), Some(older)) if why.to_string().contains(UNREADABLE_WITHDRAWALS) => {
            Ok((send(&older.withdrawals).await?, older.lack_periods))
        }
        (answer, _) => Ok((answer?, false)),
    }
}

async fn withdraw(choice: Option<Erasures>, primary: &Client, stranded: &StrandedView) -> Result<()> {
    let answer = match send(primary, stranded, &[("erase", choice == Some(Erasures::Repeat))]).await {
        Ok((_, true)) if choice != Some(Erasures::Skip) => {
            Err(anyhow::Error::msg(Unknown("its release cannot take what a period has erased".into())))
        }
        answer => answer.map(|it| it.0),
    };
    let WithdrawnView { revoked, erasures } = match answer {
        Ok(view) => view,
        Err(why) if choice == Some(Erasures::Skip) && why.is::<Unknown>() => return Ok(()),
        Err(why) => {
            let advice = match why.is::<Unknown>() {
                true => "Upgrade it, or repeat them there and pass `--erasures skip`",
                false => "Run this again",
            };
            bail!(
                "the primary has not followed this site's revocations and final erasures ({why}). {advice}. This site's changes are:{}",
                listed(&stranded.changes)
            )
        }
    };
    if !revoked.is_empty() {
        println!("These tokens were revoked only here, and are now at the primary too:{}", listed(&revoked));
    }
    match choice {
        _ if erasures.is_empty() => {}
        Some(Erasures::Repeat) => {
            println!("These final erasures are repeated at the primary:{}", listed(&erasures))
        }
        Some(Erasures::Skip) => println!("These final erasures are left undone:{}", listed(&erasures)),
        None => bail!(
            "only this site has made these final erasures:{}\nRun this again with `--erasures repeat` to make them at the primary, where they \
             also take what has been written there since, or with `--erasures skip` to let their rows show at both sites",
            listed(&erasures)
        ),
    }
    Ok(())
}

/// The primary now has any copy that a client made before a final erasure, and need not keep the erased rows.
async fn end_reprieves(primary: &Client, stranded: &StrandedView) -> Result<()> {
    match send(primary, stranded, &[("erase", true), ("reprieved", true)]).await {
        Ok((WithdrawnView { erasures, .. }, _)) if !erasures.is_empty() => {
            println!("The primary had hidden these, and now destroys them:{}", listed(&erasures))
        }
        Err(why) if !why.is::<Unknown>() => {
            bail!("the primary has not destroyed what its promotion had hidden ({why}). Run this again")
        }
        _ => {}
    }
    Ok(())
}

/// Returns whether the primary now has all that only this site had.
async fn hand_over(args: &Args, client: &Client, stranded: &StrandedView) -> Result<bool> {
    let name = format!("stranded-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_millis());
    let file = |end: &str| RowFile::new(args.keep_in.join(format!("{name}{end}")));
    let (mut all, mut chunks) = (file(".lp"), Vec::new());
    // Those that had a name first come first.
    for database in stranded.dropped.iter().chain(&stranded.databases) {
        match save(client, database, &mut all, &mut chunks).await? {
            Err(why) if args.accept_loss => {
                eprintln!("warning: rows of {} are given up: {why}", database.name)
            }
            Err(why) => bail!(
                "the rows of {} since {} cannot be read ({why}). Take a backup of this site, and pass --accept-loss",
                database.name,
                stranded.since
            ),
            Ok(()) => {}
        }
    }
    match all.finish()? {
        Some(path) => println!(
            "The rows that only this site had, from {} on, are kept in {}.",
            stranded.since,
            path.display()
        ),
        None if stranded.whole_tables.is_empty() && !args.accept_loss => {
            println!("This site has no rows that the primary lacks.")
        }
        None => {}
    }
    match rest::export(client, &stranded.whole_tables, file).await {
        Err(why) if args.accept_loss => eprintln!("warning: rows are given up: {why:#}"),
        exported => {
            exported.context("run this again, or take a backup of this site and pass --accept-loss")?
        }
    }
    let mut is_all_merged = !args.no_merge && stranded.whole_tables.is_empty();
    if !args.no_merge && !chunks.is_empty() {
        let primary = client.at(&args.of);
        let tenants = Tenants::of(client, stranded, &primary)
            .await
            .context("the sites' tokens cannot be compared; run this again")?;
        is_all_merged &= merge(&primary, &tenants, stranded.term, &all, chunks, file("-unplaced.lp")).await?;
    }
    if !stranded.changes.is_empty() {
        println!(
            "These changes were made only here. Other than as said above, they are not applied at the primary:{}",
            listed(&stranded.changes)
        );
    }
    Ok(is_all_merged)
}

async fn save<'a>(
    client: &Client,
    database: &'a StrandedDatabase,
    file: &mut RowFile,
    chunks: &mut Vec<Chunk<'a>>,
) -> Result<Result<(), String>> {
    let mut from = None;
    loop {
        let keys = [("db", Some(&database.name)), ("cursor", from.as_ref())];
        let request = || client.request(Method::GET, "/api/standby/stranded").query(&keys);
        let LinesView { lines, cursor } =
            match ask(|| request().query(&[("dropped_id", database.dropped_id)])).await? {
                Ok(found) => found,
                Err(why) => return Ok(Err(why)),
            };
        let place = file.append(&database.name, &lines)?;
        match chunks
            .last_mut()
            .filter(|(of, last)| std::ptr::eq(*of, database) && place.end - last.start <= CHUNK_BYTES)
        {
            Some((_, last)) => last.end = place.end,
            None => chunks.extend((!place.is_empty()).then_some((database, place))),
        }
        from = cursor;
        if from.is_none() {
            return Ok(Ok(()));
        }
    }
}

/// Returns whether all could be placed.
async fn merge(
    primary: &Client,
    tenants: &Tenants<'_>,
    term: u32,
    all: &RowFile,
    chunks: Vec<Chunk<'_>>,
    mut unplaced: RowFile,
) -> Result<bool> {
    let (mut written, mut first_reason, mut too_large) = (0, None, usize::MAX);
    // Each ranks below those that were sent before it.
    for (StrandedDatabase { name, shared_id, is_copy, dropped_id }, place) in chunks.into_iter().rev() {
        let chunk = all.read(place)?;
        let is_anothers = shared_id.is_none() && tenants.may_differ(name);
        let is_passing = shared_id.is_none() && dropped_id.is_some();
        if *is_copy || is_passing || is_anothers {
            unplaced.append(name, &chunk)?;
            first_reason.get_or_insert_with(|| match is_copy {
                true => format!(
                    "only this site has restored {name}, and these are but the rows that came after that"
                ),
                false if is_passing => format!("only this site has had {name}, and has dropped it"),
                false => "the sites have given a new database's name to different tokens".into(),
            });
            continue;
        }
        let mut pieces = vec![chunk.as_str()];
        while let Some(lines) = pieces.pop() {
            if let Some(halves) = (lines.len() >= too_large).then(|| halves(lines)).flatten() {
                pieces.extend(halves);
                continue;
            }
            let request = || {
                let request = primary.request(Method::POST, "/api/standby/merge").query(&[("db", name)]);
                request.query(&[("term", Some(term)), ("shared_id", *shared_id)]).body(lines.to_owned())
            };
            let began = Instant::now();
            let answer = match ask(request).await {
                // A node waits no longer for a body, and an outage ends the tries sooner.
                Err(error)
                    if (error.is::<TooLarge>() || began.elapsed() >= READ_TIMEOUT)
                        && halves(lines).is_some() =>
                {
                    too_large = lines.len() / 4 * 3;
                    pieces.push(lines);
                    continue;
                }
                Err(error) if error.is::<TooLarge>() => Err(error.to_string()),
                answer => answer.context("the primary did not take the rows; run this again")?,
            };
            let merged = answer.unwrap_or_else(|why| MergedView {
                left: lines.into(),
                reason: Some(why),
                ..Default::default()
            });
            unplaced.append(merged.renamed.as_ref().unwrap_or(name), &merged.left)?;
            (written, first_reason) = (written + merged.written, first_reason.or(merged.reason));
        }
    }
    println!(
        "{written} rows were merged into the primary, beneath all that it has written or erased since its promotion."
    );
    if let Some(path) = unplaced.finish()? {
        let (path, why) = (path.display(), first_reason.unwrap_or_default());
        println!(
            "Some could not be placed: {why}. They are in {path}, which `windlass write` loads over what is there."
        );
        return Ok(false);
    }
    Ok(true)
}

/// `None` for a single line. A string may hold line breaks, so the lines are read from the first on.
fn halves(lines: &str) -> Option<[&str; 2]> {
    let (text, clock) = (lines.as_bytes(), Clock { precision: Precision::Nanoseconds, now: 0 });
    let starts = successors(first_line(text), |&at| next_line(text, Line::parse(text, at, clock).ok()?.end));
    Some(lines.split_at(starts.skip(1).min_by_key(|at| at.abs_diff(text.len() / 2))?).into())
}

#[test]
fn lines_are_never_cut_within_a_string() {
    let long = "t v=\"one\nt v=1 1\nthree\" 1\n";
    assert_eq!(halves(&format!("{long}t v=2 2\n")), Some([long, "t v=2 2\n"]));
    assert_eq!(halves(&format!("# CONTEXT-DATABASE: plant\n{long}")), None);
}
