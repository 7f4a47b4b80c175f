//! The five stored forms of a manifest. The level in the seal tells them apart.
//!
//! ```text
//! first form    seal | shard | counter | sealed | logs | parts
//!   log         shard | epoch | incarnation | first slot | [end slot]
//!   part        shard | epoch | summary
//!
//! second form   seal | shard | counter | sealed | logs | parts | range | [claimed] | claims | streamed
//!   log         as in the first form | [visible]
//!   part        as in the first form | rank | [visible] | format | tier
//!
//! third form    as the second | extras
//!   part        as in the second form | extras
//!   extras      a list of: tag | bytes
//!
//! fourth form   seal | orders | as the third, after its seal | ahead
//!   visible     a list of ranges, each of another order
//!
//! fifth form    seal | orders | renumberings | as the fourth, after its orders
//! ```
//!
//! Only a manifest that lists a volume, a rollup or a mark is stored in the third form. A reader passes over an extra that it does not know.
//! Only one that names an order other than that by hash, itself or in a volume, or has rows ahead, is stored in the fourth.
//! Only one that lists another database's segments is stored in the fifth.
//!
//! All lie under one key. A node that slept through the raise of the level so loses its next compare-and-set,
//! before it can delete anything.

use std::collections::BTreeMap;

use windlass_base::{
    ClusterId, DecodeError, Reader, Seal, SealError, ShardId, StreamPosition, TableId, Writer,
};
use windlass_catalog::records::{CUTS, KEYED_MANIFEST, MANIFEST_V1, MANIFEST_V2, VOLUMES};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Order, OrderId, Region, ShardRange};
use windlass_scan::TimeRange;
use windlass_segment::{Renumbering, Rolled, SegmentFormat, Summary};

use crate::{Loan, Manifest, Part, Rank, Slot, Tier, Unflushed, Volume};

/// The tags of a part's extras.
const VOLUME: u64 = 1;
const ROLLUP: u64 = 2;
const ROLLED: u64 = 3;
const KEYED_VOLUME: u64 = 4;
const LOANS: u64 = 5;
const VOLUME_WITH_LOANS: u64 = 6;

/// Why an object is not a shard's manifest.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    First,
    Second,
    Third,
    Fourth,
    Fifth,
}

impl Form {
    fn seal(self, cluster: ClusterId) -> Seal {
        let record = match self {
            Self::First => MANIFEST_V1,
            Self::Second => MANIFEST_V2,
            Self::Third => VOLUMES,
            Self::Fourth => KEYED_MANIFEST,
            Self::Fifth => CUTS,
        };
        Seal { magic: *b"WLMA", level: record.level(), cluster }
    }
}

/// A form, with the orders that its ranges name.
struct Layout {
    form: Form,
    orders: BTreeMap<OrderId, Order>,
    /// Those of its parts, by their first tables.
    renumberings: BTreeMap<TableId, Renumbering>,
}

impl Layout {
    /// The earliest, from `form` on, that can name `orders`.
    fn new<'a>(form: Form, orders: impl Iterator<Item = &'a Order>) -> Self {
        let orders: BTreeMap<_, _> =
            orders.filter(|it| it.id() != OrderId::HASH).map(|it| (it.id(), it.clone())).collect();
        let form = if orders.is_empty() { form } else { form.max(Form::Fourth) };
        Self { form, orders, renumberings: BTreeMap::new() }
    }

    /// The earliest, from `form` on, that also holds `parts`.
    fn with<'a>(
        form: Form,
        orders: impl Iterator<Item = &'a Order>,
        parts: impl Iterator<Item = &'a Part> + Clone,
    ) -> Self {
        let regions = parts.clone().flat_map(|it| it.loans.iter().map(|it| &it.visible).chain([&it.visible]));
        let renumberings =
            parts.flat_map(|it| it.summary.renumbered.iter()).map(|it| (it.first(), it.clone()));
        Self {
            renumberings: renumberings.collect(),
            ..Self::new(form, regions.flat_map(orders_of).chain(orders))
        }
    }

    fn put(&self, out: &mut Vec<u8>) {
        if self.form >= Form::Fourth {
            out.put_list(self.orders.values(), |out, order| order.put(out));
        }
        if self.form == Form::Fifth {
            out.put_list(self.renumberings.values(), |out, it| it.put(out));
        }
    }

    fn take(form: Form, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let orders = if form >= Form::Fourth { input.list(Order::take)? } else { Vec::new() };
        let renumberings = if form == Form::Fifth { input.list(Renumbering::take)? } else { Vec::new() };
        let renumberings = renumberings.into_iter().map(|it| (it.first(), it)).collect();
        Ok(Self { renumberings, ..Self::new(form, orders.iter()) })
    }

    fn order_of(&self, range: ShardRange) -> Result<Order, DecodeError> {
        let by_hash = (range.order() == OrderId::HASH).then_some(Order::HASH);
        self.orders
            .get(&range.order())
            .cloned()
            .or(by_hash)
            .ok_or(DecodeError("a range is of an unknown order"))
    }

    fn put_region(&self, region: &Region, out: &mut Vec<u8>) {
        let mut ranges = region.ranges().iter().map(|it| it.1);
        match self.form {
            Form::Fourth | Form::Fifth => out.put_list(ranges, |out, range| range.put(out)),
            _ => ranges.next().put(out),
        }
    }

    fn take_region(&self, input: &mut Reader<'_>) -> Result<Region, DecodeError> {
        let ranges = match self.form {
            Form::First => Vec::new(),
            Form::Fourth | Form::Fifth => input.list(ShardRange::take)?,
            _ => Vec::from_iter(input.option(ShardRange::take)?),
        };
        ranges.into_iter().try_fold(Region::ALL, |all, range| {
            all.intersect(&Region::new(&self.order_of(range)?, range)).ok_or(DecodeError("a region is empty"))
        })
    }
}

fn orders_of(region: &Region) -> impl Iterator<Item = &Order> {
    region.ranges().iter().map(|it| &it.0)
}

impl Manifest {
    /// In the first form unless it has a range.
    pub fn encode(&self, cluster: ClusterId) -> Vec<u8> {
        let least = if self.is_keyed() { Form::Fourth } else { Form::Second };
        let needed = self.parts.iter().map(Part::form).fold(least, Form::max);
        let regions = self.logs.iter().map(|it| &it.visible);
        let orders =
            regions.chain(self.ahead.iter().map(|it| &it.0)).flat_map(orders_of).chain([&self.order]);
        let layout =
            &Layout::with(if self.range.is_some() { needed } else { Form::First }, orders, self.parts.iter());
        let form = layout.form;
        assert!(form > Form::First || self.fits_first_form(), "a manifest would lose state when stored");
        form.seal(cluster).wrap(|out| {
            layout.put(out);
            out.put_varint(self.shard);
            out.put_varint(self.counter);
            out.put_bool(self.sealed);
            out.put_list(&self.logs, |out, log| log.put(layout, out));
            out.put_list(&self.parts, |out, part| part.put(layout, out));
            if let Some(range) = self.range {
                range.put(out);
                self.claimed.put(out);
                out.put_varint(self.claims_since_flush);
                out.put_list(&self.streamed, |out, (range, position)| {
                    range.put(out);
                    out.put_varint(position.stream);
                    out.put_varint(position.slot);
                });
            }
            if form >= Form::Third {
                out.put_count(0);
            }
            if form >= Form::Fourth {
                out.put_list(&self.ahead, |out, (region, place)| {
                    layout.put_region(region, out);
                    place.put(out);
                });
            }
        })
    }

    /// Reads the object under `shard`'s key.
    pub fn decode(cluster: ClusterId, shard: ShardId, object: &[u8]) -> Result<Self, FormatError> {
        let (level, body) = Form::Fifth.seal(cluster).open(object)?;
        let form = [Form::Fifth, Form::Fourth, Form::Third, Form::Second]
            .into_iter()
            .find(|form| form.seal(cluster).level <= level)
            .unwrap_or(Form::First);
        Ok(Self::take(form, shard, &mut Reader::new(body))?)
    }

    fn take(form: Form, shard: ShardId, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let layout = &Layout::take(form, input)?;
        if input.varint::<ShardId>()? != shard {
            return Err(DecodeError("a manifest is filed under another shard's key"));
        }
        let mut manifest = Self {
            counter: input.varint()?,
            sealed: input.bool()?,
            logs: input.list(|input| Unflushed::take(layout, input))?,
            parts: input.list(|input| Part::take(layout, input))?,
            ..Self::empty(shard)
        };
        manifest.claimed = manifest.logs.last().map(|log| log.epoch);
        if form >= Form::Second {
            let range = Wire::take(input)?;
            (manifest.range, manifest.order) = (Some(range), layout.order_of(range)?);
            manifest.claimed = Wire::take(input)?;
            manifest.claims_since_flush = input.varint()?;
            manifest.streamed = input.list(|input| {
                Ok((Wire::take(input)?, StreamPosition { stream: input.varint()?, slot: input.varint()? }))
            })?;
            if manifest.streamed.iter().any(|it| it.0.order() != range.order()) {
                return Err(DecodeError("a place is for a range of another order"));
            }
        }
        if form >= Form::Third {
            take_extras(input)?;
        }
        if form >= Form::Fourth {
            manifest.ahead = input.list(|input| Ok((layout.take_region(input)?, Wire::take(input)?)))?;
        }
        input.finish().map(|()| manifest)
    }

    fn fits_first_form(&self) -> bool {
        self.streamed.is_empty()
            && self.claimed == self.logs.last().map(|log| log.epoch)
            && self.logs.iter().all(|log| log.visible.is_all())
            && self.parts.iter().all(|part| part.form() == Form::First)
    }
}

impl Unflushed {
    fn put(&self, layout @ &Layout { form, .. }: &Layout, out: &mut Vec<u8>) {
        out.put_varint(self.shard);
        out.put_varint(self.epoch);
        out.put_varint(self.incarnation);
        out.put_varint(self.from.0);
        out.put_option(self.until, |out, until| out.put_varint(until.0));
        if form >= Form::Second {
            layout.put_region(&self.visible, out);
        }
    }

    fn take(layout: &Layout, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            shard: input.varint()?,
            epoch: input.varint()?,
            incarnation: input.varint()?,
            from: Slot(input.varint()?),
            until: input.option(Reader::varint)?.map(Slot),
            visible: layout.take_region(input)?,
        })
    }
}

impl Part {
    /// A list of parts by itself, for a volume or a node that helps to scan them. It is in the earliest form that all
    /// of them fit, after an empty list for each earlier one.
    pub fn encode_all<'a>(parts: impl ExactSizeIterator<Item = &'a Self> + Clone) -> Vec<u8> {
        let form = parts.clone().map(Self::form).fold(Form::First, Form::max);
        let layout = &Layout::with(form, [].into_iter(), parts.clone());
        // The fourth has two lists, of which the first may be empty.
        let mut out = vec![0; layout.form as usize + usize::from(layout.form == Form::Fifth)];
        layout.put(&mut out);
        out.put_list(parts, |out, part| part.put(layout, out));
        out
    }

    pub fn decode_all(bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        let (form, mut input) = match bytes {
            [0, 0, 0, 0, 0, rest @ ..] if !rest.is_empty() => (Form::Fifth, Reader::new(rest)),
            [0, 0, 0, rest @ ..] if !rest.is_empty() => (Form::Fourth, Reader::new(rest)),
            [0, 0, rest @ ..] if !rest.is_empty() => (Form::Third, Reader::new(rest)),
            [0, rest @ ..] if !rest.is_empty() => (Form::Second, Reader::new(rest)),
            _ => (Form::First, Reader::new(bytes)),
        };
        let layout = &Layout::take(form, &mut input)?;
        let parts = input.list(|input| Self::take(layout, input))?;
        input.finish().map(|()| parts)
    }

    /// The earliest that holds all of it.
    fn form(&self) -> Form {
        match (self.rank, self.visible.is_all(), self.summary.format, self.tier) {
            _ if self.has_loans() => Form::Fifth,
            _ if self.is_keyed() => Form::Fourth,
            _ if self.volume.is_some() || self.summary.rollup.is_some() || self.rolled.is_some() => {
                Form::Third
            }
            (Rank::NONE, true, SegmentFormat::FIRST, Tier::MAIN) => Form::First,
            _ => Form::Second,
        }
    }

    fn put(&self, layout @ &Layout { form, .. }: &Layout, out: &mut Vec<u8>) {
        out.put_varint(self.shard);
        out.put_varint(self.epoch);
        self.summary.encode(out);
        if form >= Form::Second {
            out.put_varint(self.rank.0);
            layout.put_region(&self.visible, out);
            out.put_u8(self.summary.format.0);
            out.put_u8(self.tier.0);
        }
        if form >= Form::Third {
            let volume = self.volume.as_ref().map(|volume| {
                let mut body = Vec::new();
                volume.put(&mut body);
                (VOLUME, body)
            });
            let rollup = self.summary.rollup.map(|id| (ROLLUP, id.encode()));
            let rolled = self.rolled.map(|Rolled { sequence, pending }| {
                (ROLLED, (sequence, (!pending.is_empty()).then_some([pending.min, pending.max])).encode())
            });
            let keyed = self.volume.as_ref().filter(|it| it.is_keyed).map(|_| (KEYED_VOLUME, Vec::new()));
            let loans = self.loans.first().map(|_| {
                let mut body = Vec::new();
                body.put_list(
                    self.loans.iter().zip(self.summary.renumbered.iter()),
                    |out, (loan, tables)| {
                        (loan.lender, tables.first()).put(out);
                        layout.put_region(&loan.visible, out);
                    },
                );
                (LOANS, body)
            });
            let within =
                self.volume.as_ref().filter(|it| it.has_loans).map(|_| (VOLUME_WITH_LOANS, Vec::new()));
            let extras: Vec<_> =
                [volume, rollup, rolled, keyed, loans, within].into_iter().flatten().collect();
            out.put_list(&extras, |out, (tag, body)| {
                out.put_varint(*tag);
                out.put_bytes(body);
            });
        }
    }

    fn take(layout @ &Layout { form, .. }: &Layout, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut part = Self::new(input.varint()?, input.varint()?, Rank::NONE, Summary::decode(input)?);
        if form >= Form::Second {
            (part.rank, part.visible) = (Rank(input.varint()?), layout.take_region(input)?);
            (part.summary.format, part.tier) = (SegmentFormat(input.u8()?), Tier(input.u8()?));
        }
        let extras = if form >= Form::Third { take_extras(input)? } else { Vec::new() };
        let is_keyed = extras.iter().any(|&(tag, _)| tag == KEYED_VOLUME);
        for (tag, body) in extras {
            match tag {
                VOLUME => part.volume = Some(Volume::take(&mut Reader::new(body), is_keyed)?.into()),
                VOLUME_WITH_LOANS => {
                    part.volume.iter_mut().for_each(|it| std::sync::Arc::make_mut(it).has_loans = true)
                }
                LOANS => {
                    let loans = Reader::new(body).list(|input| {
                        let (lender, first) = Wire::take(input)?;
                        let tables = layout
                            .renumberings
                            .get(&first)
                            .ok_or(DecodeError("a loan has no renumbering"))?;
                        Ok((Loan { lender, visible: layout.take_region(input)? }, tables.clone()))
                    });
                    (part.loans, part.summary.renumbered) = loans?.into_iter().unzip();
                }
                ROLLUP => part.summary.rollup = Some(Wire::decode(body)?),
                ROLLED => {
                    let (sequence, pending): (_, Option<[i64; 2]>) = Wire::decode(body)?;
                    let pending =
                        pending.map(|[min, max]| TimeRange { min, max }).filter(|it| !it.is_empty());
                    part.rolled = Some(Rolled { sequence, pending: pending.unwrap_or_default() });
                }
                _ => {}
            }
        }
        if part.summary.is_volume() != (part.depth() > 0) {
            return Err(DecodeError("a part is only half a volume"));
        }
        Ok(part)
    }
}

fn take_extras<'a>(input: &mut Reader<'a>) -> Result<Vec<(u64, &'a [u8])>, DecodeError> {
    input.list(|input| Ok((input.varint()?, input.bytes()?)))
}
