//! The binary form of written points.
