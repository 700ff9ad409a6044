//! Stops a computation wherever it is: when it is cancelled, or before it takes more memory than there is.
//!
//! A future stops when it is dropped, but only between two polls, and one poll of a query can last for hours or ask
//! for a terabyte. So each poll runs in a [`Scope`], which ends it by unwinding, from either of two places:
//!
//! - [`check`], which our own long loops call.
//! - The [`Allocator`], which covers the code of others, since nearly all of it allocates as it goes.
//!
//! journal/interrupts.md has the alternatives.
//!
//! Every crate with long loops imports this one, so it also has what those loops ask of the [`processor`].

#![feature(alloc_error_hook)]

mod allocator;
mod budget;
mod charge;
pub mod processor;
mod scope;

pub use allocator::{Allocator, reserve, reserved_bytes};
pub use budget::{Budget, Demand};
pub use charge::Charge;
pub use scope::{Interrupted, Scope, check, current_address, shielded};

#[cfg(test)]
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;
