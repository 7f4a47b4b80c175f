//! What an operator can see of the store as a whole, and tell it to do. These are S3 requests for keys under
//! [`FOLDER`], so they are signed like any other.

use std::fmt::Write;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;

use crate::LEVEL;
use crate::command::{Command, Operation, Outcome, Query};
use crate::layout::{GroupId, Slot};
use crate::roster::Roster;
use crate::router::Router;

/// Keys under this folder are not stored.
pub const FOLDER: &str = ".store/";

/// Getting this key gives a table of the processes, as text.
pub const STATUS: &str = ".store/status";

/// A put to this key raises the store's level to that of the binary.
pub const RAISE: &str = ".store/raise";

/// A put to this prefix and an index has that process give up its groups.
pub const RETIRE: &str = ".store/retire/";

const RETIRED: &str = "retired";

/// Carries out the order that a put to `key` stands for. Each can be repeated.
pub(crate) async fn obey(router: &Router, key: &str) -> anyhow::Result<()> {
    match key.strip_prefix(RETIRE) {
        Some(index) => {
            retire(router, Slot(index.parse().context("a process is named by its --index")?)).await
        }
        None if key == RAISE => raise(router).await,
        None => bail!("{FOLDER} is reserved for orders to the store"),
    }
}

async fn raise(router: &Router) -> anyhow::Result<()> {
    let roster = router.peers.roster();
    for slot in roster.serving().filter(|_| roster.level < LEVEL) {
        let level = router.peers.health(slot).with_context(|| format!("store process {slot} is down"))?.level;
        ensure!(level >= LEVEL, "store process {slot} runs a binary of level {level}; upgrade it first");
    }
    router.execute(GroupId::CATALOG, Operation::Write(Command::raise(LEVEL).into())).await?;
    router.peers.follow_root(LEVEL, &roster.seating);
    Ok(())
}

async fn retire(router: &Router, slot: Slot) -> anyhow::Result<()> {
    let peers = &router.peers;
    ensure!(peers.level() > 1, "the store is at level 1; run `windlass stores raise` first");
    if let Outcome::Seating(seating) =
        router.execute(GroupId::CATALOG, Operation::Read(Query::Seating)).await?
    {
        peers.follow_root(peers.level(), &seating);
    }
    let Roster { layout, seating, .. } = peers.roster();
    ensure!(layout.slots().any(|it| it == slot), "the store has no process {slot}");
    if seating.leaving.contains(&slot) {
        return Ok(());
    }
    let staying: Vec<Slot> =
        layout.slots().filter(|it| *it != slot && !seating.leaving.contains(it)).collect();
    ensure!(staying.len() >= 3, "that would leave fewer than three processes; grow the store first");
    let zones = peers.zones();
    let count_zones = |slots: &[Slot]| {
        let each = slots.iter().map(|slot| zones.get(slot).cloned().flatten().ok_or(*slot));
        each.collect::<std::collections::BTreeSet<_>>().len().min(3)
    };
    ensure!(
        count_zones(&staying) == count_zones(&[&staying[..], &[slot]].concat()),
        "that would leave fewer than three zones; add a process in the same zone first"
    );
    let next = seating.then(|next| next.leaving.push(slot));
    let outcome =
        router.execute(GroupId::CATALOG, Operation::Write(Command::Seat(next.clone()).into())).await?;
    ensure!(outcome == Outcome::Done, "another change came in between; try again");
    peers.follow_root(peers.level(), &next);
    Ok(())
}

/// Whether a [`STATUS`] says that the process with this index can be switched off.
pub fn shows_retired(status: &str, index: u16) -> bool {
    status
        .lines()
        .any(|line| line.starts_with(&format!("{index}\t")) && line.split('\t').nth(4) == Some(RETIRED))
}

/// One line for each process, with tabs between the columns, and then remarks.
pub(crate) fn status(router: &Router) -> String {
    let (peers, roster) = (&router.peers, router.peers.roster());
    let mut text = String::from("INDEX\tADDRESS\tZONE\tLEVEL\tSTATE\tGROUPS\tUSED\tFREE\n");
    for (slot, member) in roster.layout.slots().zip(&roster.members) {
        let (health, profile) = (peers.health(slot), peers.profile(slot));
        let state = match health {
            _ if roster.seating.is_retired(&roster.layout, slot) => RETIRED,
            _ if roster.seating.leaving.contains(&slot) => "retiring",
            None => "down",
            Some(health) if !health.caught_up => "catching up",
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
