//! Inflating a whole gzip body with libdeflate.
//!
//! The C interface is used directly because only it says how much input a member took. Without that, all
//! but the first of several concatenated members would be dropped in silence.

use std::ptr::NonNull;

use libdeflate_sys as sys;

/// Deflate cannot expand by more than this, whatever a trailer claims.
const MAX_RATIO: usize = 1032;

#[derive(Debug, PartialEq, Eq)]
pub enum Failure {
    Damaged,
    /// `output` needs more spare capacity. Call again with the same input.
    NeedsRoom,
}

/// The inflated size, if the body is one member, as it nearly always is.
pub fn size_hint(input: &[u8]) -> usize {
    let claimed = input.last_chunk().map_or(0, |trailer| u32::from_le_bytes(*trailer) as usize);
    claimed.min(input.len().saturating_mul(MAX_RATIO))
}

struct Decompressor(NonNull<sys::libdeflate_decompressor>);

impl Drop for Decompressor {
    fn drop(&mut self) {
        // SAFETY: the pointer came from `libdeflate_alloc_decompressor` and is freed only here.
        unsafe { sys::libdeflate_free_decompressor(self.0.as_ptr()) }
    }
}

thread_local! {
    static DECOMPRESSOR: Decompressor = {
        // SAFETY: the call has no preconditions.
        let allocated = unsafe { sys::libdeflate_alloc_decompressor() };
        Decompressor(NonNull::new(allocated).expect("out of memory"))
    };
}

/// Inflates the first member of `input` into the spare capacity of `output`, and returns the rest.
pub fn inflate_member<'a>(input: &'a [u8], output: &mut Vec<u8>) -> Result<&'a [u8], Failure> {
    let (mut read, mut written) = (0, 0);
    let room = output.spare_capacity_mut();
    // SAFETY: each pointer is valid for the length passed with it, and the decompressor is this thread's own.
    let status = DECOMPRESSOR.with(|decompressor| unsafe {
        sys::libdeflate_gzip_decompress_ex(
            decompressor.0.as_ptr(),
            input.as_ptr().cast(),
            input.len(),
            room.as_mut_ptr().cast(),
            room.len(),
            &mut read,
            &mut written,
        )
    });
    match status {
        sys::libdeflate_result_LIBDEFLATE_SUCCESS => {
            // SAFETY: libdeflate has initialised the first `written` bytes of the spare capacity.
            unsafe { output.set_len(output.len() + written) };
            Ok(&input[read..])
        }
        sys::libdeflate_result_LIBDEFLATE_INSUFFICIENT_SPACE => Err(Failure::NeedsRoom),
        _ => Err(Failure::Damaged),
    }
}
