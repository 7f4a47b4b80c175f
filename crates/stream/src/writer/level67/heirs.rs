//! Who goes on with a stream that its writer gives up.

use windlass_base::Incarnation;
use windlass_catalog::{Catalog, MemberState, Stream};

/// The member that is to write `stream` next, if its writer is about to stop or has other work.
pub(crate) fn heir(catalog: &Catalog, stream: &Stream) -> Option<Incarnation> {
    if !is_leaving(catalog, stream) && !is_crowded(catalog, stream) {
        return None;
    }
    let members: Vec<_> = catalog.possible_writers().iter().map(|it| it.incarnation).collect();
    free_heir(catalog, &members, stream).or_else(|| {
        let others = members.into_iter().filter(|&it| it != stream.writer() && is_leaving(catalog, stream));
        others.min_by_key(|&it| (!is_active(catalog, it), may_be_unfit(catalog, stream, it)))
    })
}

/// Pairs the streams that want another writer with the members that have no work. Every writer does so from the same
/// catalog, and so no two pick one member, which would have to pass all but one stream on again.
fn free_heir(catalog: &Catalog, members: &[Incarnation], own: &Stream) -> Option<Incarnation> {
    let is_free = |&member: &Incarnation| {
        is_active(catalog, member)
            && catalog.coordinator() != Some(member)
            && catalog.streams().all(|it| it.writer() != member)
    };
    let mut free: Vec<_> = members.iter().copied().filter(is_free).collect();
    // A departed writer hands nothing on: whoever seals its stream goes on with it.
    let leaving =
        catalog.streams().filter(|it| is_leaving(catalog, it) && !catalog.has_departed(it.writer()));
    let crowded = catalog.streams().filter(|it| is_crowded(catalog, it));
    for stream in leaving.chain(crowded) {
        if stream.id == own.id {
            // The writer's own copy still has the generations that a trim has taken from the catalog.
            return free.into_iter().find(|&it| !may_be_unfit(catalog, own, it));
        }
        if let Some(taken) = free.iter().position(|&it| !may_be_unfit(catalog, stream, it)) {
            free.remove(taken);
        }
    }
    None
}

pub(super) fn is_active(catalog: &Catalog, member: Incarnation) -> bool {
    catalog.member(member).is_some_and(|it| it.state == MemberState::Active)
}

fn is_leaving(catalog: &Catalog, stream: &Stream) -> bool {
    !is_active(catalog, stream.writer())
}

/// Whether its writer is the coordinator, or writes a newer stream too.
fn is_crowded(catalog: &Catalog, stream: &Stream) -> bool {
    let writer = stream.writer();
    let has_newer = || catalog.streams().any(|it| it.writer() == writer && it.id > stream.id);
    is_active(catalog, writer) && (catalog.coordinator() == Some(writer) || has_newer())
}

/// Whether `member` says that it cannot put, or the last generation of `stream` that it is known to have written was sealed.
fn may_be_unfit(catalog: &Catalog, stream: &Stream, member: Incarnation) -> bool {
    let last = stream.generations.windows(2).rfind(|pair| pair[0].writer == member);
    catalog.is_unfit_writer(member) || last.is_some_and(|pair| pair[1].follows_seal)
}
