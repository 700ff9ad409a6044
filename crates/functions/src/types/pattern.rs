//! Types with variables in them, as signatures spell them: `array(T)`, `decimal(p,s)`, `function(K, V, boolean)`.

use super::{RowField, Sketch, Type, Zone};

#[derive(Clone, Debug, PartialEq)]
pub enum Pattern {
    Exact(Type),
    /// `any`: each argument keeps its own type.
    Any,
    /// A capital letter, perhaps with a digit.
    Variable(String),
    /// Any type of the family of `like`, such as `varchar(x)`.
    Family {
        like: Type,
        parameters: Vec<Parameter>,
    },
    Array(Box<Pattern>),
    Map(Box<Pattern>, Box<Pattern>),
    Row(Vec<(Option<String>, Pattern)>),
    /// The parameters, and then the result.
    Function(Vec<Pattern>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Parameter {
    Fixed(u32),
    Variable(String),
}

/// What the variables stand for in one call.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Variables {
    pub types: Vec<(String, Type)>,
    /// `u32::MAX` is the length of a `varchar` without one.
    pub numbers: Vec<(String, u32)>,
    /// For a `timestamp with time zone` that is made rather than passed.
    pub zone: Option<Zone>,
}

impl Pattern {
    pub fn parse_type(text: &str) -> Option<Self> {
        let mut reader = Reader(text);
        reader.pattern().filter(|_| reader.is_done())
    }

    /// `None` if a variable has no value.
    pub fn instantiate(&self, variables: &Variables) -> Option<Type> {
        let all = |patterns: &[Self]| patterns.iter().map(|p| p.instantiate(variables)).collect::<Option<Vec<_>>>();
        Some(match self {
            Self::Exact(ty) => ty.clone(),
            Self::Any => return None,
            Self::Variable(name) => variables.types.iter().find(|(known, _)| known == name)?.1.clone(),
            Self::Family { like, parameters } => {
                let number = |parameter: &Parameter| match parameter {
                    Parameter::Fixed(number) => Some(*number),
                    Parameter::Variable(name) => Some(variables.numbers.iter().find(|(known, _)| known == name)?.1),
                };
                with_numbers(like, &parameters.iter().map(number).collect::<Option<Vec<_>>>()?, variables.zone)?
            }
            Self::Array(element) => Type::array(element.instantiate(variables)?),
            Self::Map(key, value) => Type::map(key.instantiate(variables)?, value.instantiate(variables)?),
            Self::Row(fields) => {
                let field = |(name, ty): &(Option<String>, Self)| {
                    Some(RowField { name: name.clone(), ty: ty.instantiate(variables)? })
                };
                Type::Row(fields.iter().map(field).collect::<Option<_>>()?)
            }
            Self::Function(parts) => {
                let mut parameters = all(parts)?;
                let result = parameters.pop()?;
                Type::Function(parameters, Box::new(result))
            }
        })
    }
}

/// The numbers in a type's parentheses.
pub fn numbers_of(ty: &Type) -> Vec<u32> {
    match *ty {
        Type::Decimal { precision, scale } => vec![precision.into(), scale.into()],
        Type::Varchar(length) => vec![length.unwrap_or(u32::MAX)],
        Type::Char(length) => vec![length],
        Type::Time(precision)
        | Type::TimeTz(precision)
        | Type::Timestamp(precision)
        | Type::TimestampTz { precision, .. } => vec![precision.into()],
        _ => Vec::new(),
    }
}

fn with_numbers(like: &Type, numbers: &[u32], zone: Option<Zone>) -> Option<Type> {
    let small = |number: u32| u8::try_from(number).ok();
    Some(match (like, numbers) {
        (Type::Decimal { .. }, &[precision, scale]) => Type::decimal(small(precision)?, small(scale)?),
        (Type::Varchar(_), &[length]) => Type::Varchar((length < i32::MAX as u32).then_some(length)),
        (Type::Char(_), &[length]) => Type::Char(length),
        (Type::Time(_), &[precision]) => Type::Time(small(precision)?),
        (Type::TimeTz(_), &[precision]) => Type::TimeTz(small(precision)?),
        (Type::Timestamp(_), &[precision]) => Type::Timestamp(small(precision)?),
        (Type::TimestampTz { .. }, &[precision]) => Type::TimestampTz { precision: small(precision)?, zone },
        _ => return None,
    })
}

/// The text that is yet to be read.
#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a str);

impl<'a> Reader<'a> {
    pub fn is_done(&self) -> bool {
        self.0.trim().is_empty()
    }

    pub fn eat(&mut self, token: &str) -> bool {
        self.0.trim_start().strip_prefix(token).map(|rest| self.0 = rest).is_some()
    }

    fn word(&mut self) -> Option<&'a str> {
        let text = self.0.trim_start();
        let (word, rest) = text.split_at(text.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(text.len()));
        self.0 = rest;
        (!word.is_empty()).then_some(word)
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        self.eat("(").then_some(())?;
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        self.eat(")").then_some(items)
    }

    pub fn pattern(&mut self) -> Option<Pattern> {
        for (sketch, name) in Sketch::NAMES {
            if self.eat(name) || self.eat(&name.to_lowercase()) {
                return Some(Pattern::Exact(Type::Sketch(sketch)));
            }
        }
        let word = self.word()?;
        Some(match word {
            "array" => {
                let [element] = self.list(Self::pattern)?.try_into().ok()?;
                Pattern::Array(Box::new(element))
            }
            "map" => {
                let [key, value] = self.list(Self::pattern)?.try_into().ok()?;
                Pattern::Map(Box::new(key), Box::new(value))
            }
            "any" => Pattern::Any,
            "row" => Pattern::Row(self.list(Self::field)?),
            "function" => Pattern::Function(self.list(Self::pattern)?),
            "varchar" if !self.0.starts_with('(') => Pattern::Exact(Type::VARCHAR),
            "decimal" | "varchar" | "char" | "time" | "timestamp" => self.family(word)?,
            "interval" if self.eat("year to month") => Pattern::Exact(Type::IntervalYearMonth),
            "interval" if self.eat("day to second") => Pattern::Exact(Type::IntervalDayTime),
            _ if word.starts_with(|c: char| c.is_ascii_uppercase()) => Pattern::Variable(word.to_owned()),
            _ => Pattern::Exact(simple_type(word)?),
        })
    }

    fn family(&mut self, word: &str) -> Option<Pattern> {
        let parameter = |reader: &mut Self| {
            let word = reader.word()?;
            Some(word.parse().map_or_else(|_| Parameter::Variable(word.to_owned()), Parameter::Fixed))
        };
        let mut parameters = if self.0.starts_with('(') { self.list(parameter)? } else { Vec::new() };
        let defaults: &[u32] = match word {
            "decimal" => &[38, 0],
            "char" => &[1],
            _ => &[3],
        };
        parameters.extend(defaults.iter().skip(parameters.len()).copied().map(Parameter::Fixed));
        let like = match (word, self.eat("with time zone")) {
            ("decimal", false) => Type::decimal(1, 0),
            ("varchar", false) => Type::VARCHAR,
            ("char", false) => Type::Char(0),
            ("time", false) => Type::Time(0),
            ("time", true) => Type::TimeTz(0),
            ("timestamp", false) => Type::Timestamp(0),
            ("timestamp", true) => Type::TimestampTz { precision: 0, zone: None },
            _ => return None,
        };
        Some(Pattern::Family { like, parameters })
    }

    /// A field's name may be a type's, as in `row(date date)`.
    fn field(&mut self) -> Option<(Option<String>, Pattern)> {
        let mut ahead = *self;
        if let Some(pattern) = ahead.pattern()
            && ahead.0.trim_start().starts_with([',', ')'])
        {
            *self = ahead;
            return Some((None, pattern));
        }
        let name = if self.eat("\"") { self.rest_of_quoted()? } else { self.word()?.to_owned() };
        Some((Some(name), self.pattern()?))
    }

    fn rest_of_quoted(&mut self) -> Option<String> {
        let mut name = String::new();
        loop {
            let (part, rest) = self.0.split_once('"')?;
            name.push_str(part);
            self.0 = rest.strip_prefix('"').unwrap_or(rest);
            if !rest.starts_with('"') {
                return Some(name);
            }
            name.push('"');
        }
    }
}

fn simple_type(word: &str) -> Option<Type> {
    Some(match word {
        "unknown" => Type::Unknown,
        "boolean" => Type::Boolean,
        "tinyint" => Type::Tinyint,
        "smallint" => Type::Smallint,
        "integer" => Type::Integer,
        "bigint" => Type::Bigint,
        "real" => Type::Real,
        "double" => Type::Double,
        "varbinary" => Type::Varbinary,
        "json" => Type::Json,
        "date" => Type::Date,
        "uuid" => Type::Uuid,
        "color" => Type::Color,
        "ipaddress" => Type::IpAddress,
        _ => return None,
    })
}
