//! etcd's `--config-file`: YAML or JSON whose keys are, with a few exceptions, the names of its flags.

use anyhow::{Context, Result, bail};
use yaml_rust2::{Yaml, YamlLoader};

/// A key that has a value.
pub(super) struct Entry {
    /// As the file has it, such as `peer-transport-security.cert-file`.
    pub key: String,
    pub flag: String,
    /// As it would be written on a command line.
    pub value: String,
}

pub(super) fn parse(text: &str) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    match YamlLoader::load_from_str(text)?.first() {
        None | Some(Yaml::Null) => {}
        Some(Yaml::Hash(settings)) => collect("", settings, &mut entries)?,
        Some(_) => bail!("expected lines such as `name: n1`"),
    }
    Ok(entries)
}

fn collect(section: &str, settings: &yaml_rust2::yaml::Hash, entries: &mut Vec<Entry>) -> Result<()> {
    for (name, value) in settings {
        let name = name.as_str().context("a key is not a name")?;
        let key = if section.is_empty() { name.to_owned() } else { format!("{section}.{name}") };
        let flag = flag_of(section, name).unwrap_or_else(|| key.clone());
        let value = match value {
            Yaml::Hash(inner) => {
                collect(&key, inner, entries)?;
                continue;
            }
            // etcd reads a duration in the file as a number of nanoseconds, and zero as its default.
            Yaml::Integer(nanos) if flag.ends_with("watch-progress-notify-interval") => {
                Some(if *nanos == 0 { String::new() } else { format!("{nanos}ns") })
            }
            Yaml::Array(items) => {
                items.iter().map(scalar).collect::<Option<Vec<_>>>().map(|all| all.join(","))
            }
            single => scalar(single),
        };
        let value = value.with_context(|| format!("{key} needs a value, or a list of values"))?;
        entries.push(Entry { key, flag, value });
    }
    Ok(())
}

fn flag_of(section: &str, name: &str) -> Option<String> {
    Some(match (section, name) {
        ("", "experimental-snapshot-catch-up-entries") => "snapshot-catchup-entries".into(),
        ("" | "discovery-config", _) => name.into(),
        ("socket-options", _) => format!("socket-{name}"),
        ("client-transport-security", "allowed-hostname") => "client-cert-allowed-hostname".into(),
        ("client-transport-security", _) => name.into(),
        ("peer-transport-security", "allowed-cn" | "allowed-hostname") => format!("peer-cert-{name}"),
        ("peer-transport-security", _) => format!("peer-{name}"),
        _ => return None,
    })
}

fn scalar(value: &Yaml) -> Option<String> {
    match value {
        Yaml::Null => Some(String::new()),
        Yaml::String(text) | Yaml::Real(text) => Some(text.clone()),
        Yaml::Integer(number) => Some(number.to_string()),
        Yaml::Boolean(on) => Some(on.to_string()),
        _ => None,
    }
}
