//! Sizes and durations as people write them.

use std::time::Duration;

const SIZES: [(&str, f64); 10] = [
    ("", 1.0),
    ("b", 1.0),
    ("kb", 1e3),
    ("mb", 1e6),
    ("gb", 1e9),
    ("tb", 1e12),
    ("kib", (1u64 << 10) as f64),
    ("mib", (1u64 << 20) as f64),
    ("gib", (1u64 << 30) as f64),
    ("tib", (1u64 << 40) as f64),
];

const NANOS: [(&str, f64); 6] =
    [("ns", 1.0), ("us", 1e3), ("ms", 1e6), ("s", 1e9), ("m", 60e9), ("h", 3600e9)];

/// `4096`, `64KB`, `1.5GB` or `16MiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    scale(text, &SIZES).ok_or_else(|| "expected a size such as 4096, 64KB, 16MiB or 2GB".into())
}

/// As [`parse_size`]. As in etcd, zero is the default and a negative number is no quota at all.
pub(crate) fn parse_quota(text: &str) -> Result<u64, String> {
    let most = i64::MAX as u64;
    match text.parse::<i64>() {
        Ok(..0) => Ok(most),
        Ok(0) => Ok(caulk_node::Config::DEFAULT_QUOTA_BYTES),
        _ => parse_size(text).map(|bytes| bytes.clamp(1, most)),
    }
}

/// `0`, `500ms`, `1.5s` or, as Go prints them, `1h30m0s`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let nanos = if text == "0" { Some(0) } else { sum_of_nanos(text) };
    nanos.map(Duration::from_nanos).ok_or_else(|| "expected a duration such as 0, 500ms, 2s or 10m".into())
}

/// As [`parse_duration`], but a bare number means milliseconds, as it does in etcd's flags.
pub(crate) fn parse_millis(text: &str) -> Result<Duration, String> {
    text.parse::<u32>().map(|millis| Duration::from_millis(millis.into())).or_else(|_| parse_duration(text))
}

/// To about three digits, in decimal units.
pub fn format_size(bytes: u64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    match units.into_iter().find(|&(unit, _)| bytes as f64 >= unit) {
        Some((unit, name)) => format!("{:.1} {name}", bytes as f64 / unit),
        None => format!("{bytes} B"),
    }
}

fn sum_of_nanos(text: &str) -> Option<u64> {
    let unit = text.find(|c: char| c.is_ascii_alphabetic())?;
    let Some(next) = text[unit..].find(|c: char| c.is_ascii_digit()) else { return scale(text, &NANOS) };
    let (first, rest) = text.split_at(unit + next);
    scale(first, &NANOS)?.checked_add(sum_of_nanos(rest)?)
}

fn scale(text: &str, units: &[(&str, f64)]) -> Option<u64> {
    let (number, unit) =
        text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    let (_, factor) = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit.trim()))?;
    let value = (number.parse::<f64>().ok()? * factor).round();
    // Leaves room for the sums and small multiples that are taken of these.
    (value <= (1u64 << 56) as f64).then_some(value as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes() {
        assert_eq!(parse_size("4096"), Ok(4096));
        assert_eq!(parse_size("64KB"), Ok(64_000));
        assert_eq!(parse_size("1.5gb"), Ok(1_500_000_000));
        assert_eq!(parse_size("16MiB"), Ok(16 << 20));
        for bad in ["", "GB", "-1", "1e9", "2 parsecs", "1.2.3MB", "99999999999TB"] {
            assert!(parse_size(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn durations() {
        assert_eq!(parse_duration("0"), Ok(Duration::ZERO));
        assert_eq!(parse_duration("1.5s"), Ok(Duration::from_millis(1500)));
        assert_eq!(parse_duration("1h30m0s"), parse_duration("90m"));
        assert!(parse_duration("2").is_err() && parse_duration("1h2").is_err(), "two what?");
        assert_eq!(parse_millis("100"), parse_duration("100ms"));
        assert_eq!(parse_millis("1s"), parse_duration("1000ms"));
    }
}
