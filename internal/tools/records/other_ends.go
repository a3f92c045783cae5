package records

import (
	"cmp"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// Firewalls, NetFlow and the clouds have many names for an address on the far side of a NAT.
// These are the caller's before it, and the callee's after it.
var (
	trueSrcNames = spellings("pkt_src packet_src orig_src original_src original_source pre_nat_src pre_nat_source real_src real_client")
	trueDstNames = spellings("pkt_dst packet_dst nat_dst nat_dest nat_destination post_nat_dst post_nat_destination netflow.post_nat_destination " +
		"xlate_dst translated_dst translated_destination real_dst dst_nat dest_nat destination_nat dst_translated dest_translated dnat tran reply_src")
)

// spellings returns each of some names with each usual ending of an address's.
func spellings(stems string) (names []string) {
	for stem := range strings.FieldsSeq(stems) {
		for _, ending := range []string{"", "_ip", "_addr", "_address", "_ip_address", "_ipv4_address", "_ipv6_address", "_addr_ipv4", "_addr_ipv6"} {
			names = append(names, stem+ending)
		}
	}
	return names
}

// checkEnds refuses a flow whose row says that its src or dst is only a NAT's or an interface's address.
func (r *row) checkEnds(f api.Flow) error {
	check := func(other, own field, address netip.Addr) error {
		return r.takeEach(other, func(c *column, value cell) (bool, error) {
			named, err := parseAddress("", value)
			if both, portErr := netip.ParseAddrPort(string(value)); portErr == nil {
				named, err = both.Addr(), nil
			}
			if err == nil && !named.IsUnspecified() && named.Unmap() != address.Unmap() {
				if c.rank == doubtfulRank {
					return false, fmt.Errorf("%s is %v, and the %v address is %v; if %[1]s is the true callee, put its value in that one's place, and otherwise take it out",
						c.name, named, own, address)
				}
				return false, fmt.Errorf("%s is %v, so the %v address %v is only a node's or a NAT's; put the value of %s in its place", c.name, named, own, address, c.name)
			}
			return err == nil, nil
		})
	}
	return cmp.Or(check(fieldTrueSrc, fieldSrc, f.Src.Addr()), check(fieldTrueDst, fieldDst, f.Dst.Addr()))
}

// noteSampling marks the file as blind if a row stands for several, since short calls are then missing.
func (p *parser) noteSampling(r *row) {
	text := r.take(fieldSampling)
	if rate, err := strconv.ParseFloat(string(text), 64); err == nil && rate != 0 && rate != 1 || err != nil && strings.ContainsAny(string(text), "123456789") && text != "1:1" && text != "1/1" {
		p.missed.Blind = "the flows are a sample"
	}
}
