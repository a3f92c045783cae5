package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/wire"
)

func TestAConnectionThatSeveralObserversReportCountsOnce(t *testing.T) {
	row := func(second int, observer string, port int, action string) string {
		return fmt.Sprintf("%d,%s,10.0.1.5,%d,10.0.2.7:80,%s\n", 1799377200+second, observer, port, action)
	}
	for name, tc := range map[string]struct {
		rows string
		want string
	}{
		"three routers":             {row(1, "leaf", 41000, "accept") + row(1, "spine", 41000, "accept") + row(1, "edge", 41000, "accept"), "1"},
		"clocks that differ":        {row(61, "leaf", 41000, "accept") + row(58, "spine", 41000, "accept"), "58? 61"},
		"a long connection":         {row(1, "leaf", 41000, "accept") + row(31, "leaf", 41000, "accept") + row(1, "spine", 41000, "accept") + row(31, "spine", 41000, "accept"), "1 31"},
		"the port again, elsewhere": {row(1, "leaf", 41000, "accept") + row(300, "spine", 41000, "accept"), "1 300"},
		"two connections":           {row(1, "leaf", 41000, "accept") + row(1, "spine", 41001, "accept"), "1 1"},
		"no source ports":           {row(1, "leaf", 0, "accept") + row(1, "spine", 0, "accept"), "1 1"},
		"a failover":                {row(1, "a", 41000, "accept") + row(11, "a", 41000, "accept") + row(21, "b", 41000, "accept") + row(31, "b", 41000, "accept"), "1 11 21? 31"},
		"only one saw it fail":      {row(1, "leaf", 41000, "accept") + row(1, "spine", 41000, "reject"), "1! 1!?"},
	} {
		for _, column := range []string{"exporter", "interface-id", "SamplerAddress"} {
			set := mustLoad(t, "time,"+column+",src_ip,src_port,dst,action\n"+tc.rows, Options{})
			flows, _ := contents(t, set)
			var got []string
			for _, f := range flows {
				got = append(got, fmt.Sprint(f.Time.Unix()-1799377200, map[bool]string{true: "!"}[f.Failed], map[bool]string{false: "?"}[f.Counts()]))
			}
			if strings.Join(got, " ") != tc.want {
				t.Errorf("%s by %s: got %s, want %s", name, column, got, tc.want)
			}
		}
	}
}

func TestObserversOfOneCallInTwoFilesAreRefused(t *testing.T) {
	file := func(observer string, second int) string {
		return fmt.Sprintf("time,exporter,src,dst\n%d,%s,10.0.1.5:41000,10.0.2.7:80\n", 1799377200+second, observer)
	}
	for second, refused := range map[string]bool{file("b", 2): true, file("a", 2): false, file("b", 300): false} {
		if got, _ := readingTogether(t, file("a", 1), second); strings.Contains(got, "join the files") != refused {
			t.Errorf("%s gives %s", second, got)
		}
	}
}

func TestTheRowsAtACutThatTwoExportsShareAreRefused(t *testing.T) {
	const first, second = "1799377201,a,10.0.1.5:41000,10.0.2.7:80\n", "1799377202,b,10.0.1.5:41000,10.0.2.7:80\n"
	// Files are read side by side, so the comparison is given them in each order.
	for _, order := range [][2]string{{first + second, second}, {second, first + second}} {
		all, refused := reporters{}, false
		for _, rows := range order {
			var reports []report
			for row := range strings.Lines(rows) {
				reports = append(reports, report{Flow: wire.Flow{Time: 1799377201e9, SrcPort: 41000}, observer: uint64(row[11])})
			}
			refused = refused || all.add(new(File), "", reports) != nil
		}
		if !refused {
			t.Errorf("%q count twice", order)
		}
	}
}

func TestARowWhoseEndIsOnlyANATsIsRefused(t *testing.T) {
	for _, tc := range []struct {
		column, value string
		refused       bool
	}{
		{"pkt-srcaddr", "10.0.1.9", true}, {"pkt_dstaddr", "10.0.2.9", true}, {"NAT Destination IP", "10.0.2.9", true},
		{"postNATDestinationIPv4Address", "10.0.2.9", true}, {"destination.nat.ip", "10.0.2.9", true}, {"xlate_dst", "10.0.2.9:80", true},
		{"pkt_srcaddr", "10.0.1.5", false}, {"pkt_dstaddr", "-", false}, {"nat_dst", "0.0.0.0", false},
		{"nat_src_ip", "192.0.2.1", false}, {"next_hop", "192.0.2.1", false},
	} {
		for _, format := range []string{
			"time,src,dst,%s\n1799377201,10.0.1.5:41000,10.0.2.7:80,%s\n",
			`{"time":1799377201,"src":"10.0.1.5:41000","dst":"10.0.2.7:80",%q:%q}`,
		} {
			text := fmt.Sprintf(format, tc.column, tc.value)
			if got, _ := readingTogether(t, text); strings.Contains(got, tc.column+" is ") != tc.refused || !tc.refused && got != "1 10.0.2.7 false" {
				t.Errorf("%s gives %s", text, got)
			}
		}
	}
}

func TestSampledFlowsAreNoAllClear(t *testing.T) {
	for rate, blind := range map[string]bool{"1000": true, "0.5": true, "1:1000": true, "1/1000": true, `"1,000"`: true, "1:1": false, "-": false, "1": false, "0": false, "": false} {
		f := mustLoad(t, "time,src,dst,sampling_rate\n1799377201,10.0.1.5:41000,10.0.2.7:80,"+rate+"\n", Options{}).Files[0]
		if (f.Missed.Blind != "") != blind {
			t.Errorf("the rate %q gives %+v", rate, f.Missed)
		}
	}
}
