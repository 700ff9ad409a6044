//! What one overload takes and gives, and whether some arguments fit it.

use datafusion::common::Result;

use crate::types::pattern::{Parameter, Pattern, Reader, Variables, numbers_of};
use crate::types::{can_coerce, common_supertype, promote};
use crate::{Type, Zone};

/// A lambda's result may widen a variable on which its own parameters depend, as in `reduce`. That settles quickly.
const MAX_LAMBDA_ROUNDS: usize = 4;

#[derive(Debug)]
pub struct Signature {
    parameters: Vec<Pattern>,
    /// Whether the last parameter may be repeated.
    variadic: bool,
    result: Pattern,
}

/// What matching needs to know of an argument.
pub enum Shape<'a> {
    Value(&'a Type),
    Lambda { arity: usize },
}

/// The types of one call.
pub struct Fit {
    pub parameters: Vec<Type>,
    /// `None` if the signature leaves it to be computed.
    pub result: Option<Type>,
}

impl Signature {
    /// Such as `array(T), bigint -> T`, `varchar... -> varchar` or `-> double`.
    pub fn parse(text: &str) -> Option<Self> {
        let mut reader = Reader(text);
        let (mut parameters, mut variadic) = (Vec::new(), false);
        while !reader.eat("->") {
            parameters.push(reader.pattern().filter(|_| !variadic)?);
            variadic = reader.eat("...");
            reader.eat(",");
        }
        let result = reader.pattern().filter(|_| reader.is_done())?;
        Some(Self { parameters, variadic, result })
    }

    /// `lambda_result` binds the lambda at a position with the given types for its parameters.
    pub fn fit(
        &self,
        arguments: &[Shape],
        zone: Zone,
        lambda_result: &mut dyn FnMut(usize, &[Type]) -> Result<Type>,
    ) -> Result<Option<Fit>> {
        let count = self.parameters.len();
        if arguments.len() < count || (arguments.len() > count && !self.variadic) {
            return Ok(None);
        }
        let pairs = || arguments.iter().enumerate().map(|(n, shape)| (n, &self.parameters[n.min(count - 1)], shape));
        let mut solver = Solver { zone, variables: Variables::default(), families: Vec::new() };
        for (_, pattern, shape) in pairs() {
            let fits = match (pattern, shape) {
                (Pattern::Function(parts), Shape::Lambda { arity }) => parts.len() == arity + 1,
                (_, Shape::Value(ty)) => solver.constrain(pattern, ty),
                (_, Shape::Lambda { .. }) => false,
            };
            if !fits {
                return Ok(None);
            }
        }
        for _ in 0..MAX_LAMBDA_ROUNDS {
            let before = solver.variables.types.clone();
            for (position, pattern, _) in pairs() {
                let Pattern::Function(parts) = pattern else { continue };
                let Some((result, parameters)) = parts.split_last() else { continue };
                let parameters = parameters.iter().map(|part| part.instantiate(&solver.variables));
                let Some(parameters) = parameters.collect::<Option<Vec<_>>>() else { return Ok(None) };
                if !solver.constrain(result, &lambda_result(position, &parameters)?) {
                    return Ok(None);
                }
            }
            if solver.variables.types == before {
                break;
            }
        }
        let zones = arguments.iter().filter_map(|shape| match shape {
            Shape::Value(Type::TimestampTz { zone, .. }) => Some(*zone),
            _ => None,
        });
        solver.variables.zone = zones.into_iter().next().unwrap_or(Some(zone));
        let parameters = pairs().map(|(_, pattern, shape)| solver.parameter_type(pattern, shape));
        let parameters = parameters.collect::<Option<Vec<_>>>();
        Ok(parameters.map(|parameters| Fit { parameters, result: self.result.instantiate(&solver.variables) }))
    }
}

struct Solver<'a> {
    zone: Zone,
    variables: Variables,
    /// `decimal(p,s)` twice means one type, whose numbers are not each the greater of the two.
    families: Vec<(&'a Pattern, Type)>,
}

impl<'a> Solver<'a> {
    /// Widens the pattern's variables until it takes `ty`.
    fn constrain(&mut self, pattern: &'a Pattern, ty: &Type) -> bool {
        match (pattern, ty) {
            (Pattern::Any, _) => true,
            (Pattern::Exact(exact), _) => can_coerce(ty, exact),
            (Pattern::Variable(name), _) => widen(&mut self.variables.types, name.clone(), ty, self.zone).is_some(),
            (Pattern::Family { like, parameters }, _) => promote(ty, like, self.zone)
                .and_then(|ty| widen(&mut self.families, pattern, &ty, self.zone))
                .is_some_and(|ty| self.note_numbers(parameters, &ty)),
            (Pattern::Array(element), Type::Unknown) => self.constrain(element, ty),
            (Pattern::Map(key, value), Type::Unknown) => self.constrain(key, ty) && self.constrain(value, ty),
            (Pattern::Row(fields), Type::Unknown) => fields.iter().all(|(_, field)| self.constrain(field, ty)),
            (Pattern::Array(element), Type::Array(actual)) => self.constrain(element, actual),
            (Pattern::Map(key, value), Type::Map(actual_key, actual_value)) => {
                self.constrain(key, actual_key) && self.constrain(value, actual_value)
            }
            (Pattern::Row(fields), Type::Row(actual)) => {
                fields.len() == actual.len()
                    && fields.iter().zip(actual).all(|((_, field), actual)| self.constrain(field, &actual.ty))
            }
            _ => false,
        }
    }

    fn note_numbers(&mut self, parameters: &[Parameter], ty: &Type) -> bool {
        for (parameter, number) in parameters.iter().zip(numbers_of(ty)) {
            match parameter {
                Parameter::Fixed(most) if number > *most => return false,
                Parameter::Fixed(_) => {}
                Parameter::Variable(name) => match self.variables.numbers.iter_mut().find(|(known, _)| known == name) {
                    Some((_, known)) => *known = number.max(*known),
                    None => self.variables.numbers.push((name.clone(), number)),
                },
            }
        }
        true
    }

    fn parameter_type(&self, pattern: &Pattern, shape: &Shape) -> Option<Type> {
        if let (Pattern::Any, Shape::Value(actual)) = (pattern, shape) {
            return Some((*actual).clone());
        }
        let ty = pattern.instantiate(&self.variables)?;
        let Shape::Value(actual) = shape else { return Some(ty) };
        let ty = match (pattern, ty) {
            // Each such argument keeps its own zone.
            (Pattern::Family { .. }, Type::TimestampTz { precision, .. }) => match actual {
                Type::TimestampTz { zone, .. } => Type::TimestampTz { precision, zone: *zone },
                _ => Type::TimestampTz { precision, zone: Some(self.zone) },
            },
            (_, ty) => ty,
        };
        can_coerce(actual, &ty).then_some(ty)
    }
}

fn widen<K: PartialEq>(known: &mut Vec<(K, Type)>, key: K, ty: &Type, zone: Zone) -> Option<Type> {
    match known.iter_mut().find(|(other, _)| *other == key) {
        Some((_, so_far)) => {
            *so_far = common_supertype(so_far, ty, zone)?;
            Some(so_far.clone())
        }
        None => {
            known.push((key, ty.clone()));
            Some(ty.clone())
        }
    }
}
