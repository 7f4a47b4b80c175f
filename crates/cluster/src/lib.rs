//! Membership, placement and the feature level.
