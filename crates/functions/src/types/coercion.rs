//! Which types become which without a cast. `zone` is the session's, which a time gains if it has none.

use std::mem::discriminant;

use super::Sketch::{HyperLogLog, P4HyperLogLog};
use super::{MAX_CHAR_LENGTH, MAX_DECIMAL_PRECISION, RowField, Type, Zone};

/// The narrowest type to which both convert.
pub fn common_supertype(a: &Type, b: &Type, zone: Zone) -> Option<Type> {
    match (a, b) {
        _ if a == b => Some(a.clone()),
        (Type::Unknown, other) | (other, Type::Unknown) => Some(other.clone()),
        _ if discriminant(a) == discriminant(b) => widest(a, b, zone),
        _ => match promote(a, b, zone) {
            Some(a) => common_supertype(&a, b, zone),
            None => common_supertype(a, &promote(b, a, zone)?, zone),
        },
    }
}

pub fn supertype_of<'a>(types: impl IntoIterator<Item = &'a Type>, zone: Zone) -> Option<Type> {
    types.into_iter().try_fold(Type::Unknown, |so_far, ty| common_supertype(&so_far, ty, zone))
}

pub fn can_coerce(from: &Type, to: &Type) -> bool {
    match (from, to) {
        (Type::Unknown, _) => true,
        (Type::Array(_), Type::Array(_)) | (Type::Map(..), Type::Map(..)) | (Type::Row(_), Type::Row(_)) => {
            let (from, to) = (from.children(), to.children());
            from.len() == to.len() && from.iter().zip(to).all(|(from, to)| can_coerce(from, to))
        }
        _ => match (common_supertype(from, to, Zone::UTC), to) {
            (Some(Type::TimestampTz { precision, .. }), Type::TimestampTz { precision: wanted, .. }) => {
                precision == *wanted
            }
            (supertype, _) => supertype.as_ref() == Some(to),
        },
    }
}

/// The narrowest type of the same family as `like` to which `from` converts.
pub(crate) fn promote(from: &Type, like: &Type, zone: Zone) -> Option<Type> {
    use Type::*;
    let zoned = |precision| TimestampTz { precision, zone: Some(zone) };
    Some(match (from, like) {
        _ if discriminant(from) == discriminant(like) => from.clone(),
        (Tinyint, Smallint) | (Tinyint | Smallint, Integer) | (Tinyint | Smallint | Integer, Bigint) => like.clone(),
        (Tinyint | Smallint | Integer | Bigint | Decimal { .. }, Real | Double) | (Real, Double) => like.clone(),
        (Unknown, Decimal { .. }) => Type::decimal(1, 0),
        (Tinyint, Decimal { .. }) => Type::decimal(3, 0),
        (Smallint, Decimal { .. }) => Type::decimal(5, 0),
        (Integer, Decimal { .. }) => Type::decimal(10, 0),
        (Bigint, Decimal { .. }) => Type::decimal(19, 0),
        (Unknown, Varchar(_)) => Varchar(Some(0)),
        (Unknown, Char(_)) => Char(0),
        // Not the other way round, so that a `char` column equals a literal without its padding.
        (Varchar(length), Char(_)) => Char(length.map_or(MAX_CHAR_LENGTH, |length| length.min(MAX_CHAR_LENGTH))),
        (Date, Timestamp(_)) => Timestamp(0),
        (Date, TimestampTz { .. }) => zoned(0),
        (Timestamp(precision), TimestampTz { .. }) => zoned(*precision),
        (Time(precision), TimeTz(_)) => TimeTz(*precision),
        (Unknown, TimestampTz { .. }) => zoned(3),
        (Unknown, Timestamp(_)) => Timestamp(3),
        (Unknown, Time(_)) => Time(3),
        (Unknown, TimeTz(_)) => TimeTz(3),
        _ => return None,
    })
}

/// Of two types of one family.
fn widest(a: &Type, b: &Type, zone: Zone) -> Option<Type> {
    use Type::*;
    Some(match (a, b) {
        (Decimal { precision: p1, scale: s1 }, Decimal { precision: p2, scale: s2 }) => {
            let scale = *s1.max(s2);
            // What no longer fits in 38 digits fails when it is converted.
            Type::decimal(((p1 - s1).max(p2 - s2) + scale).min(MAX_DECIMAL_PRECISION), scale)
        }
        (Varchar(a), Varchar(b)) => Varchar(a.zip(*b).map(|(a, b)| a.max(b))),
        (Sketch(a), Sketch(b)) if [a, b].iter().all(|it| matches!(it, HyperLogLog | P4HyperLogLog)) => {
            Sketch(HyperLogLog)
        }
        (Char(a), Char(b)) => Char(*a.max(b)),
        (Time(a), Time(b)) => Time(*a.max(b)),
        (TimeTz(a), TimeTz(b)) => TimeTz(*a.max(b)),
        (Timestamp(a), Timestamp(b)) => Timestamp(*a.max(b)),
        (TimestampTz { precision: p1, zone: z1 }, TimestampTz { precision: p2, zone: z2 }) => {
            TimestampTz { precision: *p1.max(p2), zone: z1.filter(|_| z1 == z2) }
        }
        (Array(a), Array(b)) => Type::array(common_supertype(a, b, zone)?),
        (Map(k1, v1), Map(k2, v2)) => Type::map(common_supertype(k1, k2, zone)?, common_supertype(v1, v2, zone)?),
        (Row(a), Row(b)) if a.len() == b.len() => {
            let field = |(a, b): (&RowField, &RowField)| {
                let name = a.name.clone().filter(|_| a.name == b.name);
                Some(RowField { name, ty: common_supertype(&a.ty, &b.ty, zone)? })
            };
            Row(a.iter().zip(b).map(field).collect::<Option<_>>()?)
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn supertypes_are_trinos() {
        for (a, b, expected) in [
            ("integer", "decimal(4,2)", Some("decimal(12,2)")),
            ("decimal(38,0)", "decimal(5,5)", Some("decimal(38,5)")),
            ("bigint", "real", Some("real")),
            ("varchar(7)", "char(3)", Some("char(7)")),
            ("date", "timestamp(6) with time zone", Some("timestamp(6) with time zone")),
            ("row(a integer, b unknown)", "row(a bigint, c date)", Some("row(a bigint, date)")),
            ("varchar", "bigint", None),
        ] {
            let (a, b) = (Type::parse(a).unwrap(), Type::parse(b).unwrap());
            for (a, b) in [(&a, &b), (&b, &a)] {
                assert_eq!(common_supertype(a, b, Zone::UTC).map(|ty| ty.to_string()).as_deref(), expected);
            }
        }
    }
}
