//! The rules for streams.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{Epoch, Incarnation, ShardId, StreamId, obeys};

use super::{Draft, Step};
use crate::records::{
    CloseStream, FreeSlots, LIVENESS, OpenGeneration, RaiseFloor, RouteShard, STREAM_PLAN, STREAM_V1,
};
use crate::wire::Wire;
use crate::{
    Catalog, Destination, Generation, Handoff, Member, Record, Refusal, Scope, Shard, Stream, StreamPlan,
};

impl Catalog {
    /// The members in the order in which they would become a stream's writer.
    ///
    /// The coordinator comes late, and so does the member that would succeed it: a failover takes a commit, which
    /// must not wait for the node that has just failed. Then the reserves go first, and then the newest, since a
    /// roll has passed them. One that cannot put comes after all who can.
    pub fn possible_writers(&self) -> Vec<&Arc<Member>> {
        let heir = self.successors().map(|it| it.incarnation).find(|&it| Some(it) != self.coordinator);
        let (mut members, reserves) = (self.workers().collect::<Vec<_>>(), self.stream_plan().reserves);
        members.sort_by_cached_key(|member| {
            let id = member.incarnation;
            let streams = self.streams().filter(|stream| stream.writer() == id).count();
            let roles = (Some(id) == self.coordinator, streams, Some(id) == heir);
            let turn = reserves.iter().position(|&it| it == id).unwrap_or(usize::MAX);
            (
                self.is_sidelined(id),
                !self.is_on_duty(member),
                self.is_unfit_writer(id),
                roles,
                turn,
                Reverse(id),
            )
        });
        members
    }

    /// The same for a stream whose writer has departed or is sidelined. First comes the home that should log for most of
    /// its shards, so that their rows need not cross the network.
    pub fn successors_to(&self, stream: StreamId) -> Vec<&Arc<Member>> {
        let mut members = self.possible_writers();
        if let Some(homes) = self.homes().filter(|_| self.level >= LIVENESS.level()) {
            let loggers: Vec<_> =
                self.shards_on(stream).filter_map(|it| homes.logger_for(it.owner?)).collect();
            members.sort_by_cached_key(|member| {
                let shards = loggers.iter().filter(|&&it| it == member.incarnation).count();
                (Reverse(shards), !homes.loggers.contains(&member.incarnation))
            });
        }
        members
    }
}

impl Draft<'_> {
    pub(super) fn switch_to_stream(&mut self, id: ShardId, expected: Epoch) -> Step {
        let shard = self.catalog.shard(id).ok_or(Refusal::Moved(id))?;
        if self.catalog.route(shard).is_some() {
            return Ok(());
        }
        if obeys("Only a shard's present owner switches it")
            && (shard.epoch != expected || shard.owner.is_none())
        {
            return Err(Refusal::Moved(id).into());
        }
        self.route_new_shard(id);
        Ok(())
    }

    /// Gives a shard its first stream, if the level allows. Its owner is a member.
    pub(super) fn route_new_shard(&mut self, id: ShardId) {
        if self.catalog.level < STREAM_V1.level() {
            return;
        }
        let &Shard { database, owner, .. } = &**self.catalog.shard(id).expect("the caller has seen it");
        let logger = self.catalog.homes().and_then(|homes| homes.logger_for(owner?));
        let standing: Vec<_> = self.catalog.standing_streams().map(|stream| stream.id).collect();
        let stream = match standing.len() {
            _ if let Some(logger) = logger => self.stream_of(logger, StreamId(0)),
            0 => self.open_stream(self.catalog.possible_writers()[0].incarnation),
            count => standing[database.0 as usize % count],
        };
        self.write(Scope::Database(database), &RouteShard { shard: id, stream });
    }

    pub(super) fn plan_streams(&mut self, plan: &StreamPlan) -> Step {
        if !(1..=StreamPlan::MAX_STANDING).contains(&plan.standing) {
            return Err(Refusal::Invalid(format!("{} streams cannot be kept open", plan.standing)).into());
        }
        let (scope, key, body) = (Scope::Cluster, Bytes::new(), plan.encode().into());
        self.attach(
            &Record { id: STREAM_PLAN, skip_safe: false, tombstone: false, scope, key, body }.as_raw(),
        )?;
        while self.catalog.streams().len() < plan.standing as usize
            && let Some(writer) = self.catalog.possible_writers().first().map(|it| it.incarnation)
        {
            self.open_stream(writer);
        }
        Ok(())
    }

    pub(super) fn end_generation(
        &mut self,
        id: StreamId,
        ended: u64,
        next: Generation,
        handoffs: &[Handoff],
    ) -> Step {
        let stream = self.stream_at(id, ended)?;
        // A seal below the floor lies in a hole that trimming made.
        let lowest = stream.current().first_slot.max(if obeys("No end is below the floor") {
            stream.trimmed_to()
        } else {
            0
        });
        if next.first_slot < lowest {
            return Err(
                Refusal::Invalid(format!("stream {id} has no end at slot {}", next.first_slot)).into()
            );
        }
        self.member(next.writer)?;
        self.write(Scope::Cluster, &OpenGeneration { stream: id, generation: next });
        handoffs.iter().for_each(|handoff| self.hand_off(id, handoff));
        Ok(())
    }

    /// Does as much as is still possible, since the generation has ended whatever has changed meanwhile.
    fn hand_off(&mut self, from: StreamId, Handoff { shards, to }: &Handoff) {
        let heirs = shards.iter().flat_map(|&shard| self.catalog.heirs_of(shard));
        let mut heirs: Vec<_> =
            heirs.filter(|it| self.catalog.route(it).is_some_and(|it| it.stream == from)).cloned().collect();
        heirs.sort_by_key(|shard| shard.id);
        heirs.dedup_by_key(|shard| shard.id);
        let stream = match *to {
            _ if heirs.is_empty() => return,
            Destination::Existing(stream) if stream > from && self.catalog.stream(stream).is_some() => stream,
            Destination::New(writer) if self.catalog.member(writer).is_some() => {
                match self.catalog.home_plan() {
                    Some(_) => self.stream_of(writer, from),
                    None => self.open_stream(writer),
                }
            }
            _ => return,
        };
        for shard in heirs {
            self.write(Scope::Database(shard.database), &RouteShard { shard: shard.id, stream });
        }
    }

    pub(super) fn raise_floor(&mut self, stream: StreamId, generation: u64, floor: u64) -> Step {
        if floor > self.stream_at(stream, generation)?.floor {
            self.write(Scope::Cluster, &RaiseFloor { stream, floor });
        }
        Ok(())
    }

    pub(super) fn free_slots(&mut self, stream: StreamId, generation: u64, runs: &[(u64, u64)]) -> Step {
        let known = self.stream_at(stream, generation)?;
        let mut freed = known.clone();
        freed.free(runs);
        if freed != *known {
            self.write(Scope::Cluster, &FreeSlots { stream, runs: runs.to_vec() });
        }
        Ok(())
    }

    pub(super) fn close_stream(&mut self, stream: StreamId) -> Step {
        if self.catalog.is_stream_used(stream) {
            return Err(Refusal::Invalid(format!("stream {stream} is in use")).into());
        }
        if self.catalog.stream(stream).is_some() {
            self.write(Scope::Cluster, &CloseStream { stream });
        }
        Ok(())
    }

    /// A home's newest stream, or a fresh one unless that is newer than `after`.
    fn stream_of(&mut self, writer: Incarnation, after: StreamId) -> StreamId {
        let newest = self.catalog.streams().filter(|it| it.writer() == writer && it.id > after).last();
        newest.map(|stream| stream.id).unwrap_or_else(|| self.open_stream(writer))
    }

    pub(super) fn open_stream(&mut self, writer: Incarnation) -> StreamId {
        let stream = self.catalog.streams.last.next();
        self.write(Scope::Cluster, &OpenGeneration { stream, generation: Generation::first(writer) });
        stream
    }

    /// The stream, if that generation is still open.
    fn stream_at(&self, id: StreamId, generation: u64) -> Step<&Stream> {
        let stream = self.catalog.stream(id).filter(|stream| stream.current().number == generation);
        Ok(stream.ok_or_else(|| Refusal::NotFound(format!("open generation {generation} of stream {id}")))?)
    }
}
