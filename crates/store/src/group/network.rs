//! Raft's messages, sent and received.

use std::future::Future;
use std::sync::Arc;

use futures::Stream;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::network::v2::RaftNetworkV2;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{EmptyNode, RaftNetworkFactory};

use super::adapter::Adapter;
use super::pacing::Pace;
use super::{Group, Raft};
use crate::body::Body;
use crate::layout::Slot;
use crate::peer::Disk;
use crate::peer::message::{Reply, Request, ToGroup};
use crate::raft::{Types, Vote};
use crate::state::State;

pub struct Network(pub Arc<Group>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Follower;

    async fn new_client(&mut self, slot: Slot, _: &EmptyNode) -> Follower {
        Follower { group: self.0.clone(), slot, pace: Pace::default() }
    }
}

/// Another replica, as openraft sees it.
pub struct Follower {
    group: Arc<Group>,
    slot: Slot,
    pace: Pace,
}

fn declined() -> Unreachable<Types> {
    Unreachable::from_string("the replica declined")
}

impl Follower {
    async fn call(&self, message: ToGroup) -> Result<Reply, Unreachable<Types>> {
        let request = Request::Group(self.group.id, message);
        self.group.peers.call(self.slot, request).await.map_err(|error| Unreachable::new(&error))
    }

    async fn canvass(
        &self,
        request: VoteRequest<Types>,
        trial: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // Asking implies this replica's own vote, which the floor forbids as it does any other.
        if !self.group.reaches_floor(request.last_log_id) {
            return Err(declined().into());
        }
        if trial && self.group.leader_is_only_slow().await {
            return Err(declined().into());
        }
        match self.call(ToGroup::Vote { request, trial }).await? {
            Reply::Voted(response) => Ok(response),
            _ => Err(declined().into()),
        }
    }
}

impl RaftNetworkV2<Types> for Follower {
    type SnapshotData = State;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        if self.pace.can_skip(&request) {
            return Ok(Ok(request.prev_log_id));
        }
        let (vote, light) = (request.vote, Pace::is_light(&request));
        match self.call(ToGroup::Append(request)).await? {
            Reply::Matched(id) => {
                self.pace.matched(vote, id, light && self.group.can_wait(self.slot));
                Ok(Ok(id))
            }
            Reply::Conflict { id, hint } => {
                Ok(Err(AppendError::Conflict { log_id: id, hint: hint.map(ConflictHint::new) }))
            }
            Reply::Standing { vote, .. } => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(declined().into()),
        }
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let requests = self.pace.space_out(&self.group, requests);
        openraft::network::stream_append_sequential(self, requests, option)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, State>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            reply = self.call(ToGroup::Snapshot { vote, state: snapshot.snapshot.into() }) => match reply? {
                Reply::Standing { vote, .. } => Ok(SnapshotResponse::new(vote)),
                _ => Err(declined().into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let (from, to, last) =
            (*request.from_leader(), *request.to_node_id(), request.last_log_id().copied());
        match self.call(ToGroup::HandOver { from, to, last }).await? {
            Reply::Done => Ok(Ok(())),
            _ => Err(declined().into()),
        }
    }
}

impl Group {
    /// Answers a message from another store process.
    pub async fn answer(&self, message: ToGroup) -> Reply {
        match message {
            // The answer promises that the former holder of the asker's seat is no longer listened to.
            ToGroup::Survey if !self.has_current_seats() || !self.is_seated() => Reply::Declined,
            ToGroup::Survey => self.standing(self.storage.vote()),
            ToGroup::Ask(ask) => self.tell(ask).await,
            ToGroup::Execute(operation) => {
                self.execute(operation).await.map_or_else(Reply::Refused, Reply::Outcome)
            }
            ToGroup::Fetch { chunk, start, end } => {
                Reply::Chunk(self.storage.read(chunk, start as usize..end as usize).await.map(Body::new))
            }
            message => match self.raft() {
                Some(raft) => self.answer_as_voter(&raft, message).await.unwrap_or(Reply::Declined),
                None => Reply::Declined,
            },
        }
    }

    /// Under overload heartbeats come late, and an election then only adds to the trouble. So a follower
    /// first asks its leader, for as long as that process counts as up.
    async fn leader_is_only_slow(&self) -> bool {
        let Some(leader) = self.leader().filter(|leader| *leader != self.peers.me) else { return false };
        let reply = self.peers.call(leader, Request::Group(self.id, ToGroup::Confirm)).await;
        matches!(reply, Ok(Reply::Standing { vote, .. }) if vote == self.storage.vote())
    }

    fn standing(&self, vote: Vote) -> Reply {
        Reply::Standing { vote, last: self.storage.log.lock().last() }
    }

    async fn answer_as_voter(&self, raft: &Raft, message: ToGroup) -> Option<Reply> {
        if let ToGroup::Append(request) = &message
            && request.vote.leader_id >= self.storage.vote().leader_id
        {
            self.silence.hear(request.vote.leader_id.node_id);
        }
        Some(match message {
            // A leader that cannot reach its followers, or its disk, must not talk them out of an election.
            ToGroup::Confirm
                if self.leader() == Some(self.peers.me)
                    && (!self.peers.reach_majority(&self.replicas()) || self.peers.disk() == Disk::Hung) =>
            {
                Reply::Declined
            }
            ToGroup::Confirm => self.standing(self.storage.vote()),
            ToGroup::Append(request) if !self.should_take(&request) => Reply::Declined,
            ToGroup::Append(request) => match raft.append_entries(request).await.ok()? {
                Ok(id) => Reply::Matched(id),
                Err(AppendError::Conflict { log_id, hint }) => {
                    Reply::Conflict { id: log_id, hint: hint.map(|it| it.log_ids) }
                }
                Err(AppendError::HigherVote(vote)) => self.standing(vote),
            },
            ToGroup::Vote { request, .. } if !self.reaches_floor(request.last_log_id) => Reply::Declined,
            ToGroup::Vote { request, trial } => self.vote(raft, request, trial).await?,
            ToGroup::Snapshot { vote, state } => {
                self.storage.salvage(&state).await;
                let snapshot = Adapter::new(self).snapshot_of(*state);
                self.standing(raft.install_full_snapshot(vote, snapshot).await.ok()?.vote)
            }
            ToGroup::HandOver { from, to, last } => {
                raft.handle_transfer_leader(TransferLeaderRequest::new(from, to, last)).await.ok()?.ok()?;
                Reply::Done
            }
            ToGroup::Survey | ToGroup::Ask(_) | ToGroup::Execute(_) | ToGroup::Fetch { .. } => return None,
        })
    }
}
