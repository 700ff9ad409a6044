//! SQL's types as Trino's clients want them described.

use holdfast_functions::{RowField, Type};
use itertools::Itertools;
use serde::Serialize;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Column<'a> {
    name: &'a str,
    #[serde(rename = "type")]
    type_name: String,
    type_signature: Signature,
}

impl<'a> Column<'a> {
    pub fn new(name: &'a str, ty: &Type, knows_precisions: bool) -> Self {
        let type_signature = Signature::of(ty, knows_precisions);
        Column { name, type_name: type_signature.name(), type_signature }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Signature {
    raw_type: String,
    arguments: Vec<Argument>,
}

#[derive(Serialize)]
#[serde(tag = "kind", content = "value", rename_all = "SCREAMING_SNAKE_CASE", rename_all_fields = "camelCase")]
enum Argument {
    Long(u32),
    Type(Signature),
    NamedType {
        #[serde(skip_serializing_if = "Option::is_none")]
        field_name: Option<FieldName>,
        type_signature: Signature,
    },
}

#[derive(Serialize)]
struct FieldName {
    name: String,
}

/// The length that marks a `varchar` as unbounded.
const UNBOUNDED: u32 = i32::MAX as u32;

impl Signature {
    fn of(ty: &Type, knows_precisions: bool) -> Self {
        let of = |ty| Self::of(ty, knows_precisions);
        let digits = |precision: u8| knows_precisions.then_some(Argument::Long(precision.into())).into_iter().collect();
        let (raw_type, arguments) = match ty {
            &Type::Decimal { precision, scale } => {
                ("decimal", vec![Argument::Long(precision.into()), Argument::Long(scale.into())])
            }
            Type::Varchar(length) => ("varchar", vec![Argument::Long(length.unwrap_or(UNBOUNDED))]),
            Type::Char(length) => ("char", vec![Argument::Long(*length)]),
            Type::Time(precision) => ("time", digits(*precision)),
            Type::TimeTz(precision) => ("time with time zone", digits(*precision)),
            Type::Timestamp(precision) => ("timestamp", digits(*precision)),
            Type::TimestampTz { precision, .. } => ("timestamp with time zone", digits(*precision)),
            Type::Array(element) => ("array", vec![Argument::Type(of(element))]),
            Type::Map(key, value) => ("map", vec![Argument::Type(of(key)), Argument::Type(of(value))]),
            Type::Row(fields) => {
                let named = fields.iter().map(|field| Argument::NamedType {
                    field_name: field.name.clone().map(|name| FieldName { name }),
                    type_signature: of(&field.ty),
                });
                ("row", named.collect())
            }
            _ => return Self { raw_type: ty.to_string(), arguments: Vec::new() },
        };
        Self { raw_type: raw_type.to_owned(), arguments }
    }

    /// The protocol's spelling differs a little from that of `typeof`.
    fn name(&self) -> String {
        let spell = |argument: &Argument| match argument {
            Argument::Long(size) => size.to_string(),
            Argument::Type(signature) => signature.name(),
            Argument::NamedType { field_name, type_signature } => {
                let field = RowField { name: field_name.as_ref().map(|field| field.name.clone()), ty: Type::Unknown };
                format!("{}{}", field.to_string().strip_suffix("unknown").unwrap_or_default(), type_signature.name())
            }
        };
        let arguments = self.arguments.iter().map(spell).join(", ");
        match (self.arguments.as_slice(), self.raw_type.split_once(' ')) {
            (_, Some(("interval", _))) => self.raw_type.to_uppercase(),
            ([] | [Argument::Long(UNBOUNDED)], _) => self.raw_type.clone(),
            (_, Some((first_word, rest))) => format!("{first_word}({arguments}) {rest}"),
            (_, None) => format!("{}({arguments})", self.raw_type),
        }
    }
}
