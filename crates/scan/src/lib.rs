//! The scan messages that cross nodes.
