//! `FOR VERSION AS OF` and `FOR TIMESTAMP AS OF`. They are bound before the rest, since they say what is to be pinned.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use holdfast_connector::AsOf;
use holdfast_functions::{Context, Type, call, cast};
use holdfast_protocol::ErrorCode;

use super::{Binder, PinnedTables, Result, at, invalid};
use crate::plan::build;
use crate::syntax::ast::{Expr, Name, Period, Query, TableRef};
use crate::syntax::{self, SqlError};

/// A table as a query names it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mention {
    pub name: Name,
    pub as_of: Option<AsOf>,
}

pub fn mentions(query: &Query, context: &Context) -> Result<Vec<Mention>> {
    let none = PinnedTables::new();
    let mut binder = Binder::new(&none, context);
    syntax::tables(query).into_iter().map(|table| binder.mention(table)).collect()
}

impl Binder<'_> {
    pub(super) fn mention(&mut self, table: &TableRef) -> Result<Mention> {
        let as_of = table.period.as_deref().map(|period| match period {
            Period::Version(version) => self.version(version).map_err(at(version.span)),
            Period::Timestamp(time) => self.past_time(time).map_err(at(time.span)),
        });
        Ok(Mention { name: table.name.clone(), as_of: as_of.transpose()? })
    }

    fn version(&mut self, version: &Expr) -> Result<AsOf> {
        match self.constant(version, "FOR VERSION AS OF")?.as_literal() {
            Some(ScalarValue::Int64(Some(id))) => Ok(AsOf::Snapshot(*id)),
            Some(ScalarValue::Int32(Some(id))) => Ok(AsOf::Snapshot((*id).into())),
            Some(ScalarValue::Utf8View(Some(name))) => Ok(AsOf::Reference(name.clone())),
            _ => Err(invalid(version.span, "FOR VERSION AS OF takes a snapshot's id, or the name of a branch or tag")),
        }
    }

    fn past_time(&mut self, time: &Expr) -> Result<AsOf> {
        let no_time = || invalid(time.span, "FOR TIMESTAMP AS OF takes a timestamp or a date");
        let given = self.constant(time, "FOR TIMESTAMP AS OF")?;
        let instant = match given.ty {
            Type::TimestampTz { .. } => given,
            Type::Date | Type::Timestamp(_) => {
                cast::cast(given, &Type::TimestampTz { precision: 6, zone: Some(self.context.zone) }, self.context)?
            }
            _ => return Err(no_time()),
        };
        let in_utc = call("at_timezone", vec![instant, holdfast_functions::Typed::text("UTC")], self.context)?;
        let micros = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        match build::constant(&in_utc.expr)?.ok_or_else(no_time)?.cast_to(&micros)? {
            ScalarValue::TimestampMicrosecond(Some(us), _) if us <= self.context.clock.now_us() => {
                Ok(AsOf::Time(us.div_euclid(1000)))
            }
            // The same query would give other rows later on.
            ScalarValue::TimestampMicrosecond(Some(_), _) => {
                Err(SqlError::new(ErrorCode::InvalidValue, time.span, "FOR TIMESTAMP AS OF takes a time in the past"))
            }
            _ => Err(no_time()),
        }
    }
}
