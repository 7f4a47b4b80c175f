//! Arithmetic on floats that keeps its digits.

pub(crate) use windlass_scan::between;
