package records

import (
	"fmt"
	"strings"
	"testing"
)

// bothForms returns a table of one row as CSV and as JSON.
func bothForms(header, values string) []string {
	var members []string
	for i, name := range strings.Split(header, ",") {
		members = append(members, fmt.Sprintf("%q:%q", name, strings.Split(values, ",")[i]))
	}
	return []string{header + "\n" + values + "\n", "{" + strings.Join(members, ",") + "}\n"}
}

func TestAColumnThatMayEndALeaseIsReadOrRefused(t *testing.T) {
	for want, names := range map[string]string{
		"read":    "expire ends expiry lease_end valid_to stop_time terminated_at",
		"refused": "end_date EndedOn dhcpLeaseExpiration DeletionTimestamp active_until deallocated",
		"ignored": "updated_at last_seen send_time vendor",
	} {
		for name := range strings.FieldsSeq(names) {
			for _, text := range bothForms("address,workload,service,start,assigned_to,"+name, "10.0.0.1,w,s,1714532400,alice,1714532460") {
				got := "refused"
				if set, err := loadText(text, Options{}); err == nil {
					_, events := contents(t, set)
					got = map[bool]string{true: "read", false: "ignored"}[events[0].Event.End.Unix() == 1714532460]
					set.Close()
				} else if !strings.Contains(err.Error(), name) {
					t.Errorf("the error does not name %s: %v", name, err)
				}
				if got != want {
					t.Errorf("%s is %s, want %s:\n%s", name, got, want, text)
				}
			}
		}
	}
}

func TestAColumnThatMayBeTheCalleeAfterANATIsRefusedIfItDiffers(t *testing.T) {
	for refused, names := range map[bool]string{
		true:  "dst_after_nat DestinationTranslatedAddress natdst xlated_dst backend_ip upstream_addr new_daddr rewritten_destination",
		false: "next_hop pre_nat_dst orig_dst nat_src_ip destination_host",
	} {
		for name := range strings.FieldsSeq(names) {
			for value, differs := range map[string]bool{"10.0.0.3": true, "10.0.0.2": false} {
				for _, text := range bothForms("time,src,dst,dst_nat_rule,"+name, "1714532400,10.0.0.1:50000,10.0.0.2:80,seven,"+value) {
					set, err := loadText(text, Options{})
					if (err != nil) != (refused && differs) || err != nil && !strings.Contains(err.Error(), name) {
						t.Errorf("got %v for:\n%s", err, text)
					} else if err == nil {
						set.Close()
					}
				}
			}
		}
	}
}

func TestOnlyAKnownNameIsSaidToBeTheTrueCallee(t *testing.T) {
	for name, doubtful := range map[string]bool{"upstream_router": true, "dns_upstream": true, "nat_dst_ip": false} {
		for _, text := range bothForms("time,src,dst,"+name, "1714532400,10.0.0.1:50000,10.0.0.2:80,10.0.0.254") {
			if _, err := loadText(text, Options{}); err == nil || strings.Contains(err.Error(), "otherwise take it out") != doubtful {
				t.Errorf("got %v for:\n%s", err, text)
			}
		}
	}
}
