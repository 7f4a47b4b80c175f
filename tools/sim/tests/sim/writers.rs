//! Writers that are paused, stuck or cut off, and how writes get past them.

use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Ailment, Change};
use windlass_peer::Service;
use windlass_sim::Sim;
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{NodeId, Step, World};
use windlass_stream::message::{Ask, Request};

use crate::{A, ADMIN, B, RECEIVER, SAVED, Stage, TABLE, WRITER, play, settle};

/// Whichever node stands still, and however many find that out at once, the others' writes go on.
#[test]
fn a_paused_writer_or_owner_holds_writes_up_for_under_half_a_second() {
    for (victim, generations) in [(WRITER, 1), (A, 0), (ADMIN, 0)] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let mut others = it.nodes();
            others.retain(|&node| node != victim);
            for &node in &others {
                it.save(node, 0).await;
            }
            let (before, began) = (it.stream().current().number, Instant::now());
            it.instance(victim).process.pause();
            futures::future::join_all(others.iter().map(|&node| it.save(node, 1 + node as i64))).await;
            assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
            it.instance(victim).process.resume();
            assert_eq!(it.ask(B).await.unwrap(), Some(5));
            assert_eq!(it.stream().current().number, before + generations);
        });
    }
}

/// If each sealed, two such nodes would end generations in turn.
#[test]
fn nodes_that_are_cut_from_the_writer_alone_go_through_a_peer() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let before = it.stream().current().number;
        it.world.wires.cut([A, RECEIVER].into_iter().flat_map(|node| [(node, WRITER), (WRITER, node)]));
        for time in 1..40 {
            it.save(RECEIVER, time).await;
            it.look().await;
            settle().await;
        }
        assert!(it.stream().current().number <= before + 1, "{:?}", it.stream());
    });
}

/// The writer fails before a referred write's slot has landed, or after. Either way the write takes effect once.
#[test]
fn a_referred_write_outlives_its_writer() {
    for moment in [Before, After] {
        play(async |sim| {
            sim.config.lock().log.direct_readers = 1;
            let it = Stage::streaming(sim).await;
            let put = it.hold_next_slot(moment).await;
            let write = it.send(B, 1);
            put.sprung().await;
            let loaded = it.on(B, async |session| session.log.loaded_parts()).await.unwrap();
            assert_eq!(loaded, [], "the writer has done the parsing");
            it.depose().await;
            assert_eq!(write.await.unwrap(), SAVED);
            it.save(ADMIN, 1).await;
            drop(put);
            settle().await;
            assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
        });
    }
}

#[test]
fn a_stuck_writer_of_the_older_release_is_relieved() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.ask_to_relieve(B).await.unwrap();
        it.save(RECEIVER, 1).await;
        assert_eq!((it.writers(), it.ask(ADMIN).await.unwrap()), (vec![B], Some(2)));
    });
}

impl Stage {
    /// From an address that is no member's.
    pub fn ask_to_relieve(&self, sealer: NodeId) -> JoinHandle<()> {
        let (network, stream, sequence) = (self.world.network(99), self.stream(), self.catalog().sequence());
        let (generation, ask) = (stream.current().number, Ask::Relieve { settled: 0 });
        let request = Request { stream: stream.id, generation, sequence, ask }.encode().into();
        tokio::spawn(async move {
            network.call(&World::address(sealer).into(), Service::Stream, request).await.unwrap();
        })
    }
}

/// Its other requests and its trials of the store pass. So do the next writers', until only one is left.
#[test]
fn a_writer_whose_slots_alone_do_not_land_is_sidelined() {
    play(async |sim| {
        let it = Stage::hasty(sim, windlass_catalog::SUPPORTED_LEVEL).await;
        let mut traps = Vec::new();
        for time in 1..=4 {
            let (writer, node, began) = (it.stream().writer(), it.writers()[0], Instant::now());
            traps.push(it.world.trap(node, Before, Step::Put, "wal/s"));
            let write = it.send(node, time);
            it.until(|| it.stream().writer() != writer).await;
            assert!(began.elapsed() < Duration::from_secs(7), "{:?}", began.elapsed());
            assert_eq!(it.catalog().ailment(writer), Some(Ailment::Storeless));
            write.await.unwrap();
            // Or it would be reinstated.
            traps.push(it.world.trap(node, Before, Step::Put, "cluster/trial"));
        }
        it.save(RECEIVER, 5).await;
        it.look().await;
    });
}

#[test]
fn a_seal_takes_no_longer_for_the_entries_since_its_generation_began() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.add_columns(TABLE, 100).await;
        // Only those that are about to fail hear of the last slot, so the sealer has to go by the landmark.
        it.save(RECEIVER, 1).await;
        sleep(Duration::from_secs(5)).await;
        it.world.weather().store_latency = 20..=20;
        let (catalog, lost) = (it.catalog(), [WRITER, A, RECEIVER]);
        lost.into_iter().for_each(|node| it.kill(node));
        for node in lost {
            let member = catalog.member_named(&Sim::name(node)).unwrap().incarnation;
            let _ = it.commit(ADMIN, Change::Evict { member }).await;
        }
        let sealed = it.until(|| it.count("stream_takeovers") > 0);
        assert!(timeout(Duration::from_secs(2), sealed).await.is_ok());
        it.look().await;
    });
}
