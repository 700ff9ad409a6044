//! An expression with its SQL type, and the facts of a session on which its meaning may depend.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};

use crate::error::invalid_query;
use crate::{Locale, Type, Zone};

/// Arrow's types cannot tell `varchar(3)` from `json`, so the SQL type travels beside the expression, whose Arrow
/// type is always `ty.to_arrow()`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Typed {
    pub expr: Expr,
    pub ty: Type,
}

impl Typed {
    pub fn new(expr: Expr, ty: Type) -> Self {
        Self { expr, ty }
    }

    pub fn null(ty: Type) -> Result<Self> {
        Ok(Self { expr: lit(ScalarValue::try_new_null(&ty.to_arrow())?), ty })
    }

    pub fn boolean(value: bool) -> Self {
        Self::new(lit(value), Type::Boolean)
    }

    pub fn bigint(value: i64) -> Self {
        Self::new(lit(value), Type::Bigint)
    }

    /// Typed as a literal is: by its length.
    pub fn text(value: &str) -> Self {
        let length = u32::try_from(value.chars().count()).ok();
        Self::new(lit(ScalarValue::Utf8View(Some(value.to_owned()))), Type::Varchar(length))
    }

    pub fn as_literal(&self) -> Option<&ScalarValue> {
        self.expr.as_literal()
    }
}

/// Fixed when a query is accepted, so that every worker and every attempt computes the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Context {
    pub zone: Zone,
    /// It decides only whether a call is refused, so no worker learns it.
    pub locale: Locale,
    pub clock: crate::Clock,
    /// Raised once a function such as `random()` or `uuid()` has been bound.
    pub is_random: crate::Flag,
    pub user: String,
    /// The user's groups. `None` if they are not known.
    pub groups: Option<std::sync::Arc<[String]>>,
    /// The session's, like `schema`, also within a view.
    pub catalog: String,
    pub schema: String,
    /// Within a view, the catalog and the schema that complete its tables' names in place of the session's.
    pub view_schema: Option<(String, String)>,
    /// Beneath `try` and in `TRY_CAST`, Trino's error is an answer: NULL. So no extension may give a value in its place.
    pub is_tried: bool,
    /// The statement has its meaning only because Trino takes it. So any extension is an error, even one that lies in a
    /// value.
    pub is_strict: bool,
}

impl Context {
    /// To be called wherever a statement may use something that Trino lacks.
    pub fn check_extension(&self, is_used: bool) -> Result<()> {
        if is_used && self.is_strict { Err(invalid_query("Trino does not take this")) } else { Ok(()) }
    }

    /// Whether a value on which Trino fails must fail here too.
    pub fn fails_as_trino(&self) -> bool {
        self.is_tried || self.is_strict
    }

    pub fn tried(&self) -> Self {
        Self { is_tried: true, ..self.clone() }
    }

    /// For a conversion that Trino would refuse whatever the values, and for what `try` does not reach.
    pub fn with_extensions(&self) -> Self {
        Self { is_tried: false, ..self.clone() }
    }
}
