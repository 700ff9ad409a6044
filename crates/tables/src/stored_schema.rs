//! Rewrites of a file's Parquet schema that leave its columns and their levels as they are, so that the same pages fit.

use std::sync::Arc;

use parquet::basic::{ConvertedType, Repetition};
use parquet::errors::Result;
use parquet::schema::types::{BasicTypeInfo, SchemaDescPtr, SchemaDescriptor, Type, TypePtr};

/// Gives a third level to each two-level list of maps or of lists. The Parquet library refuses or misreads a map that is
/// itself repeated, which Spark writes with `writeLegacyFormat`.
///
/// ```text
/// group g (LIST)                      group g (LIST)
///   repeated group array (MAP)   =>     repeated group list
///     repeated group map                  required group array (MAP)
///                                           repeated group map
/// ```
pub fn with_three_level_lists(schema: SchemaDescPtr) -> Result<SchemaDescPtr> {
    rewrite(schema, |node| {
        let Some(item) = repeated_child(node).filter(|_| annotation(node) == ConvertedType::LIST) else {
            return Ok(None);
        };
        let is_collection =
            matches!(annotation(item), ConvertedType::LIST | ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE);
        let Some(entries) = repeated_child(item).filter(|_| is_collection) else { return Ok(None) };
        let element = Type::group_type_builder(item.name())
            .with_repetition(Repetition::REQUIRED)
            .with_converted_type(annotation(item))
            .with_id(id(item.get_basic_info()))
            .with_fields(vec![entries.clone()]);
        let list = Type::group_type_builder("list").with_repetition(Repetition::REPEATED);
        let list = list.with_fields(vec![element.build()?.into()]).build()?;
        Ok(Some(Type::GroupType { basic_info: node.get_basic_info().clone(), fields: vec![list.into()] }))
    })
}

/// Makes plain bytes of every column that is annotated as text.
pub fn without_text_annotations(schema: SchemaDescPtr) -> Result<SchemaDescPtr> {
    rewrite(schema, |node| {
        if !node.is_primitive() || !matches!(annotation(node), ConvertedType::UTF8 | ConvertedType::JSON) {
            return Ok(None);
        }
        let (bytes, info) =
            (Type::primitive_type_builder(node.name(), node.get_physical_type()), node.get_basic_info());
        bytes.with_repetition(info.repetition()).with_id(id(info)).build().map(Some)
    })
}

/// Gives the replacement for a node, or `None` to keep it.
type Rule = fn(&Type) -> Result<Option<Type>>;

fn rewrite(schema: SchemaDescPtr, rule: Rule) -> Result<SchemaDescPtr> {
    let (root, rewritten) = (schema.root_schema_ptr(), rewrite_from_leaves(&schema.root_schema_ptr(), rule)?);
    Ok(if Arc::ptr_eq(&root, &rewritten) { schema } else { Arc::new(SchemaDescriptor::new(rewritten)) })
}

fn rewrite_from_leaves(node: &TypePtr, rule: Rule) -> Result<TypePtr> {
    let mut node = node.clone();
    if let Type::GroupType { basic_info, fields: old } = &*node {
        let fields = old.iter().map(|field| rewrite_from_leaves(field, rule)).collect::<Result<Vec<_>>>()?;
        if !fields.iter().zip(old).all(|(new, old)| Arc::ptr_eq(new, old)) {
            node = Arc::new(Type::GroupType { basic_info: basic_info.clone(), fields });
        }
    }
    Ok(rule(&node)?.map_or(node, Arc::new))
}

/// The only field of a group, if that field is repeated.
fn repeated_child(node: &Type) -> Option<&TypePtr> {
    let Type::GroupType { fields, .. } = node else { return None };
    let [child] = &fields[..] else { return None };
    let info = child.get_basic_info();
    (info.has_repetition() && info.repetition() == Repetition::REPEATED).then_some(child)
}

fn annotation(node: &Type) -> ConvertedType {
    node.get_basic_info().converted_type()
}

fn id(info: &BasicTypeInfo) -> Option<i32> {
    info.has_id().then(|| info.id())
}
