//! One database node, assembled.
