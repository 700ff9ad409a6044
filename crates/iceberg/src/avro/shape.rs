//! The writer's schema, reduced to what decides how its bytes are laid out, with the fields that the reader wants marked.

use std::collections::HashMap;

use holdfast_tables::error::Parsed;
use serde_json::Value;

/// A name stands for a copy of its type, so a short schema could otherwise stand for a huge one.
pub const MOST_TYPES: usize = 2_000;

#[derive(Clone)]
pub enum Shape {
    Null,
    Boolean,
    /// An int or a long.
    Integer,
    /// Stored as an integer, but not one that Iceberg means: an enum's symbol, or a time in milliseconds.
    Foreign,
    Float,
    Double,
    /// Or a string.
    Bytes,
    Fixed(usize),
    Array(Box<Shape>),
    Map(Box<Shape>),
    Record(Vec<Field>),
    Union(Vec<Shape>),
}

#[derive(Clone)]
pub struct Field {
    name: String,
    written_id: Option<i64>,
    /// The reader's id for it. Without one it is stepped over.
    pub wanted_as: Option<i32>,
    pub shape: Shape,
}

impl Shape {
    pub fn parse(json: &[u8]) -> Parsed<Self> {
        Parser::default().parse(&serde_json::from_slice(json)?, "")
    }

    /// Marks a field of this record as wanted, and returns its shape. Not every writer records ids, and some change
    /// names that Avro does not allow, so either will do.
    pub fn want(&mut self, id: i32, name: &str) -> Option<&mut Self> {
        let Self::Record(fields) = self.unless_null() else { return None };
        let by_id = || fields.iter().position(|it| it.written_id == Some(id.into()) && it.wanted_as.is_none());
        let by_name = fields.iter().position(|it| it.name == name && it.wanted_as.is_none_or(|other| other == id));
        let position = by_name.or_else(by_id)?;
        fields[position].wanted_as = Some(id);
        Some(&mut fields[position].shape)
    }

    /// Marks every field of this record that is not wanted yet.
    pub fn want_others(&mut self, id: i32) {
        if let Self::Record(fields) = self.unless_null() {
            fields.iter_mut().for_each(|field| field.wanted_as = field.wanted_as.or(Some(id)));
        }
    }

    /// The fields of a record that has exactly two.
    #[inline]
    pub fn as_pair(&self) -> Option<&[Field; 2]> {
        if let Self::Record(fields) = self { fields[..].try_into().ok() } else { None }
    }

    pub fn items(&mut self) -> Option<&mut Self> {
        if let Self::Array(items) = self.unless_null() { Some(items) } else { None }
    }

    /// What an optional value is when it is there.
    pub fn unless_null(&mut self) -> &mut Self {
        let present = match self {
            Self::Union(branches) => branches.iter().position(|branch| !matches!(branch, Self::Null)),
            _ => None,
        };
        match (self, present) {
            (Self::Union(branches), Some(present)) => &mut branches[present],
            (other, _) => other,
        }
    }
}

#[derive(Default)]
struct Parser {
    /// By full name, with the number of types in each. A type is entered once it is complete, so none can hold itself.
    named: HashMap<String, (Shape, usize)>,
    types: usize,
}

impl Parser {
    fn parse(&mut self, json: &Value, namespace: &str) -> Parsed<Shape> {
        self.types += 1;
        if self.types > MOST_TYPES {
            return Err("its Avro schema is too large".into());
        }
        let is_in_millis = json["logicalType"].as_str().is_some_and(|logical| logical.ends_with("-millis"));
        match (json, json["type"].as_str()) {
            (Value::String(name), _) => self.look_up(name, namespace),
            (Value::Array(branches), _) => {
                Ok(Shape::Union(branches.iter().map(|branch| self.parse(branch, namespace)).collect::<Parsed<_>>()?))
            }
            (_, Some("int" | "long")) if is_in_millis => Ok(Shape::Foreign),
            (_, Some("array")) => Ok(Shape::Array(self.parse(&json["items"], namespace)?.into())),
            (_, Some("map")) => Ok(Shape::Map(self.parse(&json["values"], namespace)?.into())),
            (_, Some(kind @ ("record" | "enum" | "fixed"))) => self.define(kind, json, namespace),
            (Value::Object(_), _) => self.parse(&json["type"], namespace),
            _ => Err("its Avro schema lacks a type".into()),
        }
    }

    fn look_up(&mut self, name: &str, namespace: &str) -> Parsed<Shape> {
        Ok(match name {
            "null" => Shape::Null,
            "boolean" => Shape::Boolean,
            "int" | "long" => Shape::Integer,
            "float" => Shape::Float,
            "double" => Shape::Double,
            "bytes" | "string" => Shape::Bytes,
            _ => {
                let found = self.named.get(&full_name(name, namespace)).or_else(|| self.named.get(name));
                let (shape, types) = found.ok_or_else(|| format!("its Avro schema does not define {name}"))?;
                self.types += types;
                shape.clone()
            }
        })
    }

    fn define(&mut self, kind: &str, json: &Value, namespace: &str) -> Parsed<Shape> {
        let name = json["name"].as_str().ok_or("a type in its Avro schema has no name")?;
        let name = full_name(name, json["namespace"].as_str().unwrap_or(namespace));
        let types_before = self.types;
        let shape = match kind {
            "enum" => Shape::Foreign,
            "fixed" => Shape::Fixed(json["size"].as_u64().ok_or("a fixed type has no size")?.try_into()?),
            _ => {
                let namespace = name.rsplit_once('.').map_or("", |(namespace, _)| namespace);
                let fields = json["fields"].as_array().ok_or("a record has no fields")?;
                Shape::Record(fields.iter().map(|field| self.field(field, namespace)).collect::<Parsed<_>>()?)
            }
        };
        self.named.insert(name, (shape.clone(), self.types - types_before));
        Ok(shape)
    }

    fn field(&mut self, json: &Value, namespace: &str) -> Parsed<Field> {
        Ok(Field {
            name: json["name"].as_str().ok_or("a field has no name")?.to_owned(),
            written_id: json["field-id"].as_i64(),
            wanted_as: None,
            shape: self.parse(&json["type"], namespace)?,
        })
    }
}

fn full_name(name: &str, namespace: &str) -> String {
    if name.contains('.') || namespace.is_empty() { name.to_owned() } else { format!("{namespace}.{name}") }
}
