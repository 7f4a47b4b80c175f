//! A condition on a write.

use windlass_base::{Sequence, StreamPosition};

/// How far a sender has read the log and the streams. Its batch is refused if one of the points has been written since, or
/// anything in the database erased.
#[derive(Clone, Debug)]
pub struct Premise {
    pub sequence: Sequence,
    pub places: Vec<StreamPosition>,
}
