//! The three stored forms of a manifest. The level in the seal tells them apart.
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
//! ```
//!
//! Only a manifest that lists a volume, a rollup or a mark is stored in the third form. A reader passes over an extra that it does not know.
//!
//! All lie under one key. A node that slept through the raise of the level so loses its next compare-and-set,
//! before it can delete anything.

use windlass_base::{ClusterId, DecodeError, Reader, Seal, SealError, ShardId, StreamPosition, Writer};
use windlass_catalog::ShardRange;
use windlass_catalog::records::{MANIFEST_V1, MANIFEST_V2, VOLUMES};
use windlass_catalog::wire::Wire;
use windlass_scan::TimeRange;
use windlass_segment::{Rolled, SegmentFormat, Summary};

use crate::{Manifest, Part, Rank, Slot, Tier, Unflushed, Volume};

/// The tags of a part's extras.
const VOLUME: u64 = 1;
const ROLLUP: u64 = 2;
const ROLLED: u64 = 3;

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
}

impl Form {
    fn seal(self, cluster: ClusterId) -> Seal {
        let record = match self {
            Self::First => MANIFEST_V1,
            Self::Second => MANIFEST_V2,
            Self::Third => VOLUMES,
        };
        Seal { magic: *b"WLMA", level: record.level(), cluster }
    }
}

impl Manifest {
    /// In the first form unless it has a range.
    pub fn encode(&self, cluster: ClusterId) -> Vec<u8> {
        let needed = self.parts.iter().map(Part::form).fold(Form::Second, Form::max);
        let form = if self.range.is_some() { needed } else { Form::First };
        assert!(form > Form::First || self.fits_first_form(), "a manifest would lose state when stored");
        form.seal(cluster).wrap(|out| {
            out.put_varint(self.shard);
            out.put_varint(self.counter);
            out.put_bool(self.sealed);
            out.put_list(&self.logs, |out, log| log.put(form, out));
            out.put_list(&self.parts, |out, part| part.put(form, out));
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
            if form == Form::Third {
                out.put_count(0);
            }
        })
    }

    /// Reads the object under `shard`'s key.
    pub fn decode(cluster: ClusterId, shard: ShardId, object: &[u8]) -> Result<Self, FormatError> {
        let (level, body) = Form::Third.seal(cluster).open(object)?;
        let form = [Form::Third, Form::Second]
            .into_iter()
            .find(|form| form.seal(cluster).level <= level)
            .unwrap_or(Form::First);
        Ok(Self::take(form, shard, &mut Reader::new(body))?)
    }

    fn take(form: Form, shard: ShardId, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        if input.varint::<ShardId>()? != shard {
            return Err(DecodeError("a manifest is filed under another shard's key"));
        }
        let mut manifest = Self {
            counter: input.varint()?,
            sealed: input.bool()?,
            logs: input.list(|input| Unflushed::take(form, input))?,
            parts: input.list(|input| Part::take(form, input))?,
            ..Self::empty(shard)
        };
        manifest.claimed = manifest.logs.last().map(|log| log.epoch);
        if form >= Form::Second {
            manifest.range = Some(Wire::take(input)?);
            manifest.claimed = Wire::take(input)?;
            manifest.claims_since_flush = input.varint()?;
            manifest.streamed = input.list(|input| {
                Ok((Wire::take(input)?, StreamPosition { stream: input.varint()?, slot: input.varint()? }))
            })?;
        }
        if form == Form::Third {
            take_extras(input)?;
        }
        input.finish().map(|()| manifest)
    }

    fn fits_first_form(&self) -> bool {
        self.streamed.is_empty()
            && self.claimed == self.logs.last().map(|log| log.epoch)
            && self.logs.iter().all(|log| log.visible == ShardRange::ALL)
            && self.parts.iter().all(|part| part.form() == Form::First)
    }
}

impl Unflushed {
    fn put(&self, form: Form, out: &mut Vec<u8>) {
        out.put_varint(self.shard);
        out.put_varint(self.epoch);
        out.put_varint(self.incarnation);
        out.put_varint(self.from.0);
        out.put_option(self.until, |out, until| out.put_varint(until.0));
        if form >= Form::Second {
            put_visible(self.visible, out);
        }
    }

    fn take(form: Form, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            shard: input.varint()?,
            epoch: input.varint()?,
            incarnation: input.varint()?,
            from: Slot(input.varint()?),
            until: input.option(Reader::varint)?.map(Slot),
            visible: if form >= Form::Second { take_visible(input)? } else { ShardRange::ALL },
        })
    }
}

impl Part {
    /// A list of parts by itself, for a volume or a node that helps to scan them. It is in the earliest form that all
    /// of them fit, after an empty list for each earlier one.
    pub fn encode_all<'a>(parts: impl ExactSizeIterator<Item = &'a Self> + Clone) -> Vec<u8> {
        let form = parts.clone().map(Self::form).fold(Form::First, Form::max);
        let mut out = vec![0; form as usize];
        out.put_list(parts, |out, part| part.put(form, out));
        out
    }

    pub fn decode_all(bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        let (form, mut input) = match bytes {
            [0, 0, rest @ ..] if !rest.is_empty() => (Form::Third, Reader::new(rest)),
            [0, rest @ ..] if !rest.is_empty() => (Form::Second, Reader::new(rest)),
            _ => (Form::First, Reader::new(bytes)),
        };
        let parts = input.list(|input| Self::take(form, input))?;
        input.finish().map(|()| parts)
    }

    /// The earliest that holds all of it.
    fn form(&self) -> Form {
        match (self.rank, self.visible, self.summary.format, self.tier) {
            _ if self.volume.is_some() || self.summary.rollup.is_some() || self.rolled.is_some() => {
                Form::Third
            }
            (Rank::NONE, ShardRange::ALL, SegmentFormat::FIRST, Tier::MAIN) => Form::First,
            _ => Form::Second,
        }
    }

    fn put(&self, form: Form, out: &mut Vec<u8>) {
        out.put_varint(self.shard);
        out.put_varint(self.epoch);
        self.summary.encode(out);
        if form >= Form::Second {
            out.put_varint(self.rank.0);
            put_visible(self.visible, out);
            out.put_u8(self.summary.format.0);
            out.put_u8(self.tier.0);
        }
        if form == Form::Third {
            let volume = self.volume.as_ref().map(|volume| {
                let mut body = Vec::new();
                volume.put(&mut body);
                (VOLUME, body)
            });
            let rollup = self.summary.rollup.map(|id| (ROLLUP, id.encode()));
            let rolled = self.rolled.map(|Rolled { sequence, pending }| {
                (ROLLED, (sequence, (!pending.is_empty()).then_some([pending.min, pending.max])).encode())
            });
            let extras: Vec<_> = [volume, rollup, rolled].into_iter().flatten().collect();
            out.put_list(&extras, |out, (tag, body)| {
                out.put_varint(*tag);
                out.put_bytes(body);
            });
        }
    }

    fn take(form: Form, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut part = Self::new(input.varint()?, input.varint()?, Rank::NONE, Summary::decode(input)?);
        if form >= Form::Second {
            (part.rank, part.visible) = (Rank(input.varint()?), take_visible(input)?);
            (part.summary.format, part.tier) = (SegmentFormat(input.u8()?), Tier(input.u8()?));
        }
        for (tag, body) in if form == Form::Third { take_extras(input)? } else { Vec::new() } {
            match tag {
                VOLUME => part.volume = Some(Volume::take(&mut Reader::new(body))?.into()),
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

fn put_visible(visible: ShardRange, out: &mut Vec<u8>) {
    Some(visible).filter(|&range| range != ShardRange::ALL).put(out);
}

fn take_visible(input: &mut Reader<'_>) -> Result<ShardRange, DecodeError> {
    Ok(input.option(ShardRange::take)?.unwrap_or(ShardRange::ALL))
}
