//! What a kernel can declare about its failures, and the declarations that several kernels share.

use datafusion::common::ScalarValue;

use super::Fallibility::{self, Never, Possible, Rare};
use crate::Type;
use crate::kernel::Binding;

/// Says how one call of a kernel can fail, if its arguments do not.
pub type Rule = fn(&CallSite) -> Failures;

/// How fallible something is by itself, and beneath `try`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Failures {
    pub(super) bare: Fallibility,
    tried: Fallibility,
}

impl Failures {
    pub const NEVER: Self = Self { bare: Never, tried: Never };
    /// It fails rarely, and only in the ways that `try` catches.
    pub const RARE_AND_CAUGHT: Self = Self { bare: Rare, tried: Never };
    pub const RARE: Self = Self { bare: Rare, tried: Rare };
    /// It refuses some values, and only in the ways that `try` catches.
    pub const CAUGHT: Self = Self { bare: Possible, tried: Never };
    /// That of a kernel without a declaration.
    pub const UNKNOWN: Self = Self { bare: Possible, tried: Rare };
    /// It refuses some values even beneath `try`.
    pub const UNCAUGHT: Self = Self { bare: Possible, tried: Possible };

    /// `NEVER` if the condition holds, and otherwise `RARE`.
    pub fn never_if(condition: bool) -> Self {
        if condition { Self::NEVER } else { Self::RARE }
    }

    /// The failures of both together.
    pub fn or(self, other: Self) -> Self {
        Self { bare: self.bare.max(other.bare), tried: self.tried.max(other.tried) }
    }
}

/// What is known of a call before it sees a row.
pub struct CallSite<'a> {
    pub binding: &'a Binding,
    /// For each argument, its value if it is a literal.
    pub literals: &'a [Option<&'a ScalarValue>],
    /// Whether any argument reads a column. If none does, the call will be folded.
    pub(super) varies: bool,
}

impl CallSite<'_> {
    /// Applies a kernel's declaration. One that may fail at all may also do so for a result in nanoseconds.
    pub(super) fn judge(&self, rule: Option<Rule>) -> Failures {
        let declared = rule.map_or(Failures::UNKNOWN, |rule| rule(self));
        let takes_nanoseconds = || self.binding.args.iter().any(|ty| ty.contains(&has_nanoseconds));
        match declared.bare {
            Never => declared,
            Rare if takes_nanoseconds() => declared,
            _ => declared.or(self.beyond_nanoseconds(&self.binding.returns)),
        }
    }

    /// How making a value of the type can fail because 64 bits of nanoseconds cannot hold it. Ordinary values such as
    /// 9999-12-31 meet that limit, and since Trino does not have it, `try` does not catch it.
    pub fn beyond_nanoseconds(&self, ty: &Type) -> Failures {
        match ty.contains(&has_nanoseconds) {
            true if self.varies => Failures::UNCAUGHT,
            true => Failures::RARE,
            false => Failures::NEVER,
        }
    }

    /// For a kernel whose result may not fit its type.
    pub fn at_extreme_values(&self) -> Failures {
        if self.varies { Failures::CAUGHT } else { Failures::RARE_AND_CAUGHT }
    }

    /// Whether those of the arguments at these positions that the call has are literals.
    pub fn has_literals(&self, positions: &[usize]) -> bool {
        positions.iter().all(|position| self.literals.get(*position).is_none_or(Option::is_some))
    }

    /// For a kernel that refuses only a unit, a pattern or the like at these positions, and so all rows or none if
    /// they are literals.
    pub fn refuses_only(&self, positions: &[usize]) -> Failures {
        if self.has_literals(positions) { Failures::RARE } else { Failures::UNKNOWN }
    }
}

fn has_nanoseconds(ty: &Type) -> bool {
    matches!(ty, Type::Timestamp(7..) | Type::TimestampTz { precision: 7.., .. })
}

/// It takes any values, and its result is not much larger than an argument.
pub fn never(_: &CallSite) -> Failures {
    Failures::NEVER
}

/// It takes any values, but its result may be too large.
pub fn rarely(_: &CallSite) -> Failures {
    Failures::RARE
}

/// It takes any values. That is promised only for those that are no array, map or row.
pub fn never_if_flat(call: &CallSite) -> Failures {
    Failures::never_if(!call.binding.args.iter().any(Type::is_nested))
}

/// It refuses some values, in the ways that `try` catches.
pub fn on_some_values(_: &CallSite) -> Failures {
    Failures::CAUGHT
}

/// It fails only where the result does not fit its type, which a float always does.
pub fn on_overflow(call: &CallSite) -> Failures {
    if call.binding.returns.is_float() { Failures::NEVER } else { call.at_extreme_values() }
}

/// It catches the failures of its lambda, as `try` does.
pub fn where_try_does(call: &CallSite) -> Failures {
    let bodies = call.binding.closures.iter().map(|closure| closure.body());
    let tried = bodies.map(|body| body.map_or(Possible, |body| super::of_logical(&body).0.tried)).fold(Never, Ord::max);
    Failures { bare: tried, tried }
}
