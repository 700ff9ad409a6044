//! How a type in memory maps to its stored form, and two macros that declare such a form with its mapping.

use std::sync::Arc;

use bytes::Bytes;

use crate::LedgerError;

/// A type that is stored as `S`.
pub(crate) trait Field<S>: Sized {
    fn store(&self) -> S;
    fn load(stored: S) -> Result<Self, LedgerError>;
}

pub(super) fn missing(what: &str) -> LedgerError {
    LedgerError::Damaged(format!("it has no {what} that this version knows"))
}

macro_rules! stored_as_they_are {
    ($($type:ty),*) => {$(
        impl Field<$type> for $type {
            fn store(&self) -> Self {
                self.clone()
            }

            fn load(stored: Self) -> Result<Self, LedgerError> {
                Ok(stored)
            }
        }
    )*};
}

stored_as_they_are!(bool, u32, u64, i64, String, Bytes, holdfast_protocol::OptimizationCounts);

impl<S, T: Field<S>> Field<Vec<S>> for Vec<T> {
    fn store(&self) -> Vec<S> {
        self.iter().map(T::store).collect()
    }

    fn load(stored: Vec<S>) -> Result<Self, LedgerError> {
        stored.into_iter().map(T::load).collect()
    }
}

impl<S, T: Field<S>> Field<Option<S>> for Option<T> {
    fn store(&self) -> Option<S> {
        self.as_ref().map(T::store)
    }

    fn load(stored: Option<S>) -> Result<Self, LedgerError> {
        stored.map(T::load).transpose()
    }
}

impl<S, T: Field<S>> Field<S> for Arc<T> {
    fn store(&self) -> S {
        T::store(self)
    }

    fn load(stored: S) -> Result<Self, LedgerError> {
        T::load(stored).map(Arc::new)
    }
}

/// Declares a message, and maps it to a struct with the same fields. It does not compile while the struct has a
/// field that the message lacks.
macro_rules! message {
    ($name:ident for $live:path { $($field:ident: $type:ty = ($($prost:tt)*),)* }) => {
        #[derive(Clone, PartialEq, prost::Message)]
        pub(crate) struct $name {
            $(#[prost($($prost)*)] $field: $type,)*
        }

        impl $crate::format::Field<$name> for $live {
            fn store(&self) -> $name {
                $name { $($field: $crate::format::Field::store(&self.$field),)* }
            }

            fn load(stored: $name) -> Result<Self, $crate::LedgerError> {
                Ok(Self { $($field: $crate::format::Field::load(stored.$field)?,)* })
            }
        }
    };
}

/// Gives each variant of an enum a number. One that a later version added reads as the `unknown` variant.
macro_rules! enumeration {
    ($live:path { $($variant:ident = $number:literal,)* } unknown: $unknown:ident) => {
        impl $crate::format::Field<u32> for $live {
            fn store(&self) -> u32 {
                match self { $(Self::$variant => $number,)* }
            }

            fn load(stored: u32) -> Result<Self, $crate::LedgerError> {
                Ok(match stored { $($number => Self::$variant,)* _ => Self::$unknown })
            }
        }
    };
}
