//! From the text of a path to its tree, by recursive descent.

use super::{Node, Path, Predicate, Step};
use crate::json::number::{Arithmetic, Number};
use crate::ops::Comparison;

/// Bounds the recursion of both the parser and the evaluator.
const MAX_DEPTH: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum ParseError {
    #[error("expected {expected} at character {position}")]
    Syntax { expected: String, position: usize },
    #[error("no value is passed for ${0}; a name in PASSING is in capitals unless it is quoted")]
    UnknownParameter(String),
    #[error("{0} is not supported")]
    Unsupported(&'static str),
    #[error("it is nested more than {MAX_DEPTH} deep")]
    TooDeep,
}

type Parsed<T> = Result<T, ParseError>;

impl Path {
    pub fn parse(text: &str, parameters: &[&str]) -> Parsed<Self> {
        let mut parser = Parser { text, rest: text, parameters, depth: 0, in_filter: false, in_subscript: false };
        let is_lax = parser.eat("lax");
        if !is_lax && !parser.eat("strict") {
            return Err(parser.expected("lax or strict"));
        }
        let root = parser.sum()?;
        if parser.rest.trim_start().is_empty() { Ok(Self { is_lax, root }) } else { Err(parser.expected("the end")) }
    }
}

#[derive(Clone, Copy)]
struct Parser<'a> {
    text: &'a str,
    rest: &'a str,
    parameters: &'a [&'a str],
    depth: usize,
    in_filter: bool,
    in_subscript: bool,
}

impl<'a> Parser<'a> {
    fn sum(&mut self) -> Parsed<Node> {
        self.chain(&[("+", Arithmetic::Add), ("-", Arithmetic::Subtract)], Self::product)
    }

    fn product(&mut self) -> Parsed<Node> {
        self.chain(&[("*", Arithmetic::Multiply), ("/", Arithmetic::Divide), ("%", Arithmetic::Modulus)], Self::signed)
    }

    fn chain(&mut self, operators: &[(&str, Arithmetic)], operand: fn(&mut Self) -> Parsed<Node>) -> Parsed<Node> {
        self.nested(|parser| {
            let mut left = operand(parser)?;
            while let Some(&(_, operator)) = operators.iter().find(|(symbol, _)| parser.eat(symbol)) {
                parser.descend()?;
                left = Node::Arithmetic(left.into(), operator, operand(parser)?.into());
            }
            Ok(left)
        })
    }

    fn signed(&mut self) -> Parsed<Node> {
        let base = if let Some(number) = self.number()? {
            Node::Number(number)
        } else if let Some(sign) = ["+", "-"].into_iter().find(|sign| self.eat(sign)) {
            let step = Step::Numeric(if sign == "-" { Number::negate } else { Some });
            return Ok(Node::Steps(self.nested(Self::signed)?.into(), vec![step]));
        } else {
            self.primary()?
        };
        let mut steps = Vec::new();
        while let Some(step) = self.step()? {
            steps.push(step);
        }
        Ok(if steps.is_empty() { base } else { Node::Steps(base.into(), steps) })
    }

    fn primary(&mut self) -> Parsed<Node> {
        Ok(if let Some(text) = self.string()? {
            Node::Text(text)
        } else if self.eat("(") {
            let inner = self.sum()?;
            self.expect(")")?;
            inner
        } else if self.eat("$") {
            let Some(name) = self.rest.starts_with(is_word_character).then(|| self.word()).flatten() else {
                return Ok(Node::Document);
            };
            let position = self.parameters.iter().position(|parameter| *parameter == name);
            Node::Parameter(position.ok_or_else(|| ParseError::UnknownParameter(name.into()))?)
        } else if self.in_filter && self.eat("@") {
            Node::Current
        } else if self.in_subscript && self.eat("last") {
            Node::Last
        } else if self.eat("null") {
            Node::Null
        } else if let Some(word) = ["true", "false"].into_iter().find(|word| self.eat(word)) {
            Node::Boolean(word == "true")
        } else {
            return Err(self.expected("a value"));
        })
    }

    fn step(&mut self) -> Parsed<Option<Step>> {
        Ok(Some(if self.eat("..") {
            Step::Descendants(self.name()?)
        } else if self.eat(".") {
            self.member_or_method()?
        } else if self.eat("[") {
            let step = if self.eat("*") { Step::AllElements } else { self.nested(Self::subscripts)? };
            self.expect("]")?;
            step
        } else if self.eat("?") {
            self.expect("(")?;
            let predicate = self.nested(|parser| {
                parser.in_filter = true;
                parser.disjunction()
            })?;
            self.expect(")")?;
            Step::Filter(predicate)
        } else {
            return Ok(None);
        }))
    }

    fn member_or_method(&mut self) -> Parsed<Step> {
        if self.eat("*") {
            return Ok(Step::AllMembers);
        }
        let name = self.name()?;
        if !self.eat("(") {
            return Ok(Step::Member(name));
        }
        let method = match name.as_str() {
            "type" => Step::Type,
            "size" => Step::Size,
            "keyvalue" => Step::KeyValue,
            "double" => Step::Double,
            "abs" => Step::Numeric(Number::abs),
            "ceiling" => Step::Numeric(Number::ceiling),
            "floor" => Step::Numeric(Number::floor),
            "datetime" => return Err(ParseError::Unsupported("datetime()")),
            _ => return Err(self.expected("the name of a method")),
        };
        self.expect(")").map(|()| method)
    }

    fn subscripts(&mut self) -> Parsed<Step> {
        self.in_subscript = true;
        let range = |parser: &mut Self| Ok((parser.sum()?, parser.eat("to").then(|| parser.sum()).transpose()?));
        self.separated(",", range).map(Step::Elements)
    }

    fn disjunction(&mut self) -> Parsed<Predicate> {
        self.separated("||", |parser| parser.separated("&&", Self::condition).map(Predicate::All)).map(Predicate::Any)
    }

    fn condition(&mut self) -> Parsed<Predicate> {
        if self.eat("!") {
            return Ok(Predicate::Not(self.delimited()?.into()));
        }
        if self.clone().eat("exists") || self.opens_predicate() {
            let inner = self.delimited()?;
            if !self.eat("is") {
                return Ok(inner);
            }
            return self.expect("unknown").map(|()| Predicate::IsUnknown(inner.into()));
        }
        let left = self.sum()?;
        if self.eat("like_regex") {
            return Err(ParseError::Unsupported("like_regex"));
        }
        if self.eat("starts") {
            self.expect("with")?;
            return Ok(Predicate::StartsWith(left, self.primary()?));
        }
        let comparison = self.comparison().ok_or_else(|| self.expected("a comparison"))?;
        Ok(Predicate::Compare(left, comparison, self.sum()?))
    }

    /// A parenthesis may also open an operand. It is a predicate if what follows its partner can follow a predicate.
    fn opens_predicate(&self) -> bool {
        let mut ahead = *self;
        if !ahead.eat("(") {
            return false;
        }
        let (mut open, mut in_string) = (1, false);
        let partner = ahead.rest.find(|character| {
            in_string ^= character == '"';
            open += i32::from(!in_string && character == '(') - i32::from(!in_string && character == ')');
            open == 0
        });
        ahead.rest = partner.map_or("", |at| &ahead.rest[at + 1..]);
        [")", "&&", "||", "is"].into_iter().any(|next| ahead.eat(next))
    }

    fn delimited(&mut self) -> Parsed<Predicate> {
        let is_exists = self.eat("exists");
        self.expect("(")?;
        let inner = if is_exists { Predicate::Exists(self.sum()?) } else { self.nested(Self::disjunction)? };
        self.expect(")").map(|()| inner)
    }

    fn comparison(&mut self) -> Option<Comparison> {
        use Comparison::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let symbols = [("==", Eq), ("<>", NotEq), ("!=", NotEq), ("<=", LtEq), (">=", GtEq), ("<", Lt), (">", Gt)];
        symbols.into_iter().find(|(symbol, _)| self.eat(symbol)).map(|(_, comparison)| comparison)
    }

    fn separated<T>(&mut self, separator: &str, item: impl Fn(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(separator) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Parses one level down. Of what that changes, only the position lasts.
    fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        let mut inner = *self;
        inner.descend()?;
        let parsed = parse(&mut inner)?;
        self.rest = inner.rest;
        Ok(parsed)
    }

    fn descend(&mut self) -> Parsed<()> {
        self.depth += 1;
        if self.depth > MAX_DEPTH { Err(ParseError::TooDeep) } else { Ok(()) }
    }

    /// A literal, whose minus sign binds tighter than any step.
    fn number(&mut self) -> Parsed<Option<Number>> {
        let mut ahead = *self;
        let sign = if ahead.eat("-") { "-" } else { "" };
        let start = ahead.rest.trim_start();
        let past_digits = |text: &'a str| text.trim_start_matches(|character: char| character.is_ascii_digit());
        if !start.strip_prefix('.').unwrap_or(start).starts_with(|character: char| character.is_ascii_digit()) {
            return Ok(None);
        }
        let past_mantissa = past_digits(start).strip_prefix('.').map_or(past_digits(start), past_digits);
        let exponent = past_mantissa.strip_prefix(['e', 'E']).map(|rest| rest.strip_prefix(['+', '-']).unwrap_or(rest));
        self.rest = exponent.map_or(past_mantissa, past_digits);
        let text = format!("{sign}{}", &start[..start.len() - self.rest.len()]);
        let number = match text.split_once('.') {
            _ if exponent.is_some() => text.parse().ok().map(Number::Double),
            None => text.parse().ok().map(Number::integer),
            Some((whole, fraction)) => {
                let unscaled = format!("{whole}{fraction}").parse().ok();
                unscaled.and_then(|unscaled| Number::decimal(unscaled, fraction.len().try_into().ok()?))
            }
        };
        number.map(Some).ok_or_else(|| self.expected("a number in range"))
    }

    fn name(&mut self) -> Parsed<String> {
        self.string()?.or_else(|| self.word().map(String::from)).ok_or_else(|| self.expected("a name"))
    }

    fn string(&mut self) -> Parsed<Option<String>> {
        if !self.eat("\"") {
            return Ok(None);
        }
        let mut text = String::new();
        loop {
            let (part, rest) = self.rest.split_once('"').ok_or_else(|| self.expected("a closing quote"))?;
            text.push_str(part);
            self.rest = rest.strip_prefix('"').unwrap_or(rest);
            if self.rest.len() == rest.len() {
                return Ok(Some(text));
            }
            text.push('"');
        }
    }

    fn word(&mut self) -> Option<&'a str> {
        let start = self.rest.trim_start();
        if !start.starts_with(|first: char| is_word_character(first) && !first.is_ascii_digit()) {
            return None;
        }
        self.rest = start.trim_start_matches(is_word_character);
        Some(&start[..start.len() - self.rest.len()])
    }

    /// Takes a symbol, or a whole word.
    fn eat(&mut self, token: &str) -> bool {
        let rest = self.rest.trim_start().strip_prefix(token);
        let rest = rest.filter(|rest| !(token.ends_with(is_word_character) && rest.starts_with(is_word_character)));
        self.rest = rest.unwrap_or(self.rest);
        rest.is_some()
    }

    fn expect(&mut self, token: &str) -> Parsed<()> {
        if self.eat(token) { Ok(()) } else { Err(self.expected(&format!("'{token}'"))) }
    }

    fn expected(&self, what: &str) -> ParseError {
        let position = self.text[..self.text.len() - self.rest.trim_start().len()].chars().count() + 1;
        ParseError::Syntax { expected: what.into(), position }
    }
}

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}
