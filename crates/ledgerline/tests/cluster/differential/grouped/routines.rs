//! Random routines and lone statements, and the calls that clients make of them.

use super::schema::{Schema, names};
use super::statements::{PAYLOAD, Writer};
use super::values::{Dice, Kind, Value};
use super::wire::{Call, Style};

/// Sessions differ in these. Each gives some call another result.
pub const SETTINGS: [&str; 12] = [
    "RESET ROLE",
    "SET ROLE ann",
    "SET ROLE bob",
    "SET timezone = 'UTC'",
    "SET timezone = 'Asia/Tokyo'",
    "SET row_security = on",
    "SET row_security = off",
    "SET app.label = 'no'",
    "SET search_path = s",
    "SET search_path = other, s",
    "SET client_min_messages = warning",
    "SET client_min_messages = notice",
];
pub const FIRST_SETTINGS: &str = "RESET ROLE; SET search_path = s; SET app.label = 'yes';
    SET timezone = 'UTC'; SET client_min_messages = notice";

const VARIABLES: &str =
    "v_amount bigint := 1; v_code int := 2; v_note text; v_price numeric(9, 3) := 0.5;
  v_moment timestamptz; v_drawn bigint; v_count int; v_turn int; v_row record; v_path text := '';";
const SUMMARY: &str =
    "ARRAY[v_path, FOUND::text, v_amount::text, v_code::text, md5(v_note), v_price::text,
    v_moment::text, v_drawn::text, v_count::text]::text";

/// What a client prepares: a call of a routine, or a lone statement.
#[derive(Clone)]
pub struct Prepared {
    pub sql: String,
    pub parameters: Vec<Kind>,
    /// PostgreSQL computes the literals of a lone statement even if no row needs them.
    is_lone: bool,
    /// Whether a null argument keeps the routine from running.
    pub is_strict: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Text,
    Number,
    Void,
    Outputs,
    Procedure,
}

pub struct Routine {
    pub name: String,
    pub prepared: Prepared,
    pub definition: String,
    shape: Shape,
}

impl Prepared {
    pub fn lone_read(schema: &Schema, dice: &mut Dice) -> Prepared {
        Prepared::lone(schema, dice, |writer| {
            if writer.dice.chance(0.7) { writer.select() } else { writer.several_reads() }
        })
    }

    pub fn lone_write(schema: &Schema, dice: &mut Dice) -> Prepared {
        Prepared::lone(schema, dice, |writer| writer.write())
    }

    fn lone(schema: &Schema, dice: &mut Dice, write: impl Fn(&mut Writer) -> String) -> Prepared {
        let mut writer = Writer { schema, dice, parameters: Vec::new(), is_routine: false };
        Prepared {
            sql: write(&mut writer),
            parameters: writer.parameters,
            is_lone: true,
            is_strict: false,
        }
    }

    pub fn call(&self, tag: usize, style: Style, dice: &mut Dice) -> Call {
        let argument = |&kind: &Kind| match kind {
            Kind::Tag => Value { kind, text: Some(tag.to_string()) },
            // PostgreSQL also drops a strict routine's call with a literal null, before it checks the right to it.
            _ if (self.is_lone || self.is_strict) && style == Style::Simple => kind.tame(dice),
            _ => kind.any(dice),
        };
        let arguments = self.parameters.iter().map(argument).collect();
        Call { sql: self.sql.clone(), arguments, style, is_binary: dice.chance(0.4) }
    }

    /// A call that shares its transaction. PostgreSQL takes the statement after a suspended portal for a part of the same command.
    pub fn call_among_others(&self, tag: usize, style: Style, dice: &mut Dice) -> Call {
        self.call(tag, if style == Style::OneRow { Style::Named } else { style }, dice)
    }
}

impl Routine {
    /// Its body begins with `prologue`, which may use the call's tag as `$1`.
    pub fn new(name: String, prologue: &str, schema: &Schema, dice: &mut Dice) -> Routine {
        use Shape::{Number, Outputs, Procedure, Text, Void};
        let shape = dice.pick(&[Text, Text, Text, Text, Number, Void, Outputs, Procedure]);
        let (parameters, body) = body(vec![Kind::Tag], shape, schema, dice);
        let definition = define(&name, &parameters, shape, &format!("{prologue}{body}"), dice);
        let list: Vec<String> = (1..=parameters.len()).map(|number| format!("${number}")).collect();
        let list = list.join(", ");
        let sql = match shape {
            Procedure => format!("CALL {name}({list}, NULL)"),
            _ if dice.chance(0.3) || (shape == Outputs && dice.chance(0.7)) => {
                format!("SELECT * FROM {name}({list})")
            }
            _ => format!("SELECT {name}({list})"),
        };
        let prepared = Prepared {
            sql,
            parameters,
            is_lone: false,
            is_strict: definition.contains(" STRICT LANGUAGE"),
        };
        Routine { name, prepared, definition, shape }
    }

    /// Gives it another body, which takes the same arguments.
    pub fn replacement(&self, schema: &Schema, dice: &mut Dice) -> String {
        loop {
            let (parameters, body) =
                body(self.prepared.parameters.clone(), self.shape, schema, dice);
            if parameters == self.prepared.parameters {
                return define(&self.name, &parameters, self.shape, &body, dice);
            }
        }
    }
}

fn define(name: &str, parameters: &[Kind], shape: Shape, body: &str, dice: &mut Dice) -> String {
    let list = parameters.iter().map(|kind| kind.sql_type()).collect::<Vec<_>>().join(", ");
    let mut head = match shape {
        Shape::Text => format!("FUNCTION s.{name}({list}) RETURNS text"),
        Shape::Number => format!("FUNCTION s.{name}({list}) RETURNS int"),
        Shape::Void => format!("FUNCTION s.{name}({list}) RETURNS void"),
        Shape::Outputs => {
            format!("FUNCTION s.{name}({list}, OUT summary text, OUT balance bigint)")
        }
        Shape::Procedure => format!("PROCEDURE s.{name}({list}, INOUT summary text)"),
    };
    if dice.is_odd() {
        head += " SET timezone = 'America/Lima'";
    } else if dice.chance(0.1) {
        head += dice.pick(&[" SECURITY DEFINER", " SECURITY DEFINER SET search_path = s"]);
    }
    if shape != Shape::Procedure && dice.chance(0.1) {
        head += " STRICT";
    }
    format!(
        "CREATE OR REPLACE {head} LANGUAGE plpgsql AS $body$\nDECLARE {VARIABLES}\nBEGIN\n{body}END $body$"
    )
}

fn body(
    parameters: Vec<Kind>,
    shape: Shape,
    schema: &Schema,
    dice: &mut Dice,
) -> (Vec<Kind>, String) {
    let count = 1 + dice.below(5);
    let mut body = Body { writer: Writer { schema, dice, parameters, is_routine: true }, shape };
    let text = (0..count).map(|_| format!("  {};\n", body.step(0))).collect::<String>();
    let text = format!("{text}  {};\n", body.end());
    (body.writer.parameters, text)
}

struct Body<'a> {
    writer: Writer<'a>,
    shape: Shape,
}

impl Body<'_> {
    fn end(&self) -> String {
        match self.shape {
            Shape::Text => format!("RETURN {SUMMARY}"),
            Shape::Number => "RETURN v_amount".into(),
            Shape::Void => "RETURN".into(),
            Shape::Outputs => format!("summary := {SUMMARY}; balance := v_amount; RETURN"),
            Shape::Procedure => format!("summary := {SUMMARY}; RETURN"),
        }
    }

    fn step(&mut self, depth: usize) -> String {
        if self.writer.dice.chance(self.writer.dice.oddness / 2.0) {
            return self.odd_step();
        }
        match self.writer.dice.below(23) {
            20..=22 => self.writer.compound_step(),
            0..=2 => self.writer.select(),
            3 => self.assignment(),
            4 => self.look_and_decide(depth),
            5 => self.follow_reference(),
            6 => format!("{}; GET DIAGNOSTICS v_count = ROW_COUNT", self.writer.write()),
            7..=9 if depth < 2 => {
                let (test, then) = (self.test(), self.branch(depth));
                match self.writer.dice.below(4) {
                    0 => format!("IF {test} THEN {then}; ELSE {}; END IF", self.branch(depth)),
                    1 => format!(
                        "IF {test} THEN {then}; ELSIF {} THEN {}; END IF",
                        self.test(),
                        self.branch(depth)
                    ),
                    _ => format!("IF {test} THEN {then}; END IF"),
                }
            }
            _ => self.writer.write(),
        }
    }

    fn branch(&mut self, depth: usize) -> String {
        let mark = format!("v_path := v_path || '{}'", self.writer.dice.below(10));
        match self.writer.dice.below(16) {
            0 => {
                "RAISE EXCEPTION 'refused at %', v_amount USING ERRCODE = 'LL001', DETAIL = v_path"
                    .into()
            }
            1 => "RAISE EXCEPTION 'no'".into(),
            2 => format!("{mark}; {}", self.end()),
            3 if !self.writer.dice.is_plain() => {
                "RAISE NOTICE 'at % as %', v_amount, current_user".into()
            }
            _ => format!("{mark}; {}", self.step(depth + 1)),
        }
    }

    fn test(&mut self) -> String {
        match self.writer.dice.below(7) {
            0 => "FOUND".into(),
            1 => "NOT FOUND".into(),
            2 => format!("v_amount < {}", self.writer.parameter(Kind::Amount)),
            3 => format!("{} % 3 = 0", self.writer.parameter(Kind::Code)),
            4 => "v_note IS NULL OR v_amount % 2 = 0".into(),
            5 => format!("{} > 15", self.writer.parameter(Kind::Amount)),
            _ => {
                let table = self.writer.keyed_table();
                format!(
                    "EXISTS (SELECT 1 FROM {} WHERE {})",
                    table.name,
                    self.writer.one_row(table)
                )
            }
        }
    }

    fn assignment(&mut self) -> String {
        match self.writer.dice.below(4) {
            0 => format!("v_amount := 100 / ({} % 7)", self.writer.parameter(Kind::Amount)),
            1 => format!("v_amount := coalesce(v_amount, 0) + {}", self.writer.value(Kind::Amount)),
            _ => {
                let (name, kind) = self.writer.dice.pick(&PAYLOAD);
                format!("v_{name} := {}", self.writer.value(kind))
            }
        }
    }

    fn look_and_decide(&mut self, depth: usize) -> String {
        let table = self.writer.keyed_table();
        let (name, row) = (&table.name, self.writer.one_row(table));
        let look = if self.writer.dice.chance(0.5) {
            format!("PERFORM 1 FROM {name} WHERE {row}")
        } else {
            format!("SELECT * INTO v_row FROM {name} WHERE {row}; v_amount := v_row.amount")
        };
        format!("{look}; IF NOT FOUND THEN {}; END IF", self.branch(depth + 1))
    }

    /// Finds its second row's key in its first row.
    fn follow_reference(&mut self) -> String {
        let table = self.writer.keyed_table();
        let Some((parent, references)) = table.parent.as_ref().filter(|_| table.refers_to_key())
        else {
            return self.writer.write();
        };
        let matches: Vec<String> =
            (0..references.len()).map(|at| format!("k{at} = v_row.p{at}")).collect();
        format!(
            "SELECT {} INTO v_row FROM {} WHERE {}; UPDATE t{parent} SET amount = amount + {} WHERE {}",
            names(references),
            table.name,
            self.writer.one_row(table),
            self.writer.value(Kind::Amount),
            matches.join(" AND ")
        )
    }

    fn odd_step(&mut self) -> String {
        let name = &self.writer.table().name;
        match self.writer.dice.below(6) {
            0 => format!(
                "BEGIN {}; EXCEPTION WHEN OTHERS THEN v_path := v_path || 'E'; END",
                self.writer.write()
            ),
            1 => format!("SELECT count(*) INTO v_count FROM {name} WHERE amount > 5"),
            2 => format!(
                "WHILE v_count IS NULL LOOP {}; v_count := 0; END LOOP",
                self.writer.write()
            ),
            3 => "ASSERT v_amount IS DISTINCT FROM 4, 'four'".into(),
            4 => format!(
                "UPDATE {name} SET moment = NULL WHERE amount % 5 = 0 AND false = (code IS NULL) AND moment IS NULL"
            ),
            _ => format!(
                "CASE WHEN {} THEN v_path := 'C'; ELSE {}; END CASE",
                self.test(),
                self.writer.write()
            ),
        }
    }
}
