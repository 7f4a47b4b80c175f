//! Which feature level a manifest needs, which is how a lowering tells from the store that it is done.

use windlass_base::Level;
use windlass_catalog::records::{CUTS, KEYED_MANIFEST};
use windlass_catalog::{LOWEST_LEVEL, OrderId, Region, ShardRange};

use crate::{Manifest, Part, Volume};

impl Part {
    /// Whether it, or a part in this volume, counts for a range of an order by a tag.
    pub(crate) fn is_keyed(&self) -> bool {
        !self.visible.is_by_hash() || self.volume.as_ref().is_some_and(|volume| volume.is_keyed)
    }

    /// The level that it takes to read this and all that it lists, or [`LOWEST_LEVEL`] if that is enough.
    pub fn level(&self) -> Level {
        let loans = self.has_loans().then_some(CUTS.level());
        self.formats()
            .map(|(format, _)| format.level())
            .chain(loans)
            .fold(level_if(self.is_keyed()), Level::max)
    }
}

impl Manifest {
    /// Whether it is stored in the fourth form.
    pub fn is_keyed(&self) -> bool {
        self.order.id() != OrderId::HASH
            || !self.ahead.is_empty()
            || self.logs.iter().any(|log| !log.visible.is_by_hash())
            || self.parts.iter().any(Part::is_keyed)
    }

    /// The level that it takes to read it, without its segments.
    pub fn form_level(&self) -> Level {
        if self.parts.iter().any(Part::has_loans) { CUTS.level() } else { level_if(self.is_keyed()) }
    }

    /// As [`Part::level`].
    pub fn level(&self) -> Level {
        self.parts.iter().map(Part::level).fold(level_if(self.is_keyed()), Level::max)
    }

    /// What may take an ancestor's place once its heirs have manifests of their own. It names no order.
    ///
    /// When stored it is like the manifest of a shard that ended unclaimed: it fences, and every release passes over it in
    /// its search for parents. It goes on listing the same segments, or a sweep that still takes the ancestor for a living
    /// shard would delete what the heirs have inherited through it.
    #[must_use]
    pub fn spent(&self) -> Self {
        let unkeyed = |part: &Part| {
            let volume = part
                .volume
                .as_deref()
                .map(|it| Volume { is_keyed: false, has_loans: false, ..it.clone() }.into());
            Part { visible: Region::ALL, volume, ..part.clone() }
        };
        let parts = self.parts.iter().filter(|part| part.loans.is_empty()).map(unkeyed).collect();
        Self { sealed: true, range: Some(ShardRange::ALL), parts, ..Self::empty(self.shard) }
    }
}

fn level_if(is_keyed: bool) -> Level {
    if is_keyed { KEYED_MANIFEST.level() } else { LOWEST_LEVEL }
}
