//! Putting old parts in volumes, and finding them there.
//!
//! A manifest lists its newest hundred or so segments, and a few dozen volumes for all the rest. So a flush, a
//! takeover and an owner's memory cost the same after a year as after a day. Scans read volumes as they need them.
//! To change what one lists, its owner *opens* it: the manifest lists those parts again, until they are bound anew.

use std::sync::Arc;

use windlass_base::DatabaseId;
use windlass_catalog::records::SEGMENT_V2;
use windlass_files::Error;
use windlass_files::volume::{Volumes, contents};
use windlass_manifest::{Edit, Part, Volume};
use windlass_scan::TimeRange;
use windlass_segment::{Plan, SegmentFormat, VolumePlan, plan_volume};

use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::{compact, sweep};

const _: () = assert!(SegmentFormat::SECOND.level().0 == SEGMENT_V2.level().0);

/// Makes the next volume, if one is due among the first `count` of the shard's parts.
pub(crate) async fn bind(owner: &Owner, tenure: &Tenure, count: usize) -> Result<Option<Part>, Error> {
    let segments = tenure.segments();
    // A segment of an old format is still to be rewritten.
    let stays_out = |it: &StoredSegment| it.damage().is_some() || compact::is_outdated(it);
    let due = compact::layers(&segments[..count.min(segments.len())]).find_map(|(_, layer)| {
        let due = compact::runs(&layer, stays_out).find_map(|(start, run)| {
            let listed: Vec<_> = run.iter().map(|it| (&it.part.summary, it.part.depth())).collect();
            Some((start, plan_volume(&listed, owner.config.binding)?))
        })?;
        Some((layer, due))
    });
    let Some((segments, (start, VolumePlan { inputs, place }))) = due else { return Ok(None) };
    let last = start + inputs[inputs.len() - 1];
    let bound: Vec<_> = inputs.iter().map(|&position| segments[start + position].clone()).collect();
    let parts = || bound.iter().map(|segment| &segment.part);
    let for_engine: Vec<_> = bound.iter().map(StoredSegment::for_engine).collect();
    let turn = owner.upkeep.budget.turns.wait().await;
    let built = match owner.engine.bind(&for_engine, Part::encode_all(parts()).into()).await {
        Ok(built) => built,
        Err(error) => return Err(compact::explain(&bound, error).await),
    };
    let stored = tenure.store_if_room(owner, built, compact::rank_at(&segments, last)).await?;
    drop(turn);
    let volume = Part { volume: Some(Volume::of(parts()).into()), ..stored };

    let passed = (start + place..last).filter(|position| inputs.binary_search(&(position - start)).is_err());
    let outputs = [volume.clone()].into_iter().chain(passed.map(|at| segments[at].part.clone())).collect();
    let inputs = segments[start + place..=last].iter().map(|segment| segment.part.clone()).collect();
    let is_listed = tenure.commit(owner, Edit::Replace { inputs, anchor: 0, outputs }, |_| {}).await;
    sweep::hand_over_scans(
        owner,
        tenure,
        bound.iter().map(Arc::downgrade).collect(),
        std::slice::from_ref(&volume),
    );
    Ok((is_listed == Ok(true)).then_some(volume))
}

/// Has the manifest list a volume's parts in its place.
pub(crate) async fn open(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    volume: Arc<StoredSegment>,
) -> Result<(), Error> {
    let (former, inputs) = (vec![Arc::downgrade(&volume)], vec![volume]);
    let parts = match contents(owner.cluster, &inputs[0], &tenure.shard.region()).await {
        Ok(parts) => parts,
        Err(error) => return Err(compact::explain(&inputs, error).await),
    };
    compact::replace(owner, tenure, &Plan { inputs: vec![0], anchor: 0 }, inputs, parts.clone()).await;
    sweep::hand_over_scans(owner, tenure, former, &parts);
    Ok(())
}

impl Owner {
    pub fn volumes(&self, database: DatabaseId) -> Volumes<'_> {
        Volumes { bucket: &self.bucket, cluster: self.cluster, database, time: TimeRange::ALL }
    }
}
