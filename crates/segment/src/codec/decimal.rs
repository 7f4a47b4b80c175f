//! Floats that were printed with few decimals, as the integers that their digits spell.
//!
//! A mantissa is accepted only if dividing it by the power of ten gives back the float's very bits,
//! so the encoding is lossless by construction. Division is needed: multiplying by a reciprocal
//! rounds twice and misses many short decimals.

use crate::cpu::vectorised;

/// The most decimal places.
pub const MAX_SCALE: u8 = 14;
const POWERS: [f64; MAX_SCALE as usize + 1] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14];
/// Adding this leaves a small float's nearest integer in the low bits. Unlike a cast, it vectorises.
const ROUNDER: f64 = (3u64 << 51) as f64;
const MAX_MANTISSA: f64 = (1u64 << 50) as f64;
/// A value that needs more places than this beyond its neighbours' is noise, and becomes a patch.
const MAX_EXTRA_PLACES: u8 = 4;
/// Sensors seldom print more.
const USUAL_PLACES: u8 = 4;

/// A run of floats as mantissas.
#[derive(Default)]
pub struct Decimals {
    /// Where a value is a patch, a copy of its neighbour, which costs no step.
    pub mantissas: Vec<u64>,
    /// The positions of the values that have no mantissa: -0.0, noise and the very large.
    pub patches: Vec<usize>,
}

impl Decimals {
    /// Converts the bits of some floats and returns their scale, or `None` if too few are decimals.
    pub fn convert(&mut self, words: &[u64]) -> Option<u8> {
        // The first value's scale is nearly always right.
        if let Some(scale) = places(words[0], USUAL_PLACES).filter(|&scale| self.scale_all(words, scale)) {
            return Some(scale);
        }
        let mut samples = [0, words.len() / 2, words.len() - 1]
            .map(|index| places(words[index], MAX_SCALE).unwrap_or(u8::MAX));
        samples.sort_unstable();
        let typical = Some(samples[1]).filter(|&places| places <= MAX_SCALE)?;
        let plausible = |places: u8| places <= typical + MAX_EXTRA_PLACES;
        let mut scale = if plausible(samples[2]) { samples[2] } else { typical };
        'scales: while !self.scale_all(words, scale) {
            let power = POWERS[usize::from(scale)];
            for (index, &word) in words.iter().enumerate().filter(|&(_, &word)| !scaled(word, power).1) {
                if let Some(places) =
                    places(word, MAX_SCALE).filter(|&places| places > scale && plausible(places))
                {
                    scale = places;
                    continue 'scales;
                }
                self.patches.push(index);
                self.mantissas[index] = index.checked_sub(1).map_or(0, |before| self.mantissas[before]);
                if self.patches.len() > words.len() / 2 {
                    return None;
                }
            }
            break;
        }
        Some(scale)
    }

    /// True if every float has a mantissa at this scale.
    fn scale_all(&mut self, words: &[u64], scale: u8) -> bool {
        let power = POWERS[usize::from(scale)];
        self.patches.clear();
        self.mantissas.resize(words.len(), 0);
        let mantissas = &mut self.mantissas[..];
        vectorised(words.len(), move || {
            let mut misses = 0;
            for (mantissa, &word) in mantissas.iter_mut().zip(words) {
                let exact;
                (*mantissa, exact) = scaled(word, power);
                misses |= u64::from(!exact);
            }
            misses == 0
        })
    }
}

/// The fewest decimal places that reproduce the float, up to `most`.
fn places(word: u64, most: u8) -> Option<u8> {
    POWERS[..=usize::from(most)].iter().position(|&power| scaled(word, power).1).map(|places| places as u8)
}

/// The nearest mantissa, and whether it reproduces the float.
#[inline]
fn scaled(word: u64, power: f64) -> (u64, bool) {
    let product = f64::from_bits(word) * power;
    let shifted = product + ROUNDER;
    let exact = (((shifted - ROUNDER) / power).to_bits() == word) & (product.abs() < MAX_MANTISSA);
    (shifted.to_bits().wrapping_sub(ROUNDER.to_bits()), exact)
}

/// Turns mantissas into the bits of floats, in place.
#[inline]
pub fn restore(words: &mut [u64], scale: u8) {
    let power = POWERS[usize::from(scale)];
    vectorised(words.len(), move || {
        for word in words {
            *word = ((f64::from_bits(word.wrapping_add(ROUNDER.to_bits())) - ROUNDER) / power).to_bits();
        }
    });
}
