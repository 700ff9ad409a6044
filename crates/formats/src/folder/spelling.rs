//! Names that differ between files in nothing but their capitals, which Spark, Hive and Trino take for one name.
//!
//! Only where one file has two such names side by side do they stand for two columns, each matched exactly.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use holdfast_tables::schema::{Identity, children};
use itertools::Itertools;

/// The spellings of the fields at one level, by their names in lower case.
#[derive(Default)]
pub struct Spellings(HashMap<String, Name>);

#[derive(Default)]
struct Name {
    /// The first is the table's.
    spellings: Vec<String>,
    is_exact: bool,
    within: Spellings,
}

impl Spellings {
    /// `fields` are siblings in one file, in their canonical types.
    pub fn add(&mut self, fields: &[FieldRef]) {
        let counts = fields.iter().map(|field| field.name().to_lowercase()).counts();
        for field in fields {
            let name = self.note(field.name());
            name.is_exact |= counts[&field.name().to_lowercase()] > 1;
            name.within.add(children(field.data_type()));
        }
    }

    pub fn add_partition(&mut self, spelling: &str) {
        self.note(spelling);
    }

    fn note(&mut self, spelling: &str) -> &mut Name {
        let name = self.0.entry(spelling.to_lowercase()).or_default();
        if !name.spellings.iter().any(|known| known == spelling) {
            name.spellings.push(spelling.to_owned());
        }
        name
    }

    fn get(&self, spelling: &str) -> &Name {
        &self.0[&spelling.to_lowercase()]
    }

    /// The table's spelling of a name that was added.
    pub fn of(&self, spelling: &str) -> String {
        let name = self.get(spelling);
        if name.is_exact { spelling.to_owned() } else { name.spellings[0].clone() }
    }

    /// A field that was added, with the table's spellings at every depth.
    pub fn respell(&self, field: &Field) -> FieldRef {
        let within = &self.get(field.name()).within;
        let data_type = match field.data_type() {
            DataType::Struct(fields) => DataType::Struct(fields.iter().map(|field| within.respell(field)).collect()),
            DataType::List(item) => DataType::List(within.respell(item)),
            DataType::Map(entries, sorted) => DataType::Map(within.respell(entries), *sorted),
            other => other.clone(),
        };
        Arc::new(field.clone().with_name(self.of(field.name())).with_data_type(data_type))
    }

    /// How to find a field of the table in any of its files.
    pub fn identity(&self, field: &Field) -> Identity {
        let name = self.get(field.name());
        let names = if name.is_exact { vec![field.name().clone()] } else { name.spellings.clone() };
        let children = children(field.data_type()).iter().map(|child| name.within.identity(child)).collect();
        Identity { id: None, names: Some(names), any_case: false, children }
    }
}
