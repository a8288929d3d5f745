//! The unit of fairness.

use caulk_node::ClientAddress;
use std::fmt;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// Where connections come from: one IPv4 address, or one IPv6 /64, since a host can give itself any address in that.
///
/// It is known before the first byte is read, which a certificate or a user is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Source(IpAddr);

impl From<SocketAddr> for Source {
    fn from(address: SocketAddr) -> Source {
        Source(match address.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        })
    }
}

impl From<Source> for ClientAddress {
    fn from(source: Source) -> ClientAddress {
        ClientAddress(match source.0 {
            IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
            IpAddr::V6(ip) => ip.octets(),
        })
    }
}

impl From<ClientAddress> for Source {
    fn from(address: ClientAddress) -> Source {
        SocketAddr::from((address.0, 0)).into()
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}", self.0, if self.0.is_ipv6() { "/64" } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_one_source_however_it_is_addressed() {
        let source = |text: &str| Source::from(text.parse::<SocketAddr>().unwrap()).to_string();
        assert_eq!(source("10.0.0.1:7"), source("[::ffff:10.0.0.1]:8"));
        assert_eq!(source("[2001:db8:0:1:2:3:4:5]:7"), "2001:db8:0:1::/64");
    }

    #[test]
    fn a_source_is_the_same_on_the_member_that_it_is_forwarded_to() {
        for text in ["10.0.0.1:7", "[2001:db8:0:1:2:3:4:5]:7", "[::1]:7"] {
            let source = Source::from(text.parse::<SocketAddr>().unwrap());
            assert_eq!(Source::from(ClientAddress::from(source)), source);
        }
    }
}
