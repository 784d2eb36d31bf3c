//! Writing a plan as JSON, XML or YAML, in PostgreSQL's layouts.
//!
//! It is written as it comes, since a plan may be deeper than a library's recursive writer could go.

use ledgerline_value::interrupt::checkpoint;
use serde_json::Value;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    Json,
    Xml,
    Yaml,
}

pub(super) struct Document {
    format: Format,
    text: String,
    open: Vec<Group>,
}

struct Group {
    name: String,
    is_list: bool,
    is_empty: bool,
}

impl Document {
    /// Starts with the object of its one query open.
    pub fn new(format: Format) -> Document {
        let text = match format {
            Format::Json => "[",
            Format::Xml => "<explain xmlns=\"http://www.postgresql.org/2009/explain\">",
            Format::Yaml => "",
        };
        let root = Group { name: "explain".into(), is_list: true, is_empty: true };
        let mut document = Document { format, text: text.into(), open: vec![root] };
        document.open_object("Query");
        document
    }

    /// Inside a list, only XML shows a name.
    pub fn open_object(&mut self, name: &str) {
        self.open_group(name, false);
    }

    pub fn open_list(&mut self, name: &str) {
        self.open_group(name, true);
    }

    pub fn member(&mut self, name: &str, value: impl Into<Value>) {
        let value = value.into();
        if let Value::Array(items) = value {
            self.open_list(name);
            for item in items {
                self.member("Item", item);
            }
            return self.close();
        }
        self.begin_entry(name);
        self.text += &match (self.format, value) {
            (Format::Xml, Value::String(text)) => escape_xml(&text),
            (_, value) => value.to_string(),
        };
        if self.format == Format::Xml {
            self.text += &format!("</{}>", tag(name));
        }
    }

    pub fn close(&mut self) {
        let Group { name, is_list, is_empty } = self.open.pop().expect("a group is open");
        match self.format {
            Format::Json => self.line(if is_list { "]" } else { "}" }),
            Format::Xml => self.line(&format!("</{}>", tag(&name))),
            Format::Yaml if is_empty => self.text += if is_list { "[]" } else { "{}" },
            Format::Yaml => {}
        }
    }

    pub fn finish(mut self) -> String {
        while !self.open.is_empty() {
            self.close();
        }
        self.text.trim_start().to_owned()
    }

    fn open_group(&mut self, name: &str, is_list: bool) {
        self.begin_entry(name);
        if self.format == Format::Json {
            self.text.push(if is_list { '[' } else { '{' });
        }
        self.open.push(Group { name: name.into(), is_list, is_empty: true });
    }

    /// Writes all that comes before a value in the innermost group.
    fn begin_entry(&mut self, name: &str) {
        let is_in_item = matches!(&self.open[..], [.., Group { is_list: true, .. }, _]);
        let group = self.open.last_mut().expect("a group is open");
        let (is_in_list, is_first) = (group.is_list, std::mem::take(&mut group.is_empty));
        if self.format == Format::Json && !is_first {
            self.text.push(',');
        }
        match self.format {
            Format::Json if is_in_list => self.line(""),
            Format::Json => self.line(&format!("\"{name}\": ")),
            Format::Xml => self.line(&format!("<{}>", tag(name))),
            Format::Yaml if is_in_list => self.line("- "),
            Format::Yaml if is_in_item && is_first => self.text += &format!("{name}: "),
            Format::Yaml => self.line(&format!("{name}: ")),
        }
    }

    fn line(&mut self, start: &str) {
        checkpoint();
        let depth = self.open.len() - usize::from(self.format == Format::Yaml);
        self.text += &format!("\n{}{start}", "  ".repeat(depth));
    }
}

fn tag(name: &str) -> String {
    name.replace(' ', "-")
}

fn escape_xml(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('\r', "&#x0d;")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(format: Format) -> String {
        let mut document = Document::new(format);
        document.open_list("Plans");
        document.open_object("Plan");
        document.member("Join Filter", "a < \"b\"");
        document.member("Output", vec![1]);
        document.close();
        document.close();
        document.open_object("Settings");
        document.finish()
    }

    #[test]
    fn each_format_nests_and_escapes() {
        let json = serde_json::json!([{"Plans": [{"Join Filter": "a < \"b\"", "Output": [1]}], "Settings": {}}]);
        assert_eq!(serde_json::from_str::<Value>(&sample(Format::Json)).unwrap(), json);
        assert_eq!(
            sample(Format::Yaml),
            "- Plans: \n    - Join Filter: \"a < \\\"b\\\"\"\n      Output: \n        - 1\n  Settings: {}"
        );
        assert_eq!(
            String::from_iter(sample(Format::Xml).lines().skip(1).map(str::trim)),
            "<Query><Plans><Plan><Join-Filter>a &lt; \"b\"</Join-Filter><Output><Item>1</Item>\
             </Output></Plan></Plans><Settings></Settings></Query></explain>"
        );
    }
}
