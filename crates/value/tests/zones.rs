//! Time zones owe nothing to the machine. This is a process of its own, as it takes away its descriptors.

use ledgerline_value::TimeZone;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn zones_are_found_while_no_file_can_be_opened() {
    // Only a machine's files have these names.
    for name in ["localtime", "posixrules", "right/UTC"] {
        assert!(TimeZone::parse(name).is_err(), "{name}");
    }
    let limits = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limits }).unwrap();
    let found = ["america/lima", "Europe/Berlin", "US/Eastern"].map(TimeZone::parse);
    setrlimit(Resource::Nofile, limits).unwrap();
    let names = found.map(|zone| zone.unwrap().to_string());
    assert_eq!(names, ["America/Lima", "Europe/Berlin", "US/Eastern"]);
}
