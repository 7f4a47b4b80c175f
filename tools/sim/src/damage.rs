//! Objects that the store loses or garbles, and that somebody later puts back.
//!
//! Meanwhile a request may fail, but no answer may be wrong. Afterwards everything must be there, so nothing
//! intact may have been deleted for want of the rest.

use bytes::Bytes;
use windlass_blob::{Backend, Condition};
use windlass_stream::slot::{SEAL_BYTES, SlotId};

use crate::Sim;
use crate::world::Tier;

/// An object that is not as it was put.
#[must_use]
pub struct Spoiled {
    pub key: String,
    tier: Tier,
    intact: Bytes,
    /// `None` if it is missing.
    garbled: Option<Bytes>,
}

impl Sim {
    /// Deletes an object, or flips one of its bits. `None` if it has gone by itself.
    pub async fn spoil(&self, key: &str, garble: bool) -> Option<Spoiled> {
        let is_in_main = self.world.store.objects.get(key, None).await.is_ok();
        let tier = if is_in_main { Tier::Main } else { Tier::Segments };
        let (world, objects) = (&self.world, self.world.store.tier(tier));
        let intact = objects.get(key, None).await.ok()?.body;
        let garbled = garble.then(|| {
            let mut bytes = intact.to_vec();
            bytes[world.range(0..intact.len())] ^= 1 << world.range(0..8);
            Bytes::from(bytes)
        });
        tracing::info!(target: "sim", "spoiling {key}, garbled: {garble}");
        world.store.spoiled.lock().insert(key.into());
        match garbled.clone() {
            Some(bytes) => objects.put(key, bytes, Condition::Always).await.map(drop),
            None => objects.delete(key).await,
        }
        .expect("memory does not fail");
        Some(Spoiled { key: key.into(), tier, intact, garbled })
    }

    /// Puts an object back, unless the cluster has replaced it or trimmed its stream past it and left no gap.
    pub async fn mend(&self, Spoiled { key, tier, intact, garbled }: Spoiled) {
        let objects = self.world.store.tier(tier);
        let catalog = self.catalog();
        let is_trimmed = |id: SlotId| catalog.stream(id.stream).is_none_or(|it| it.is_trimmed(id.slot));
        let found = objects.get(&key, None).await.ok().map(|it| it.body);
        let is_missed = match SlotId::parse(&key).filter(|&id| is_trimmed(id)) {
            Some(id) => objects.get(&windlass_cuts::keys::gap(id.into()), None).await.is_ok(),
            None => found == garbled,
        };
        if is_missed {
            tracing::info!(target: "sim", "mending {key}");
            objects.put(&key, intact, Condition::Always).await.expect("memory does not fail");
        }
    }

    /// The slots that the last slot of their generation calls settled. The loss of a newer one cannot be told
    /// from a put that never landed.
    pub async fn named_slots(&self) -> Vec<String> {
        let slots = self.slots().await;
        let mut named = Vec::new();
        for generation in slots.chunk_by(|a, b| (a.stream, a.generation) == (b.stream, b.generation)) {
            let last = generation[generation.len() - 1];
            let body = self.world.store.objects.get(&last.key(), None).await.expect("it was listed").body;
            let head = windlass_stream::slot::Head::decode(self.catalog().cluster(), last, &body);
            let settled = head.map_or(0, |head| head.own.settled);
            named.extend(generation.iter().filter(|it| it.slot < settled).map(SlotId::key));
        }
        named
    }

    /// All slots that hold rows, in order.
    pub async fn slots(&self) -> Vec<SlotId> {
        let listed = self.world.store.objects.list("wal/", None).await.expect("memory does not fail");
        listed.iter().filter(|it| it.size != SEAL_BYTES).filter_map(|it| SlotId::parse(&it.key)).collect()
    }
}
