//! The table of all functions. It resolves calls, answers `SHOW FUNCTIONS`, and lets workers find kernels by name.
//!
//! ```text
//! registry
//!     .scalar("split_part", "Splits at a delimiter, and gives the nth field.")
//!     .kernel("varchar(x), varchar, bigint -> varchar(x)", split_part);
//! ```

mod resolve;
mod signature;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{AggregateUDF, Expr, ScalarUDF, WindowUDF};
pub use resolve::{Argument, call, call_with_lambdas};
use signature::Signature;

use crate::failure::rules::Rule;
use crate::kernel::Run;
use crate::{Context, Kernel, Type, Typed};

pub fn registry() -> &'static Registry {
    static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
        let mut registry = Registry::default();
        crate::register(&mut registry);
        registry
    });
    &REGISTRY
}

#[derive(Default)]
pub struct Registry {
    functions: BTreeMap<&'static str, Function>,
    aliases: BTreeMap<&'static str, &'static str>,
    private_kernels: HashMap<&'static str, Kernel>,
    /// DataFusion functions of our own, which cross the wire by name.
    pub scalar_udfs: Vec<Arc<ScalarUDF>>,
    pub aggregate_udfs: Vec<Arc<AggregateUDF>>,
    pub window_udfs: Vec<Arc<WindowUDF>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Scalar,
    Aggregate,
    Window,
}

pub struct Function {
    /// Starts with `$` if it is an operator, or otherwise not for users to call.
    pub name: &'static str,
    pub kind: Kind,
    pub description: &'static str,
    pub overloads: Vec<Overload>,
}

pub struct Overload {
    /// Such as `array(T), bigint -> T`.
    pub text: String,
    /// Trino does not have it. It is considered only if none of Trino's fits.
    pub is_extension: bool,
    pub is_volatile: bool,
    signature: Signature,
    returns: Option<Returns>,
    body: Body,
}

type Returns = Box<dyn Fn(&[Typed], &Context) -> Result<Type> + Send + Sync>;
type Lower = Box<dyn Fn(Call) -> Result<Expr> + Send + Sync>;

enum Body {
    Kernel(Kernel),
    Lower(Lower),
}

/// A call whose overload is chosen, and whose arguments have that overload's types.
pub struct Call<'a> {
    pub args: Vec<Typed>,
    pub returns: Type,
    pub context: &'a Context,
}

impl Call<'_> {
    pub fn exprs(self) -> Vec<Expr> {
        self.args.into_iter().map(|arg| arg.expr).collect()
    }

    /// The arguments of an overload that has `N`.
    pub fn take<const N: usize>(&mut self) -> Result<[Typed; N]> {
        std::mem::take(&mut self.args).try_into().map_err(|_| internal_datafusion_err!("expected {N} arguments"))
    }
}

impl Registry {
    /// Several modules may add overloads under one name. The first description stands.
    pub fn scalar(&mut self, name: &'static str, description: &'static str) -> Definition<'_> {
        self.define(name, Kind::Scalar, description)
    }

    pub fn aggregate(&mut self, name: &'static str, description: &'static str) -> Definition<'_> {
        self.define(name, Kind::Aggregate, description)
    }

    pub fn window(&mut self, name: &'static str, description: &'static str) -> Definition<'_> {
        self.define(name, Kind::Window, description)
    }

    fn define(&mut self, name: &'static str, kind: Kind, description: &'static str) -> Definition<'_> {
        let function = self.functions.entry(name).or_insert(Function { name, kind, description, overloads: vec![] });
        assert_eq!(function.kind, kind, "{name} is of two kinds");
        if function.description.is_empty() {
            function.description = description;
        }
        Definition { function, aliases: &mut self.aliases, is_extension: false, fails: None }
    }

    /// Kernels that belong to no overload, but are called by [`Kernel::call`].
    pub fn kernels(&mut self, kernels: &[Kernel]) {
        for kernel in kernels {
            assert!(self.private_kernels.insert(kernel.name, *kernel).is_none(), "two kernels are {}", kernel.name);
        }
    }

    pub fn get(&self, name: &str) -> Option<&Function> {
        self.functions.get(name).or_else(|| self.functions.get(self.aliases.get(name)?))
    }

    /// What users can call, with an entry for each alias, in the order of the names.
    pub fn public(&self) -> BTreeMap<&'static str, &Function> {
        let names = self.functions.keys().chain(self.aliases.keys()).filter(|name| !name.starts_with('$'));
        names.filter_map(|name| Some((*name, self.get(name)?))).collect()
    }

    #[cfg(test)]
    pub(crate) fn all_kernels(&self) -> impl Iterator<Item = &Kernel> {
        let bodies = self.functions.values().flat_map(|function| &function.overloads).map(|overload| &overload.body);
        let public = bodies.filter_map(|body| if let Body::Kernel(kernel) = body { Some(kernel) } else { None });
        public.chain(self.private_kernels.values())
    }

    pub(crate) fn find_kernel(&self, name: &str, overload: Option<u16>) -> Option<Kernel> {
        let Some(overload) = overload else { return self.private_kernels.get(name).copied() };
        match self.functions.get(name)?.overloads.get(usize::from(overload))?.body {
            Body::Kernel(kernel) => Some(kernel),
            Body::Lower(_) => None,
        }
    }
}

/// Adds overloads to a function. A malformed signature panics, at the start of every node and every test.
pub struct Definition<'a> {
    function: &'a mut Function,
    aliases: &'a mut BTreeMap<&'static str, &'static str>,
    is_extension: bool,
    fails: Option<Rule>,
}

impl Definition<'_> {
    pub fn alias(self, name: &'static str) -> Self {
        self.aliases.insert(name, self.function.name);
        self
    }

    /// The overloads that follow are not Trino's.
    pub fn extension(self) -> Self {
        Self { is_extension: true, ..self }
    }

    /// Declares when the kernels that follow can fail. See [`Kernel::fails`].
    pub fn fails(self, rule: Rule) -> Self {
        Self { fails: Some(rule), ..self }
    }

    /// An overload with a kernel of its own. It gives NULL if any argument is NULL, unless it is `called_on_null`.
    pub fn kernel(self, signature: &str, run: Run) -> Self {
        let mut kernel = Kernel::new(self.function.name, run);
        kernel.fails = self.fails;
        // One that takes any type, as `greatest` does, cannot look into it.
        let parameters = signature.split("->").next().unwrap_or_default();
        kernel.reads_characters = ["char", "json"].iter().any(|text| parameters.contains(text));
        kernel.overload = u16::try_from(self.function.overloads.len()).ok();
        self.overload(signature, Body::Kernel(kernel))
    }

    /// An overload that stands for another expression, which must have the Arrow type of `Call::returns`.
    pub fn lower(self, signature: &str, lower: impl Fn(Call) -> Result<Expr> + Send + Sync + 'static) -> Self {
        self.overload(signature, Body::Lower(Box::new(lower)))
    }

    /// Computes the result type of the latest overload from its coerced arguments, or refuses them.
    pub fn returns(self, returns: impl Fn(&[Typed], &Context) -> Result<Type> + Send + Sync + 'static) -> Self {
        self.change_latest(|overload| overload.returns = Some(Box::new(returns)))
    }

    /// The latest kernel may give a value for a NULL.
    pub fn called_on_null(self) -> Self {
        self.change_latest(|overload| {
            if let Body::Kernel(kernel) = &mut overload.body {
                *kernel = kernel.called_on_null();
            }
        })
    }

    /// The latest kernel can make much from little. See [`Kernel::expansive`].
    pub fn expansive(self) -> Self {
        self.change_latest(|overload| {
            if let Body::Kernel(kernel) = &mut overload.body {
                *kernel = kernel.expansive();
            }
        })
    }

    /// The latest kernel takes the [stored bytes](crate::escaped_text::stored) of its texts.
    pub fn of_bytes(self) -> Self {
        self.change_latest(|overload| {
            if let Body::Kernel(kernel) = &mut overload.body {
                kernel.reads_characters = false;
            }
        })
    }

    /// See [`Kernel::ascending`].
    pub fn ascending(self) -> Self {
        self.change_latest(|overload| {
            if let Body::Kernel(kernel) = &mut overload.body {
                *kernel = kernel.ascending();
            }
        })
    }

    /// The latest overload may give another value each time.
    pub fn volatile(self) -> Self {
        self.change_latest(|overload| {
            overload.is_volatile = true;
            if let Body::Kernel(kernel) = &mut overload.body {
                *kernel = kernel.volatile();
            }
        })
    }

    fn overload(self, text: &str, body: Body) -> Self {
        let name = self.function.name;
        let signature = Signature::parse(text).unwrap_or_else(|| panic!("{name} has a malformed signature: {text}"));
        let (text, is_extension) = (text.to_owned(), self.is_extension);
        self.function.overloads.push(Overload {
            text,
            is_extension,
            is_volatile: false,
            signature,
            returns: None,
            body,
        });
        self
    }

    fn change_latest(self, change: impl FnOnce(&mut Overload)) -> Self {
        change(self.function.overloads.last_mut().expect("an overload comes first"));
        self
    }
}
