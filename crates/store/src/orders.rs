//! What an operator can see of the store as a whole, and tell it to do. These are S3 requests for keys under
//! [`FOLDER`], so they are signed like any other.

use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use futures::future::join_all;

use crate::LEVEL;
use crate::command::{Command, Operation, Outcome, Query, Refusal};
use crate::layout::{GroupId, Slot};
use crate::roster::Roster;
use crate::router::Router;
use crate::seating::Seating;

/// Keys under this folder are not stored.
pub const FOLDER: &str = ".store/";

/// Getting this key gives a table of the processes, as text.
pub const STATUS: &str = ".store/status";

/// A put to this key raises the store's level to that of the binary.
pub const RAISE: &str = ".store/raise";

/// A put to this prefix and an index has that process give up its groups.
pub const RETIRE: &str = ".store/retire/";

/// A put to this prefix and its index tells a process that its disk is no old copy. Each must be told itself.
pub const TRUST: &str = ".store/trust/";

/// A put to this prefix and its zone has a process leave leading to the others for [`REST_FOR`]. Each must be told itself,
/// and answers 503 while it still leads.
pub const REST: &str = ".store/rest/";
pub const REST_FOR: Duration = Duration::from_secs(10);

/// The state of a process that has given up its groups, and the first word of its `/ready`.
pub const RETIRED: &str = "retired";

/// Carries out the order that a put to `key` stands for. Each can be repeated.
pub(crate) async fn obey(router: &Router, key: &str) -> anyhow::Result<()> {
    let command = prepare(router, key).await?;
    if let Some(zone) = key.strip_prefix(REST) {
        return Ok(rest(router, zone)?);
    } else if key.starts_with(TRUST) {
        tracing::warn!("the operator says that this disk is no old copy, so one peer is enough to start");
        router.peers.trust_disk();
    }
    let Some(command) = command else { return Ok(()) };
    let outcome = router.execute(GroupId::ROOT, Operation::Write(command.clone().into())).await?;
    ensure!(outcome == Outcome::Done, "another change came in between; try again");
    match command {
        Command::Seat(seating) => router.peers.follow_root(router.peers.level(), &seating),
        _ => router.peers.follow_root(LEVEL, &Seating::default()),
    }
    Ok(())
}

/// What a get of `key` gives: the status, or why that order would be refused, or nothing if it would not.
pub(crate) async fn read(router: &Router, key: &str) -> Result<String, Refusal> {
    if key == STATUS {
        return Ok(status(router));
    }
    match prepare(router, key).await {
        Ok(_) => Ok(String::new()),
        Err(error) => error.downcast::<Refusal>().map_or_else(|objection| Ok(objection.to_string()), Err),
    }
}

/// The entry that an order needs in the root group's log, unless it has been carried out already.
async fn prepare(router: &Router, key: &str) -> anyhow::Result<Option<Command>> {
    let slot = |index: &str| index.parse().map(Slot).context("a process is named by its --index");
    match (key.strip_prefix(RETIRE), key.strip_prefix(TRUST)) {
        (Some(index), _) => retire(router, slot(index)?).await,
        (_, Some(index)) => check_trust(router, slot(index)?).await.map(|()| None),
        _ if key == RAISE => raise(router).map(Some),
        _ if key.starts_with(REST) => Ok(None),
        _ => bail!("{FOLDER} is reserved for orders to the store"),
    }
}

fn rest(router: &Router, zone: &str) -> Result<(), Refusal> {
    let peers = &router.peers;
    if peers.profile(peers.me).is_some_and(|it| it.zone.as_deref() == Some(zone)) {
        peers.rest_until(Instant::now() + REST_FOR);
        if router.groups.all().iter().any(|group| group.leads()) {
            return Err(Refusal::NotLeader(None));
        }
    }
    Ok(())
}

async fn check_trust(router: &Router, slot: Slot) -> anyhow::Result<()> {
    let peers = &router.peers;
    ensure!(slot == peers.me, "this is process {}; name process {slot} in --store", peers.me);
    let groups = router.groups.all();
    let is_whole = !join_all(groups.iter().map(|group| group.could_be_trusted())).await.contains(&false);
    ensure!(
        peers.has_joined(slot) && is_whole,
        "process {slot} needs both of its peers, since its disk is empty, damaged, old or at a new address, or a seat is passing"
    );
    Ok(())
}

fn raise(router: &Router) -> anyhow::Result<Command> {
    let roster = router.peers.roster();
    for slot in roster.serving().filter(|_| roster.level < LEVEL) {
        let level = router.peers.health(slot).with_context(|| format!("store process {slot} is down"))?.level;
        ensure!(level >= LEVEL, "store process {slot} runs a binary of level {level}; upgrade it first");
    }
    Ok(Command::raise(LEVEL))
}

async fn retire(router: &Router, slot: Slot) -> anyhow::Result<Option<Command>> {
    let peers = &router.peers;
    ensure!(peers.level() > 1, "the store is at level 1; run `windlass stores raise` first");
    if let Outcome::Seating(seating) = router.execute(GroupId::ROOT, Operation::Read(Query::Seating)).await? {
        peers.follow_root(peers.level(), &seating);
    }
    let Roster { layout, seating, .. } = peers.roster();
    ensure!(layout.slots().any(|it| it == slot), "the store has no process {slot}");
    if seating.leaving.contains(&slot) {
        return Ok(None);
    }
    let staying: Vec<Slot> =
        layout.slots().filter(|it| *it != slot && !seating.leaving.contains(it)).collect();
    ensure!(staying.len() >= 3, "that would leave fewer than three processes; grow the store first");
    let zones = peers.zones();
    let count_zones = |slots: &[Slot]| {
        let each = slots.iter().map(|slot| zones.get(slot).cloned().flatten().ok_or(*slot));
        each.collect::<std::collections::BTreeSet<_>>().len().min(3)
    };
    // A process that has not been heard since this one started may be in any zone.
    let (known, unknown): (Vec<Slot>, Vec<Slot>) = staying.iter().partition(|it| zones.contains_key(it));
    if count_zones(&known) < count_zones(&[&known[..], &[slot]].concat()) {
        if let Some(absent) = unknown.first().or(Some(&slot).filter(|it| !zones.contains_key(it))) {
            bail!(
                "that may leave fewer than three zones, since the zone of process {absent} is unknown; start or replace it first"
            );
        }
        bail!("that would leave fewer than three zones; add a process in the same zone first");
    }
    Ok(Some(Command::Seat(seating.then(|next| next.leaving.push(slot)))))
}

/// Whether a [`STATUS`] says that the process with this index can be switched off.
pub fn shows_retired(status: &str, index: u16) -> bool {
    cell(status, index, 4) == Some(RETIRED)
}

/// The address that a [`STATUS`] gives for the process with this index.
pub fn address_in(status: &str, index: u16) -> Option<String> {
    cell(status, index, 1).map(String::from)
}

fn cell(status: &str, index: u16, column: usize) -> Option<&str> {
    status.lines().find(|line| line.starts_with(&format!("{index}\t")))?.split('\t').nth(column)
}

/// One line for each process, with tabs between the columns, and then remarks.
fn status(router: &Router) -> String {
    let (peers, roster) = (&router.peers, router.peers.roster());
    let mut text = String::from("INDEX\tADDRESS\tZONE\tLEVEL\tSTATE\tGROUPS\tUSED\tFREE\n");
    for (slot, member) in roster.layout.slots().zip(&roster.members) {
        let (health, profile) = (peers.health(slot), peers.profile(slot));
        let state = match health {
            _ if roster.seating.is_retired(&roster.layout, slot) => RETIRED,
            _ if roster.seating.leaving.contains(&slot) => "retiring",
            None => "down",
            Some(_) if profile.as_ref().is_some_and(|it| !it.held_up.is_empty()) => "needs operator",
            Some(health) if !health.caught_up => "catching up",
            Some(_) if !roster.groups_on(slot).into_iter().all(|it| peers.has_majority(it)) => "waiting",
            Some(health) if health.low_on_space => "full",
            Some(_) if peers.is_ready(slot) => "ready",
            Some(_) => "draining",
        };
        let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".into());
        let size = |bytes: Option<u64>| {
            or_dash(bytes.filter(|_| health.is_some()).map(|it| ByteSize(it).to_string()))
        };
        let columns = [
            slot.to_string(),
            member.address.clone(),
            or_dash(profile.as_ref().and_then(|it| it.zone.clone())),
            or_dash(health.map(|it| it.level.to_string())),
            state.into(),
            roster.groups_on(slot).len().to_string(),
            size(profile.as_ref().map(|it| it.used)),
            size(profile.as_ref().map(|it| it.free)),
        ];
        _ = writeln!(text, "{}", columns.join("\t"));
    }
    _ = writeln!(text, "\nThe store is at level {}.", roster.level);
    if let Some(change) = roster.seating.change {
        _ = writeln!(
            text,
            "Process {} is copying group {} in place of process {}.",
            change.to, change.group, change.from
        );
    }
    match peers.crowded_groups() {
        0 => {}
        count => _ = writeln!(text, "{count} groups have two replicas in one zone."),
    }
    text
}
