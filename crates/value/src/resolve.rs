//! Choosing among overloads, by the rules in the "Type Conversion" chapter of PostgreSQL's manual.

use crate::{Cast, Category, Coercion, Result, SqlError, Type, bail, error};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub params: Vec<Type>,
    pub returns: Type,
    /// The last parameter stands for one or more arguments, and is given as their (element) type.
    pub variadic: bool,
    /// How many trailing parameters a call may leave out.
    pub defaults: usize,
}

impl Signature {
    pub fn new(params: impl Into<Vec<Type>>, returns: Type) -> Signature {
        Signature { params: params.into(), returns, variadic: false, defaults: 0 }
    }

    fn takes(&self, count: usize) -> bool {
        count + self.defaults >= self.params.len() && (self.variadic || count <= self.params.len())
    }

    /// Whether both take `count` arguments, of the same types.
    pub fn is_alike(&self, other: &Signature, count: usize) -> bool {
        self.takes(count)
            && other.takes(count)
            && (0..count).all(|index| self.param(index) == other.param(index))
    }

    fn param(&self, index: usize) -> &Type {
        &self.params[index.min(self.params.len() - 1)]
    }

    fn pairs<'a>(&'a self, args: &'a [Type]) -> impl Iterator<Item = (&'a Type, &'a Type)> {
        args.iter().enumerate().map(|(index, arg)| (arg, self.param(index)))
    }
}

#[derive(Clone, Debug)]
pub struct Resolved<T> {
    pub target: T,
    /// What to cast each given argument to, implicitly. Never polymorphic, and never `unknown`.
    pub args: Vec<Type>,
    pub returns: Type,
}

type Candidates<'a, T> = Vec<(T, &'a Signature)>;

/// Chooses as PostgreSQL does, or fails with 42883 or 42725. Of two candidates with the same
/// parameters the earlier wins, so give them in search-path order.
pub fn resolve_function<'a, T>(
    name: &str,
    candidates: impl IntoIterator<Item = (T, &'a Signature)>,
    args: &[Type],
) -> Result<Resolved<T>> {
    let mut candidates = narrow(distinct(name, candidates, args.len())?, args, args);
    if let (Some(chosen), true) = (candidates.pop(), candidates.is_empty()) {
        return instantiate(chosen, args);
    }
    let call =
        format!("{name}({})", args.iter().map(Type::to_string).collect::<Vec<_>>().join(", "));
    Err(match candidates.len() {
        0 => no_match("function", format!("function {call} does not exist")),
        _ => ambiguous("function", format!("function {call} is not unique")),
    })
}

/// Chooses among an operator's overloads. `args` has one type for a prefix operator, and two
/// otherwise.
pub fn resolve_operator<'a, T>(
    name: &str,
    candidates: impl IntoIterator<Item = (T, &'a Signature)>,
    args: &[Type],
) -> Result<Resolved<T>> {
    let candidates = distinct(name, candidates, args.len())?;
    let mut candidates = match args {
        [known, Type::Unknown] | [Type::Unknown, known] => {
            narrow(candidates, args, &[known.clone(), known.clone()])
        }
        _ => narrow(candidates, args, args),
    };
    if let (Some(chosen), true) = (candidates.pop(), candidates.is_empty()) {
        return instantiate(chosen, args);
    }
    let mut words: Vec<String> = args.iter().map(Type::to_string).collect();
    words.insert(args.len() / 2, name.into());
    Err(match candidates.len() {
        0 => no_match("operator", format!("operator does not exist: {}", words.join(" "))),
        _ => ambiguous("operator", format!("operator is not unique: {}", words.join(" "))),
    })
}

fn no_match(what: &str, message: String) -> SqlError {
    error!(UNDEFINED_FUNCTION, "{message}").with_hint(format!(
        "No {what} matches the given name and argument types. You might need to add explicit type casts."
    ))
}

fn ambiguous(what: &str, message: String) -> SqlError {
    error!(AMBIGUOUS_FUNCTION, "{message}").with_hint(format!(
        "Could not choose a best candidate {what}. You might need to add explicit type casts."
    ))
}

/// Returns the candidates that take `count` arguments and are not hidden by another.
fn distinct<'a, T>(
    name: &str,
    candidates: impl IntoIterator<Item = (T, &'a Signature)>,
    count: usize,
) -> Result<Candidates<'a, T>> {
    let mut candidates = candidates.into_iter().peekable();
    if candidates.peek().is_none() && crate::builtin::is_missing(name) {
        return Err(SqlError::unsupported(name));
    }
    let mut kept: Candidates<T> = Vec::new();
    for (target, new) in candidates.filter(|(_, signature)| signature.takes(count)) {
        match kept.iter_mut().find(|(_, old)| old.is_alike(new, count)) {
            Some(old) if old.1.variadic && !new.variadic => *old = (target, new),
            Some((_, old)) if old.params == new.params || new.variadic => {}
            _ => kept.push((target, new)),
        }
    }
    Ok(kept)
}

/// Narrows the candidates down to the best. One is left, unless the call is impossible or
/// ambiguous.
fn narrow<'a, T>(
    mut candidates: Candidates<'a, T>,
    args: &[Type],
    exact: &[Type],
) -> Candidates<'a, T> {
    let is_exact = |signature: &Signature| signature.pairs(exact).all(|(arg, param)| arg == param);
    if candidates.iter().any(|(_, signature)| is_exact(signature)) {
        candidates.retain(|(_, signature)| is_exact(signature));
        return candidates;
    }
    candidates.retain(|(_, signature)| accepts(signature, args));
    // From here on a domain counts as its base type.
    if args.iter().any(|arg| matches!(arg, Type::Domain(_))) {
        return narrow(candidates, &bases(args), &bases(exact));
    }
    keep_most(&mut candidates, args, |arg, param| arg == param);
    keep_most(&mut candidates, args, |arg, param| {
        arg == param || (param.is_preferred() && param.category() == arg.category())
    });
    if candidates.len() > 1 {
        guess_unknowns(&mut candidates, args);
    }
    let mut known = args.iter().filter(|arg| **arg != Type::Unknown);
    if let Some(only) = known.next().filter(|first| known.all(|arg| arg == *first)) {
        let assumed = vec![only.clone(); args.len()];
        if candidates.iter().filter(|(_, signature)| accepts(signature, &assumed)).count() == 1 {
            candidates.retain(|(_, signature)| accepts(signature, &assumed));
        }
    }
    candidates
}

fn bases(types: &[Type]) -> Vec<Type> {
    types.iter().map(|ty| ty.base().clone()).collect()
}

fn keep_most<T>(candidates: &mut Candidates<T>, args: &[Type], good: fn(&Type, &Type) -> bool) {
    let score = |signature: &Signature| {
        signature.pairs(args).filter(|(arg, param)| good(arg, param)).count()
    };
    let best = candidates.iter().map(|(_, signature)| score(signature)).max();
    candidates.retain(|(_, signature)| Some(score(signature)) == best);
}

/// Narrows the candidates by guessing the types of literals. A literal is taken for a string if any
/// candidate allows that, else for the one category that all of them want; and within that, for the
/// preferred type.
fn guess_unknowns<T>(candidates: &mut Candidates<T>, args: &[Type]) {
    let mut guesses = Vec::new();
    for index in (0..args.len()).filter(|&index| args[index] == Type::Unknown) {
        let params = || candidates.iter().map(|(_, signature)| signature.param(index));
        let first = candidates[0].1.param(index).category();
        let category = match params().any(|param| param.category() == Category::String) {
            true => Category::String,
            false if params().all(|param| param.category() == first) => first,
            false => return,
        };
        let preferred = params().any(|param| param.category() == category && param.is_preferred());
        guesses.push((index, category, preferred));
    }
    let fits = |signature: &Signature| {
        guesses.iter().all(|&(index, category, preferred)| {
            let param = signature.param(index);
            param.category() == category && (param.is_preferred() || !preferred)
        })
    };
    if candidates.iter().any(|(_, signature)| fits(signature)) {
        candidates.retain(|(_, signature)| fits(signature));
    }
}

fn casts_implicitly(from: &Type, to: &Type) -> bool {
    Cast::find(from, to, Coercion::Implicit).is_some()
}

fn accepts(signature: &Signature, args: &[Type]) -> bool {
    signature.pairs(args).all(|(arg, param)| param.is_polymorphic() || casts_implicitly(arg, param))
        && TypeBindings::deduce(signature, args).is_some()
}

/// What the two families of polymorphic types stand for in one call.
pub struct TypeBindings {
    pub element: Option<Type>,
    pub compatible: Type,
}

impl TypeBindings {
    /// `None` if the arguments disagree.
    pub fn deduce(signature: &Signature, args: &[Type]) -> Option<TypeBindings> {
        let mut element: Option<&Type> = None;
        let mut compatible = Vec::new();
        for (arg, param) in signature.pairs(args).filter(|(arg, _)| **arg != Type::Unknown) {
            match param {
                Type::AnyCompatible => compatible.push(arg.clone()),
                Type::AnyCompatibleArray => compatible.push(arg.base().element()?.clone()),
                _ if param.is_polymorphic() => {
                    let found = if *param == Type::AnyArray { arg.base().element()? } else { arg };
                    if *element.get_or_insert(found) != found {
                        return None;
                    }
                }
                _ => {}
            }
        }
        let has = |param| signature.params.contains(&param);
        if has(Type::AnyEnum) && !matches!(element, Some(Type::Enum(_)))
            || has(Type::AnyNonArray) && element.is_some_and(|ty| ty.base().element().is_some())
        {
            return None;
        }
        Some(TypeBindings {
            element: element.cloned(),
            compatible: common_type("", &compatible).ok()?,
        })
    }

    pub fn substitute(&self, ty: &Type) -> Result<Type> {
        let base = match ty {
            Type::AnyCompatible | Type::AnyCompatibleArray => self.compatible.clone(),
            _ if ty.is_polymorphic() => self.element.clone().ok_or_else(|| {
                error!(
                    DATATYPE_MISMATCH,
                    "could not determine polymorphic type because input has type unknown"
                )
            })?,
            _ => return Ok(ty.clone()),
        };
        match ty {
            Type::AnyArray | Type::AnyCompatibleArray if base.array_oid() == 0 => {
                bail!(UNDEFINED_OBJECT, "could not find array type for data type {base}")
            }
            Type::AnyArray | Type::AnyCompatibleArray => Ok(base.array()),
            _ => Ok(base),
        }
    }
}

fn instantiate<T>((target, signature): (T, &Signature), args: &[Type]) -> Result<Resolved<T>> {
    let bindings = TypeBindings::deduce(signature, args)
        .ok_or_else(|| error!(DATATYPE_MISMATCH, "polymorphic arguments are not all alike"))?;
    let args = signature.pairs(args).map(|pair| match pair {
        (Type::Unknown, Type::Any) => Ok(Type::Text),
        (arg, Type::Any) | (arg @ Type::Composite(_), Type::Record) => Ok(arg.clone()),
        (_, param) => bindings.substitute(param),
    });
    Ok(Resolved {
        target,
        args: args.collect::<Result<_>>()?,
        returns: bindings.substitute(&signature.returns)?,
    })
}

/// Returns the type of a `UNION`, `CASE`, `COALESCE`, `VALUES` or `ARRAY`, which `construct` names.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    // A domain is kept only if all have it, since any other value might break its constraints.
    if let [first @ Type::Domain(_), rest @ ..] = types
        && rest.iter().all(|ty| ty == first)
    {
        return Ok(first.clone());
    }
    let known = || types.iter().map(Type::base).filter(|ty| **ty != Type::Unknown);
    let mut chosen = known().next().unwrap_or(&Type::Text);
    if known().all(|ty| ty == chosen) {
        return Ok(chosen.clone());
    } else if known().all(|ty| ty.oid() == Type::Record.oid()) {
        return Ok(Type::Record);
    }
    for ty in known() {
        if ty.category() != chosen.category() {
            bail!(DATATYPE_MISMATCH, "{construct} types {chosen} and {ty} cannot be matched");
        }
        if !chosen.is_preferred() && casts_implicitly(chosen, ty) && !casts_implicitly(ty, chosen) {
            chosen = ty;
        }
    }
    if let Some(ty) = known().find(|ty| !casts_implicitly(ty, chosen)) {
        bail!(CANNOT_COERCE, "{construct} could not convert type {ty} to {chosen}");
    }
    Ok(chosen.clone())
}
