//! `fleet.yaml`: what a person asks for. Everything keeps its line, so that a refusal can point at it.

use crate::lock::{Backups, Retirement, Shipping, Tls};
use crate::names::{MAX_NAMES, expand};
use crate::{Heal, Profile, Refusal, Server, Settings, flags, is_quick};
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, SeqAccess, Visitor};
use serde_saphyr::{Spanned, UserMessageFormatter};
use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;
use std::ops::RangeInclusive;

const DEFAULT_PORTS: RangeInclusive<u16> = 20000..=20999;
pub(crate) const MAX_KEEPERS: usize = 2;
const HOUR: u64 = 3600;
/// In seconds. Every leader must have noticed that a rack is dark before any of its machines counts as dead.
const LEAST_SILENCE: u64 = 5;
/// It is part of the name of a directory and of a unit.
const MAX_NAME_BYTES: usize = 100;

#[derive(Debug)]
pub struct FleetFile {
    /// By host name.
    pub(crate) hosts: BTreeMap<String, Host>,
    pub(crate) capacity: Capacity,
    pub tls: Option<Tls>,
    pub backups: Option<Backups>,
    pub(crate) heal: Option<Heal>,
    pub(crate) clusters: BTreeMap<String, Wanted>,
}

#[derive(Debug)]
pub(crate) struct Host {
    pub line: u64,
    pub rack: String,
    pub retired: Option<Retirement>,
    pub is_power_safe: bool,
}

/// What each machine has for its members. What the file does not say is not checked.
#[derive(Debug)]
pub(crate) struct Capacity {
    pub line: Option<u64>,
    pub disk: u64,
    pub memory: u64,
    pub ports: RangeInclusive<u16>,
}

#[derive(Clone, Debug)]
pub(crate) struct Wanted {
    pub line: u64,
    pub voters: usize,
    /// `None` asks for as many as help, and have room.
    pub keepers: Option<usize>,
    pub settings: Settings,
    /// Of each of those.
    pub lines: BTreeMap<String, u64>,
    pub profile: Profile,
}

impl Wanted {
    /// How many it should have, if there is room.
    pub fn keepers(&self) -> usize {
        self.keepers.unwrap_or(if self.profile.gains_by_keepers { MAX_KEEPERS } else { 0 })
    }
}

impl FleetFile {
    pub fn parse(bytes: &[u8], server: &dyn Server) -> Result<FleetFile, Refusal> {
        if bytes.trim_ascii().is_empty() {
            return Err(Refusal::at(None, "it is empty, and needs at least `racks` and `clusters`"));
        }
        let written: Written = serde_saphyr::from_reader(bytes).map_err(|error| {
            let words = error.without_snippet().render_with_formatter(&UserMessageFormatter);
            let cause = words.rsplit_once(" at line ").map_or(&*words, |(cause, _)| cause);
            Refusal::at(error.location().map(|place| place.line()), cause)
        })?;
        let mut file = FleetFile {
            hosts: BTreeMap::new(),
            capacity: capacity(written.machine, server)?,
            tls: written.tls,
            backups: written.backups.map(|it| backups(it, server)).transpose()?,
            heal: written.heal.map(|it| heal(it, server)).transpose()?,
            clusters: BTreeMap::new(),
        };
        written.racks.0.iter().try_for_each(|(rack, hosts)| file.add_rack(rack, hosts))?;
        written.retire.0.iter().try_for_each(|(machines, how)| file.retire(machines, *how))?;
        written.power_safe.iter().try_for_each(|machines| file.mark_power_safe(machines))?;
        for (names, cluster) in written.clusters.0 {
            file.add_clusters(&names, &cluster.unwrap_or_default(), &written.settings, server)?;
        }
        if file.clusters.is_empty() {
            return Err(Refusal::at(None, "`clusters` lists no cluster"));
        }
        Ok(file)
    }

    pub fn cluster_names(&self) -> impl Iterator<Item = &String> {
        self.clusters.keys()
    }

    /// What `cluster` is to run with, if the file has it.
    pub fn settings_of(&self, cluster: &str) -> Option<Settings> {
        self.clusters.get(cluster).map(|wanted| flags::with_token(cluster, &wanted.settings))
    }

    /// Whether it retires the machine with this host name as dead.
    pub fn has_given_up(&self, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|it| it.retired == Some(Retirement::Dead))
    }

    fn add_rack(&mut self, rack: &Word, hosts: &Value) -> Result<(), Refusal> {
        let line = line(rack);
        if read(rack, expand)? != [&*rack.value] || rack.value.len() > MAX_NAME_BYTES {
            return Err(Refusal::at(line, "give each rack one short name, on a line of its own"));
        }
        let mut racks = self.hosts.values().map(|it| &it.rack);
        if let Some(other) = racks.find(|it| **it != rack.value && it.eq_ignore_ascii_case(&rack.value)) {
            return Err(Refusal::at(
                line,
                format!("{} and {other} would be two racks: spell them alike", rack.value),
            ));
        }
        if !hosts.is_as_written {
            return Err(Refusal::at(
                line,
                format!("YAML reads this machine as {}: put it in quotes", hosts.text),
            ));
        }
        for name in expand(&hosts.text).map_err(|cause| Refusal::at(line, cause))? {
            let host = Host { line, rack: rack.value.clone(), retired: None, is_power_safe: false };
            // Two spellings of one host would pass for two machines.
            if let Some(other) = self.hosts.insert(name.trim_end_matches('.').to_lowercase(), host) {
                return Err(Refusal::at(line, format!("{name} is in rack {} already", other.rack)));
            }
        }
        Ok(())
    }

    fn retire(&mut self, machines: &Word, how: Retirement) -> Result<(), Refusal> {
        for name in read(machines, |text| expand(&text.to_lowercase()))? {
            let hint = ". A machine stays in its rack while it is being retired";
            if self.host(&name, line(machines), hint)?.retired.replace(how).is_some() {
                return Err(Refusal::at(line(machines), format!("{name} is retired twice")));
            }
        }
        Ok(())
    }

    fn mark_power_safe(&mut self, machines: &Spanned<Value>) -> Result<(), Refusal> {
        if !machines.value.is_as_written {
            return Err(Refusal::at(
                line(machines),
                "`power-safe` takes the names of machines, such as m[01-04]",
            ));
        }
        let names =
            Some(&machines.value.text).filter(|it| !it.is_empty()).map(|it| expand(&it.to_lowercase()));
        for name in names.transpose().map_err(|cause| Refusal::at(line(machines), cause))?.unwrap_or_default()
        {
            self.host(&name, line(machines), "")?.is_power_safe = true;
        }
        Ok(())
    }

    /// By its whole or short `name`. The `hint` is for one that is unknown.
    fn host(&mut self, name: &str, line: u64, hint: &str) -> Result<&mut Host, Refusal> {
        let mut named = self.hosts.iter_mut().filter(|(host, _)| *host == name || short_name(host) == name);
        match (named.next(), named.next()) {
            (Some((_, host)), None) => Ok(host),
            (None, _) => Err(Refusal::at(line, format!("{name} is in no rack{hint}"))),
            _ => {
                Err(Refusal::at(line, format!("{name} could be several machines: give its whole host name")))
            }
        }
    }

    fn add_clusters(
        &mut self,
        names: &Word,
        cluster: &WrittenCluster,
        common: &Entries<Value>,
        server: &dyn Server,
    ) -> Result<(), Refusal> {
        let (mut settings, mut lines) = (Settings::new(), BTreeMap::new());
        for (name, value) in common.0.iter().chain(&cluster.settings.0) {
            read(name, flags::check_settable)?;
            if !value.is_as_written && server.takes_text(&name.value) {
                let cause = format!("YAML reads this {} as {}: put it in quotes", name.value, value.text);
                return Err(Refusal::at(line(name), cause));
            }
            settings.insert(name.value.clone(), value.text.clone());
            lines.insert(name.value.clone(), line(name));
        }
        let profile = server.profile(&settings).map_err(|cause| {
            let flags = cause.split(|c: char| !c.is_alphanumeric() && !"-_".contains(c));
            let named = flags.filter_map(|flag| lines.get(flag.strip_prefix("--")?)).next();
            Refusal::at(named.map_or(line(names), |line| *line), &cause)
        })?;
        let voters = match &cluster.voters {
            None => 5,
            Some(word) => read(word, |text| match text.parse() {
                Ok(voters @ (3 | 5)) => Ok(voters),
                _ => Err("a cluster of a fleet has 3 or 5 voters".into()),
            })?,
        };
        let keepers = cluster
            .keepers
            .as_ref()
            .map(|word| read(word, |text| keepers(text, voters, &profile)))
            .transpose()?;
        let wanted = Wanted { line: line(names), voters, keepers, settings, lines, profile };
        for name in read(names, expand)? {
            if name.len() > MAX_NAME_BYTES || self.clusters.len() == MAX_NAMES {
                let cause =
                    format!("there can be {MAX_NAMES} clusters, with names of up to {MAX_NAME_BYTES} bytes");
                return Err(Refusal::at(wanted.line, cause));
            }
            if let Some(other) = self.clusters.insert(name.clone(), wanted.clone()) {
                return Err(Refusal::at(wanted.line, format!("{name} is on line {} already", other.line)));
            }
        }
        Ok(())
    }
}

/// `m017` for `m017.example`. An IP address has no shorter one.
pub(crate) fn short_name(host: &str) -> &str {
    match host.split_once('.') {
        Some((first, _)) if host.parse::<std::net::Ipv4Addr>().is_err() => first,
        _ => host,
    }
}

fn keepers(text: &str, voters: usize, profile: &Profile) -> Result<usize, String> {
    let helps = |&keepers: &usize| keepers <= MAX_KEEPERS && is_quick(voters, voters / 2 + 1, keepers);
    match text.parse().ok().filter(|keepers| *keepers == 0 || helps(keepers)) {
        None => Err("five voters have 0, 1 or 2 keepers, and three have 0 or 2".into()),
        Some(1..) if !profile.gains_by_keepers => {
            Err("keepers gain nothing with this cluster's fsync-window and survive-power-loss-of".into())
        }
        Some(keepers) => Ok(keepers),
    }
}

fn capacity(machine: Option<Spanned<WrittenMachine>>, server: &dyn Server) -> Result<Capacity, Refusal> {
    let line = machine.as_ref().map(line);
    let WrittenMachine { disk, memory, ports } = machine.map(|machine| machine.value).unwrap_or_default();
    let size = |word: Option<Word>| word.map_or(Ok(u64::MAX), |word| read(&word, |text| server.size(text)));
    let range = |text: &str| {
        let ends = text.split_once('-').map(|(first, last)| (first.trim().parse(), last.trim().parse()));
        match ends {
            Some((Ok(first @ 1..), Ok(last))) if first < last => Ok(first..=last),
            _ => Err("expected a range of ports such as 20000-20999".to_owned()),
        }
    };
    let ports = ports.map_or(Ok(DEFAULT_PORTS), |ports| read(&ports, range))?;
    Ok(Capacity { line, disk: size(disk)?, memory: size(memory)?, ports })
}

fn backups(
    WrittenBackups { to, full, changes, keep, ship, ship_every }: WrittenBackups,
    server: &dyn Server,
) -> Result<Backups, Refusal> {
    if !to.value.starts_with('/') {
        return Err(Refusal::at(line(&to), "`to` must be an absolute path"));
    }
    let seconds = |text: &str| {
        Some(server.seconds(text)?).filter(|&it| it > 0).ok_or("expected a second or more".to_owned())
    };
    let keep_s = keep.map_or(Ok(24 * HOUR), |word| read(&word, seconds))?;
    let seconds = |text: &str| seconds(without_months(text)?);
    let time = |word: Option<Word>, default| word.map_or(Ok(default), |word| read(&word, seconds));
    let changes_s = changes.map(|word| read(&word, seconds)).transpose()?;
    let ship = match (ship, ship_every) {
        (None, None) => None,
        (None, Some(every)) => return Err(Refusal::at(line(&every), "`ship-every` needs `ship`")),
        (Some(command), _) if !["$1", "${1", "$@"].iter().any(|it| command.value.contains(it)) => {
            return Err(Refusal::at(line(&command), r#"`ship` must use "$1", which is the file to ship"#));
        }
        (Some(command), every) => Some(Shipping { command: command.value, every_s: time(every, 300)? }),
    };
    Ok(Backups { to: to.value, every_s: time(full, HOUR)?, keep_s, changes_s, ship })
}

fn heal(WrittenHeal { after, machines }: WrittenHeal, server: &dyn Server) -> Result<Heal, Refusal> {
    let seconds = |text: &str| {
        let too_short = || format!("expected {LEAST_SILENCE} seconds or more");
        Some(server.seconds(without_months(text)?)?).filter(|&it| it >= LEAST_SILENCE).ok_or_else(too_short)
    };
    let number = |text: &str| text.parse().ok().filter(|&it| it > 0).ok_or("expected 1 or more".to_owned());
    Ok(Heal {
        after_s: after.map_or(Ok(HOUR / 2), |word| read(&word, seconds))?,
        machines: machines.map_or(Ok(1), |word| read(&word, number))?,
    })
}

fn without_months(time: &str) -> Result<&str, String> {
    if time.contains('M') { Err("M means months. Write m for minutes".into()) } else { Ok(time) }
}

/// A key with nothing after it would otherwise pass for one that is left out, and turn off what it names.
fn given<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    let missing =
        || serde::de::Error::custom("a value is missing. Write {} for the defaults, or leave the key out");
    Option::deserialize(deserializer)?.map(Some).ok_or_else(missing)
}

fn line<T>(spanned: &Spanned<T>) -> u64 {
    spanned.referenced.line()
}

fn read<T>(word: &Word, parse: impl FnOnce(&str) -> Result<T, String>) -> Result<T, Refusal> {
    parse(&word.value).map_err(|cause| Refusal::at(line(word), cause))
}

type Word = Spanned<String>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    racks: Entries<Value>,
    machine: Option<Spanned<WrittenMachine>>,
    #[serde(default)]
    retire: Entries<Retirement>,
    #[serde(rename = "power-safe")]
    power_safe: Option<Spanned<Value>>,
    tls: Option<Tls>,
    #[serde(default, deserialize_with = "given")]
    backups: Option<WrittenBackups>,
    #[serde(default, deserialize_with = "given")]
    heal: Option<WrittenHeal>,
    #[serde(default)]
    settings: Entries<Value>,
    clusters: Entries<Option<WrittenCluster>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenBackups {
    to: Word,
    full: Option<Word>,
    changes: Option<Word>,
    keep: Option<Word>,
    ship: Option<Word>,
    #[serde(rename = "ship-every")]
    ship_every: Option<Word>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenHeal {
    after: Option<Word>,
    machines: Option<Word>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenMachine {
    disk: Option<Word>,
    memory: Option<Word>,
    ports: Option<Word>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenCluster {
    voters: Option<Word>,
    keepers: Option<Word>,
    #[serde(default)]
    settings: Entries<Value>,
}

/// A mapping whose keys know their lines.
struct Entries<T>(Vec<(Word, T)>);

impl<T> Default for Entries<T> {
    fn default() -> Self {
        Entries(Vec::new())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Entries<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Collect<T>(PhantomData<T>);
        impl<'de, T: Deserialize<'de>> Visitor<'de> for Collect<T> {
            type Value = Entries<T>;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("lines such as `name: value`")
            }

            fn visit_unit<E>(self) -> Result<Entries<T>, E> {
                Ok(Entries::default())
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Entries<T>, A::Error> {
                std::iter::from_fn(|| map.next_entry().transpose()).collect::<Result<_, _>>().map(Entries)
            }
        }
        deserializer.deserialize_any(Collect(PhantomData))
    }
}

/// A scalar or a list of them, as it would be written on a command line.
struct Value {
    text: String,
    /// YAML keeps only the meaning of `007`, `1e3` or `no`.
    is_as_written: bool,
}

impl Value {
    fn respelled(meaning: impl ToString) -> Value {
        Value { text: meaning.to_string(), is_as_written: false }
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Spell)
    }
}

struct Spell;

impl<'de> Visitor<'de> for Spell {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a value, or a list of values")
    }

    fn visit_unit<E: serde::de::Error>(self) -> Result<Value, E> {
        Err(E::custom("a value is missing"))
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(Value { text: value.into(), is_as_written: true })
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(Value::respelled(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(Value::respelled(value))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(Value::respelled(value))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(Value::respelled(value))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let mut values = Vec::new();
        while let Some(value) = items.next_element::<String>()? {
            values.push(value);
        }
        Ok(Value { text: values.join(","), is_as_written: true })
    }
}
