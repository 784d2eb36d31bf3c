//! clap excuses an option that another requires if a third conflicts with it, and the command then ignores the
//! first, or worse obeys it: `import --check --accept-loss` would open a source that has moved.

use clap::error::{ContextKind, ErrorKind};
use clap::{Arg, Command, CommandFactory};

use super::Cli;

const VALUES: [&str; 9] =
    ["1", "6", "1024", "a:1", "0/0", "1s", "true", "2027-01-01T00:00:00Z", "file:///a"];

/// The words that give an argument, with a value that it takes.
fn words(command: &Command, argument: &Arg) -> Vec<String> {
    let flag = argument.get_long().map(|name| format!("--{name}"));
    if !argument.get_action().takes_values() {
        return Vec::from_iter(flag);
    }
    let listed = argument.get_possible_values().into_iter().map(|it| it.get_name().to_owned());
    let mut candidates = listed
        .chain(VALUES.map(String::from))
        .map(|value| Vec::from_iter(flag.clone().into_iter().chain([value])));
    let is_taken = |words: &Vec<String>| {
        let kind = parse(command, &[words]).err().map(|error| error.kind());
        !matches!(kind, Some(ErrorKind::ValueValidation | ErrorKind::InvalidValue))
    };
    candidates
        .find(is_taken)
        .unwrap_or_else(|| panic!("{command} {argument} takes none of the values"))
}

fn parse(command: &Command, parts: &[&Vec<String>]) -> Result<(), clap::Error> {
    let words = parts.iter().copied().flatten();
    command.clone().no_binary_name(true).try_get_matches_from(words).map(drop)
}

/// Adds the command's faults to `found`, and returns how many of its options require another.
fn check(command: &Command, found: &mut Vec<String>) -> usize {
    let mut checked = command.get_subcommands().map(|inner| check(inner, found)).sum();
    let is_option =
        |it: &&Arg| it.get_long().is_some_and(|name| !["help", "version"].contains(&name));
    let (required, optional): (Vec<_>, Vec<_>) =
        command.get_arguments().partition(|it| it.is_required_set());
    let base = Vec::from_iter(required.iter().flat_map(|it| words(command, it)));
    if parse(command, &[&base]).is_err() {
        return checked;
    }
    let options =
        Vec::from_iter(optional.into_iter().filter(is_option).map(|it| words(command, it)));
    for option in &options {
        let Err(error) = parse(command, &[&base, option]) else { continue };
        if error.kind() != ErrorKind::MissingRequiredArgument {
            continue;
        }
        checked += 1;
        let needed = error.get(ContextKind::InvalidArg).expect("it says what").to_string();
        for other in options.iter().filter(|other| !needed.contains(&other[0])) {
            if parse(command, &[&base, option, other]).is_ok() {
                found.push(format!("{command} {} {} lacks {needed}", option[0], other[0]));
            }
        }
    }
    checked
}

#[test]
fn no_option_excuses_another_from_what_it_requires() {
    let (mut command, mut found) = (Cli::command(), Vec::new());
    command.build();
    assert!(check(&command, &mut found) > 20);
    assert!(found.is_empty(), "{}", found.join("\n"));
}
