//! The common factor of a run's steps: a thousand million for times in whole seconds, 25 for a
//! sensor that resolves quarters, 2^29 for the bits of floats that began as 32-bit ones.

/// Euclid's algorithm costs more than all the rest of a short run's encoding. Those make do with
/// factors of two and five, which is what decimal and binary readings have.
const MIN_EUCLID_STEPS: usize = 200;

/// A factor of all `steps`, taken as signed. `bits` is their bitwise or, which is not 0.
#[inline]
pub fn common(steps: &[u64], bits: u64) -> u64 {
    let sizes = steps.iter().map(|&step| (step as i64).unsigned_abs());
    if steps.len() >= MIN_EUCLID_STEPS {
        return greatest_divisor(sizes);
    }
    // Without an early exit, the first few take one branch that is nearly always guessed right.
    let may_have_fives = sizes.clone().take(4).fold(true, |all, size| all & size.is_multiple_of(5));
    let fives = may_have_fives && sizes.clone().all(|size| size.is_multiple_of(5));
    if fives { greatest_divisor(sizes) } else { 1 << bits.trailing_zeros() }
}

fn greatest_divisor(sizes: impl Iterator<Item = u64>) -> u64 {
    let (mut divisor, mut previous) = (0, 0);
    for mut size in sizes {
        if size != 0 && size != std::mem::replace(&mut previous, size) {
            while divisor != 0 {
                (size, divisor) = (divisor, size % divisor);
            }
            divisor = size;
            if divisor == 1 {
                break;
            }
        }
    }
    divisor
}

/// Divides signed multiples of `factor` by it: a shift, and a product with an inverse modulo 2^64.
/// Even for a sum of steps that has wrapped, multiplying by `factor` undoes it.
pub fn divider(factor: u64) -> impl Fn(u64) -> u64 {
    let (shift, odd) = (factor.trailing_zeros(), factor >> factor.trailing_zeros());
    // Newton's method: an odd number is its own inverse to 3 bits, and each round doubles that.
    let inverse = (0..5).fold(odd, |x, _| x.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(x))));
    move |number| ((number as i64 >> shift) as u64).wrapping_mul(inverse)
}
