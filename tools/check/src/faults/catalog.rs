//! The faults that consist of harming some processes, waiting, and healing them.

use std::time::Duration;

use windlass_load::data::Rng;

use super::{Fault, LONG_OUTAGE};
use crate::network::Loss;
use crate::rig::Harm::{self, Cut, Destroy, Kill, Pause};
use crate::rig::Rig;

/// A fault with its victims chosen.
#[derive(Default)]
pub(super) struct Blow {
    pub harms: Vec<Harm>,
    /// The nodes that may be evicted for it. All others must keep their place.
    pub victims: Vec<String>,
    /// Whether the other nodes must go on serving while it lasts.
    pub survivable: bool,
    /// How long it lasts, if not for a random time.
    pub lasts: Option<Duration>,
}

/// Every connection between the two sides, whoever opens it.
fn partition(side: &[String], other: &[String]) -> Vec<Harm> {
    [one_way(side, other, Loss::Everything), one_way(other, side, Loss::Everything)].concat()
}

fn lossy(side: &[String], other: &[String]) -> Vec<Harm> {
    [one_way(side, other, Loss::Percent(10)), one_way(other, side, Loss::Percent(10))].concat()
}

fn one_way(from: &[String], to: &[String], loss: Loss) -> Vec<Harm> {
    from.iter().flat_map(|from| to.iter().map(move |to| Cut(from.clone(), to.clone(), loss))).collect()
}

fn each(harm: fn(String) -> Harm, names: &[String]) -> Vec<Harm> {
    names.iter().cloned().map(harm).collect()
}

/// Chooses the victims of a fault; `nodes` has the first victim in front. Scripted faults have no blow.
pub(super) fn aim(fault: Fault, rig: &Rig, nodes: &[String], rng: &mut Rng) -> Option<Blow> {
    let mut stores = rig.stores.clone();
    rng.shuffle(&mut stores);
    let ((one, rest), (half, other_half)) = (nodes.split_at(1), nodes.split_at(nodes.len().div_ceil(2)));
    let (store, other_stores) = stores.split_at(1);
    let survivable =
        |victims: &[String], harms| Blow { harms, victims: victims.into(), survivable: true, lasts: None };
    let outage = |victims: &[String], harms| Blow { survivable: false, ..survivable(victims, harms) };
    let minute = |blow| Blow { lasts: Some(LONG_OUTAGE), ..blow };
    let in_zone = |name: &String| rig.zone_of(name) == rig.zone_of(&one[0]);
    let (zone, abroad): (Vec<_>, Vec<_>) = [nodes, &stores].concat().into_iter().partition(in_zone);
    let of_zone = |harms| survivable(&Vec::from_iter(nodes.iter().filter(|it| in_zone(it)).cloned()), harms);
    Some(match fault {
        Fault::IsolateZone => of_zone(partition(&zone, &abroad)),
        Fault::OneWayZone if rng.chance(0.5) => of_zone(one_way(&zone, &abroad, Loss::Everything)),
        Fault::OneWayZone => of_zone(one_way(&abroad, &zone, Loss::Everything)),
        Fault::LossyZone => of_zone(lossy(&zone, &abroad)),
        Fault::LossyNode => survivable(one, lossy(one, &[rest, &stores].concat())),
        Fault::Kill | Fault::KillCoordinator | Fault::KillWriter => {
            survivable(one, each(*rng.pick(&[Kill as fn(_) -> _, Destroy]), one))
        }
        Fault::Pause | Fault::PauseCoordinator | Fault::PauseWriter => survivable(one, each(Pause, one)),
        Fault::KillHalf => survivable(half, each(Destroy, half)),
        Fault::PauseHalf => survivable(half, each(Pause, half)),
        Fault::KillAll => outage(nodes, each(Destroy, nodes)),
        Fault::Isolate | Fault::IsolateCoordinator | Fault::IsolateWriter => {
            survivable(one, partition(one, &[rest, &stores].concat()))
        }
        Fault::CutPeers | Fault::CutCoordinatorPeers | Fault::CutWriterPeers => {
            survivable(one, partition(one, rest))
        }
        Fault::CutStore | Fault::CutWriterStore => survivable(one, partition(one, &stores)),
        Fault::OneWayOut => survivable(one, one_way(one, rest, Loss::Everything)),
        Fault::OneWayIn => survivable(one, one_way(rest, one, Loss::Everything)),
        Fault::LosePeerReplies => survivable(one, one_way(one, rest, Loss::Replies)),
        Fault::LoseStoreReplies | Fault::LoseWriterStoreReplies => {
            survivable(one, one_way(one, &stores, Loss::Replies))
        }
        // Either end of the link, or either half, may be the one to go.
        Fault::CutLink | Fault::CutWriterLink => survivable(&nodes[..2], partition(one, &rest[..1])),
        Fault::Split => survivable(nodes, partition(half, other_half)),
        Fault::KillStore => survivable(&[], each(Kill, store)),
        Fault::PauseStore => survivable(&[], each(Pause, store)),
        Fault::IsolateStore => survivable(&[], partition(store, other_stores)),
        Fault::KillNodeAndStore => survivable(one, [each(Destroy, one), each(Kill, store)].concat()),
        Fault::PauseNodeAndStore => survivable(one, [each(Pause, one), each(Pause, store)].concat()),
        Fault::PauseAllStores => outage(&[], each(Pause, &stores)),
        Fault::KillStoreMajority => outage(&[], each(Kill, other_stores)),
        Fault::KillEverything => outage(nodes, [each(Kill, nodes), each(Kill, &stores)].concat()),
        Fault::StoreGone => minute(outage(&[], each(if rig.on_minio() { Pause } else { Kill }, &stores))),
        Fault::StoreUnreachable => minute(outage(&[], partition(nodes, &stores))),
        _ => return None,
    })
}
