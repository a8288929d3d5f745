//! Turns all the ways in which etcd can be configured into one command line for `caulk serve`.
//!
//! The first of these that has a setting decides it: the command line, `CAULK_*`, the `--config-file`, `ETCD_*`.
//! But etcd ignores its flags and variables when it is given a file. An existing configuration must keep its
//! meaning, so we ignore them too, and warn. `CAULK_*` and the flags that only caulk has always count.

use super::args::ServeArgs;
use super::config_file;
use super::etcd_flags::{self, Treatment};
use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, Args, Command};
use std::collections::{BTreeMap, BTreeSet};

/// Variables and their values.
pub type Environment = BTreeMap<String, String>;

#[derive(Debug, Default)]
pub struct CommandLine {
    /// For clap, which also reads `CAULK_*` for the flags that are not here.
    pub words: Vec<String>,
    /// One for each setting that has no effect.
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    CommandLine,
    CaulkVariable,
    File,
    EtcdVariable,
}

struct Setting {
    flag: String,
    value: String,
    source: Source,
    /// As the operator wrote it, for messages. These never hold the value, which may be a password.
    spelling: String,
}

impl CommandLine {
    /// `words` are those after `serve`. What is not a setting is passed on, for clap to explain.
    pub fn gather(words: Vec<String>, environment: &Environment) -> Result<CommandLine> {
        let flags = Flags(ServeArgs::augment_args(Command::new("serve")));
        let mut line = CommandLine::default();
        let mut settings = flags.split(words, &mut line.words);
        settings.extend(flags.in_environment(environment, "CAULK_", Source::CaulkVariable));
        settings.extend(flags.in_environment(environment, "ETCD_", Source::EtcdVariable));
        let etcd_variables = flags.names().map(|flag| variable("ETCD_", flag));
        let is_known =
            |name: &str| name.strip_prefix("ETCD_").and_then(|name| flags.of_variable(name)).is_some();
        line.warnings = misspelt(environment, "ETCD_", is_known, etcd_variables);

        let file = settings.iter().find(|setting| setting.flag == "config-file" && !setting.value.is_empty());
        if let Some(path) = file.map(|setting| setting.value.clone()) {
            settings.retain(|setting| !line.yields_to_file(setting));
            let read = line.read_file(&path, &flags, &mut settings);
            read.with_context(|| format!("cannot use --config-file {path}"))?;
        }

        let mut decided = BTreeMap::new();
        let mut warned = BTreeSet::new();
        // As in etcd, an empty value leaves the default.
        for setting in settings.into_iter().filter(|setting| !setting.value.is_empty()) {
            if *decided.entry(setting.flag.clone()).or_insert(setting.source) != setting.source {
                continue;
            }
            let Setting { flag, value, spelling, .. } = setting;
            match etcd_flags::find(&flag).map_or(Treatment::Honoured, |flag| flag.treatment) {
                Treatment::Honoured => {
                    let value = flags.tidy(&flag, value);
                    check_for_stray_characters(&spelling, &value)?;
                    line.words.push(format!("--{flag}={value}"));
                }
                Treatment::Ignored(reason) if warned.insert(flag) => {
                    line.warnings.push(format!("{spelling} is ignored: {reason}"));
                }
                Treatment::Ignored(_) => {}
                Treatment::Refused { unless: Some(off), .. } if means(&value, off) => {}
                Treatment::Refused { advice, .. } => bail!("{spelling} is not supported: {advice}"),
            }
        }
        Ok(line)
    }

    fn yields_to_file(&mut self, Setting { flag, source, spelling, .. }: &Setting) -> bool {
        let yields =
            *source != Source::CaulkVariable && flag != "config-file" && etcd_flags::find(flag).is_some();
        if yields {
            let instead = variable("CAULK_", flag);
            self.warnings.push(format!(
                "{spelling} is ignored, as in etcd, because there is a --config-file; {instead} overrides the file"
            ));
        }
        yields
    }

    fn read_file(&mut self, path: &str, flags: &Flags, settings: &mut Vec<Setting>) -> Result<()> {
        let config_file::Contents { entries, overridden } = config_file::parse(std::fs::File::open(path)?)?;
        let repeated =
            |key| format!("an earlier {key} in {path} is ignored: as in etcd, the last one counts");
        self.warnings.extend(overridden.into_iter().map(repeated));
        let mut stray_directory = None;
        for config_file::Entry { key, flag, value } in entries {
            let spelling = format!("{key} in {path}");
            match flags.resolve(&flag) {
                Some((flag, _)) => settings.push(Setting { flag, value, source: Source::File, spelling }),
                None if value.is_empty() => {}
                None => {
                    self.warnings.push(unknown(&spelling, &flag, flags.names().map(String::from)));
                    stray_directory = stray_directory.or(resembles_data_dir(&flag).then_some(key));
                }
            }
        }
        let has_directory = settings.iter().any(|it| it.flag == "data-dir" && !it.value.is_empty());
        match stray_directory {
            Some(key) if !has_directory => bail!(
                "{key:?} is no setting, so this member would run on another directory than it says. \
                 Write `data-dir`, with no indent, and give it the directory that has the data"
            ),
            _ => Ok(()),
        }
    }
}

/// Such as `data_dir`, `dat-dir`, `data-directory` or `etcd.data-dir`.
fn resembles_data_dir(key: &str) -> bool {
    let letters = key.replace(|c: char| !c.is_ascii_alphabetic(), "");
    letters.contains("datadir") || strsim::damerau_levenshtein(&letters, "datadir") <= 2
}

/// Those of `caulk serve`, and with them etcd's.
struct Flags(Command);

impl Flags {
    fn names(&self) -> impl Iterator<Item = &str> {
        self.0
            .get_arguments()
            .filter_map(Arg::get_long)
            .chain(etcd_flags::all().map(|flag| -> &str { flag.name }))
    }

    /// The flag's usual name, and whether it is a switch.
    fn resolve(&self, name: &str) -> Option<(String, bool)> {
        let etcds = etcd_flags::find(name);
        let name = etcds.map_or(name, |flag| flag.name);
        let is_switch =
            self.ours(name).map(Arg::is_require_equals_set).or(etcds.map(|flag| flag.is_switch))?;
        Some((name.into(), is_switch))
    }

    fn ours(&self, name: &str) -> Option<&Arg> {
        self.0.get_arguments().find(|arg| arg.get_long() == Some(name))
    }

    /// A list may have spaces and a comma too many, and a choice any capitals.
    fn tidy(&self, flag: &str, value: String) -> String {
        let Some(arg) = self.ours(flag) else { return value };
        if arg.get_value_delimiter().is_some() {
            return Vec::from_iter(value.split(',').map(str::trim).filter(|item| !item.is_empty())).join(",");
        }
        let choice = arg.get_possible_values().into_iter().find(|choice| choice.matches(&value, true));
        choice.map_or(value, |choice| choice.get_name().into())
    }

    /// For a variable's name without its prefix.
    fn of_variable(&self, name: &str) -> Option<String> {
        let flag = name.to_lowercase().replace('_', "-");
        self.resolve(&flag).filter(|_| variable("", &flag) == name).map(|(flag, _)| flag)
    }

    /// Reads flags as Go does, with one dash or two. Other words go to `rest`.
    fn split(&self, words: Vec<String>, rest: &mut Vec<String>) -> Vec<Setting> {
        let (mut words, mut settings) = (words.into_iter(), Vec::new());
        while let Some(word) = words.next() {
            let bare = word.strip_prefix("--").or(word.strip_prefix('-')).unwrap_or_default();
            let (name, value) =
                bare.split_once('=').map_or((bare, None), |(name, value)| (name, Some(value)));
            let setting = self.resolve(name).and_then(|(flag, is_switch)| {
                let value =
                    value.or(is_switch.then_some("true")).map(String::from).or_else(|| words.next())?;
                Some(Setting { flag, value, source: Source::CommandLine, spelling: format!("--{name}") })
            });
            match setting {
                Some(setting) => settings.push(setting),
                None => rest.push(word),
            }
        }
        settings
    }

    fn in_environment(&self, environment: &Environment, prefix: &str, source: Source) -> Vec<Setting> {
        let setting = |(name, value): (&String, &String)| {
            let flag = self.of_variable(name.strip_prefix(prefix)?)?;
            Some(Setting { flag, value: value.clone(), source, spelling: name.clone() })
        };
        environment.iter().filter_map(setting).collect()
    }
}

/// An editor adds these unseen, and they would pass for a part of a path or a password. The error never quotes the value.
pub fn check_for_stray_characters(name: &str, value: &str) -> Result<()> {
    for (stray, what) in [(&['\r', '\n'][..], "a line break"), (&['\u{feff}'], "a byte-order mark")] {
        ensure!(!value.contains(stray), "{name} has {what} in it, as from a file that was saved on Windows");
    }
    Ok(())
}

/// A warning for each `CAULK_*` variable that no command of `program` reads.
pub fn misspelt_variables(program: &Command, environment: &Environment) -> Vec<String> {
    let (mut commands, mut known) = (vec![program], BTreeSet::new());
    while let Some(command) = commands.pop() {
        known.extend(command.get_arguments().filter_map(|arg| Some(arg.get_env()?.to_str()?.to_owned())));
        commands.extend(command.get_subcommands());
    }
    for flag in etcd_flags::all() {
        known.extend(["CAULK_", "CAULK_EXPERIMENTAL_"].map(|prefix| variable(prefix, flag.name)));
    }
    let is_known = |name: &str| known.contains(name) || name.starts_with("CAULK_TEST_");
    misspelt(environment, "CAULK_", is_known, known.iter().cloned())
}

fn misspelt(
    environment: &Environment,
    prefix: &str,
    is_known: impl Fn(&str) -> bool,
    suggestions: impl Iterator<Item = String>,
) -> Vec<String> {
    let suggestions: Vec<String> = suggestions.collect();
    // Kubernetes sets such variables in every pod, for a service that is named `caulk` or `etcd`.
    let is_service_link =
        |name: &str| name.contains("_SERVICE_") || name.split('_').any(|word| word == "PORT");
    let names = environment.keys().filter(|name| name.starts_with(prefix));
    let strangers = names.filter(|name| !is_known(name) && !is_service_link(name));
    strangers.map(|name| unknown(name, name, suggestions.iter().cloned())).collect()
}

fn unknown(spelling: &str, name: &str, known: impl Iterator<Item = String>) -> String {
    const MOST_SLIPS: usize = 3;
    let nearest = known.map(|known| (strsim::damerau_levenshtein(name, &known), known)).min();
    let hint = nearest
        .filter(|&(slips, _)| slips <= MOST_SLIPS)
        .map(|(_, known)| format!("; did you mean {known}?"));
    format!("{spelling} is ignored: there is no such setting{}", hint.unwrap_or_default())
}

fn variable(prefix: &str, flag: &str) -> String {
    format!("{prefix}{}", flag.to_uppercase().replace('-', "_"))
}

/// Go has several spellings of `false`, and so has YAML.
fn means(value: &str, off: &str) -> bool {
    value == off || off == "false" && ["false", "f", "0", "no", "off"].contains(&&*value.to_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn environment(variables: &str) -> Environment {
        let pairs = variables.split_whitespace().map(|pair| pair.split_once('=').unwrap());
        pairs.map(|(name, value)| (name.into(), value.into())).collect()
    }

    fn gather(line: &str, variables: &str) -> Result<CommandLine> {
        CommandLine::gather(line.split_whitespace().map(String::from).collect(), &environment(variables))
    }

    #[test]
    fn flags_are_read_as_go_reads_them() {
        let line = "-name a --pre-vote --client-cert-auth -snapshot-count 5 --snapshot-count=6 --cert-file= \
                    --experimental-watch-progress-notify-interval 5s --bogus";
        let CommandLine { words, warnings } = gather(line, "").unwrap();
        let expected = "--bogus --name=a --client-cert-auth=true --watch-progress-notify-interval=5s";
        assert_eq!(words.join(" "), expected);
        let ignored: Vec<_> =
            warnings.iter().map(|line| line.split_once(" is ignored: ").unwrap().0).collect();
        assert_eq!(ignored, ["--pre-vote", "--snapshot-count"]);
    }

    #[test]
    fn the_command_line_comes_before_caulks_variables_and_those_before_etcds() {
        let variables =
            "ETCD_NAME=c CAULK_NAME=b ETCD_DATA_DIR=c CAULK_DATA_DIR=b ETCD_CERT_FILE=c ETCD_KEY_FILE=";
        let CommandLine { words, warnings } = gather("--name a", variables).unwrap();
        assert_eq!(words, ["--name=a", "--data-dir=b", "--cert-file=c"]);
        assert_eq!(warnings, [""; 0]);
    }

    #[test]
    fn what_is_unsafe_to_ignore_is_refused_from_any_source_unless_it_is_off() {
        for (line, variables, refused) in [
            ("--force-new-cluster", "", "--force-new-cluster"),
            ("--discovery-srv example.com", "", "--discovery-srv"),
            ("", "ETCD_PEER_AUTO_TLS=1", "ETCD_PEER_AUTO_TLS"),
            ("", "CAULK_PROXY=on", "CAULK_PROXY"),
        ] {
            let error = gather(line, variables).unwrap_err().to_string();
            assert!(error.starts_with(&format!("{refused} is not supported: ")), "{error}");
        }
        let off = gather("--force-new-cluster=F --proxy off --discovery=", "ETCD_AUTO_TLS=false").unwrap();
        assert!(off.words.is_empty() && off.warnings.is_empty(), "{off:?}");
    }

    #[test]
    fn a_file_replaces_etcds_flags_and_variables_but_not_caulks() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "name: file\ndata-dir: file\nwal-dir:\nlog-levle: warn\ncipher-suites: [A, B]\n\
                    watch-progress-notify-interval: 5000000000\n\
                    client-transport-security: {cert-file: c, auto-tls: false}\n\
                    peer-transport-security:\n  client-cert-auth: true\n  allowed-cn:\n  - n1\n";
        std::fs::write(&file, text).unwrap();
        let path = file.path().display();
        let variables = format!("ETCD_CONFIG_FILE={path} ETCD_MAX_TXN_OPS=1 CAULK_DATA_DIR=variable");
        let CommandLine { words, warnings } = gather("--name flag --run-dir flag", &variables).unwrap();
        let expected = format!(
            "--run-dir=flag --data-dir=variable --config-file={path} --name=file --cipher-suites=A,B \
             --watch-progress-notify-interval=5000000000ns --cert-file=c --peer-client-cert-auth=true \
             --peer-cert-allowed-cn=n1"
        );
        assert_eq!(words.join(" "), expected);
        let [name, operations, level] = &warnings[..] else { panic!("{warnings:?}") };
        assert!(
            name.starts_with("--name is ignored") && operations.starts_with("ETCD_MAX_TXN_OPS is ignored")
        );
        assert!(level.ends_with("did you mean log-level?"), "{level}");
    }

    #[test]
    fn lists_and_choices_are_read_as_people_write_them() {
        let line = gather("--log-level Warning --initial-cluster a=http://a,b=http://b,", "").unwrap();
        assert_eq!(line.words, ["--log-level=warn", "--initial-cluster=a=http://a,b=http://b"]);
        let from_windows = Environment::from([("ETCD_DATA_DIR".into(), "/data\r".into())]);
        let error = CommandLine::gather(Vec::new(), &from_windows).unwrap_err();
        assert!(error.to_string().starts_with("ETCD_DATA_DIR has a line break"), "{error}");
    }

    #[test]
    fn a_directory_that_would_be_ignored_stops_the_start() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let flag = format!("--config-file={}", file.path().display());
        for text in ["data_dir: a", "dat-dir: a", "dataDir: a", "data\u{2013}dir: a", "etcd:\n  data-dir: a"]
        {
            std::fs::write(&file, text).unwrap();
            let error = format!("{:#}", gather(&flag, "").unwrap_err());
            assert!(error.contains("would run on another directory"), "{error}");
            assert_eq!(gather(&flag, "CAULK_DATA_DIR=b").unwrap().warnings.len(), 1);
        }
    }

    #[test]
    fn a_misspelt_variable_gets_a_warning_with_the_nearest_name() {
        let variables = "CAULK_DATADIR=a CAULK_NAME=a CAULK_MAX_WALS=5 CAULK_PORT_2379_TCP=a ETCD_CERTFILE=a";
        let program = Command::new("caulk").subcommand(ServeArgs::augment_args(Command::new("serve")));
        assert_eq!(
            misspelt_variables(&program, &environment(variables)),
            ["CAULK_DATADIR is ignored: there is no such setting; did you mean CAULK_DATA_DIR?"]
        );
        assert!(gather("", variables).unwrap().warnings[0].ends_with("did you mean ETCD_CERT_FILE?"));
    }
}
