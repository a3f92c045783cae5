package importer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestRowsWithNoSourcePortThatMayBeOneCallNeedTheUsersWord(t *testing.T) {
	const header = "time,exporter,src,dst\n"
	row := func(second int, observer string, from, fromPort, to, toPort int) string {
		return fmt.Sprintf("%d,%s,10.0.0.%d:%d,10.0.0.%d:%d\n", start+int64(second), observer, from, fromPort, to, toPort)
	}
	r := rand.New(rand.NewPCG(1, 1))
	many := func(rows func(i int) string) []string {
		var all []string
		for _, i := range r.Perm(200) {
			all = append(all, rows(i))
		}
		return []string{strings.Join(all, "")}
	}
	both := func(i, client, clientPort int) string {
		return row(i, "", client, 0, 250, 80) + row(i, "", 250, 0, client, clientPort)
	}
	for name, tc := range map[string]struct {
		files   []string
		refused bool
	}{
		"two observers":                {[]string{row(1, "a", 1, 0, 2, 80) + row(59, "b", 1, 0, 2, 80)}, true},
		"in two files":                 {[]string{row(1, "a", 1, 0, 2, 80), row(61, "b", 1, 0, 2, 80)}, true},
		"one of which has port":        {[]string{row(1, "a", 1, 40000, 2, 80), row(2, "b", 1, 0, 2, 80)}, true},
		"and comes second":             {[]string{row(1, "a", 1, 0, 2, 80) + row(60, "b", 1, 40001, 2, 80)}, true},
		"which has ports elsewhere":    {[]string{row(1, "a", 1, 40000, 3, 80) + row(1, "a", 1, 0, 2, 80) + row(2, "b", 1, 40001, 2, 80)}, true},
		"beside both observers' ports": {[]string{row(1, "a", 1, 40000, 2, 80) + row(1, "b", 1, 40001, 2, 80) + row(2, "a", 1, 0, 2, 80)}, true},
		"one observer":                 {[]string{row(1, "a", 1, 0, 2, 80) + row(1, "a", 1, 0, 2, 80), row(2, "a", 1, 0, 2, 80)}, false},
		"of other calls":               {[]string{row(1, "a", 1, 0, 2, 80) + row(1, "b", 3, 0, 2, 80) + row(1, "c", 1, 0, 2, 81)}, false},
		"minutes apart":                {[]string{row(1, "a", 1, 0, 2, 80) + row(200, "b", 1, 0, 2, 80)}, false},

		"a reply to itself":                {[]string{row(1, "", 1, 0, 1, 5432) + row(1, "", 1, 0, 1, 40000)}, true},
		"a reply to a call with a port":    {[]string{row(1, "", 1, 2000, 2, 80), row(1, "", 2, 0, 1, 2000)}, true},
		"a reply with a port":              {[]string{row(1, "", 1, 0, 2, 80) + row(1, "", 2, 80, 1, 2000)}, true},
		"a call back with a port":          {[]string{row(1, "", 1, 0, 2, 5432) + row(1, "", 2, 40000, 1, 5432)}, false},
		"replies without their calls":      {[]string{row(1, "", 2, 0, 1, 40000) + row(2, "", 2, 0, 1, 5432) + row(3, "", 2, 0, 1, 40002)}, true},
		"calls to itself":                  {[]string{row(1, "", 1, 0, 1, 5432) + row(2, "", 1, 0, 1, 5432)}, false},
		"one reply":                        {[]string{both(1, 1, 2000)}, true},
		"web servers that call each other": {[]string{both(1, 1, 443) + both(1, 2, 8080)}, false},
		"replies to one caller":            {many(func(i int) string { return both(i, 1, 40000+2*i) }), true},
		"replies to many callers":          {many(func(i int) string { return both(i, i, 32768+r.IntN(28000)) }), true},
		"replies from a high port":         {many(func(i int) string { return strings.Replace(both(i, 1, 40000+i), ":80", ":50051", 1) }), true},
		"replies in another file":          {append(many(func(i int) string { return row(i, "", 1, 0, 250, 80) }), many(func(i int) string { return row(i, "", 250, 0, 1, 40000+i) })...), true},
		"peers on many high ports":         {many(func(i int) string { return row(i, "", 250, 0, i, 40000+i) + row(i, "", i, 0, 250, 50000+i) }), true},
		"servers that call back":           {many(func(i int) string { return both(i, i, 50051+i%3) }), true},
		"servers on many low ports":        {many(func(i int) string { return both(i, i, 20000+i) }), true},
		"servers on many high ones":        {many(func(i int) string { return row(i, "", 250, 0, i, 40000+i) }), false},
		"which are called often":           {many(func(i int) string { return strings.Repeat(both(i, i%20, 40000+i), 30) }), true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, rows := startCluster(t), strings.Count(strings.Join(tc.files, ""), "\n")
			for i := range tc.files {
				tc.files[i] = header + tc.files[i]
			}
			if _, err := importTexts(t, cluster, tc.files...); errors.Is(err, errMayRepeat) != tc.refused || err != nil && !tc.refused {
				t.Fatalf("got %v", err)
			}
			if tc.refused {
				if sent := len(cluster.State().Flows); sent > 0 || len(holding(cluster)) > 0 {
					t.Fatalf("the refusal left %d flows, and the holds %q", sent, holding(cluster))
				}
				mustImportWith(t, cluster, Options{Distinct: true}, tc.files...)
			}
			mustImport(t, cluster, tc.files...)
			wantAllEnded(t, cluster, rows)
		})
	}
}

func TestOverlappingExportsOfSeveralObserversWithNoPortsCountOnce(t *testing.T) {
	export := func(from, to int64) string {
		text := "time,exporter,src_ip,dst\n"
		for i := from; i < to; i++ {
			text += fmt.Sprintf("%d,fw%d,10.0.0.1,10.0.0.2:80\n", start+i, i%2)
		}
		return text
	}
	cluster := startCluster(t)
	mustImportWith(t, cluster, Options{Distinct: true}, export(0, 330))
	if _, err := importWith(t, cluster, Options{Patience: time.Minute, SkipCovered: true}, export(270, 600)); err == nil || !strings.Contains(err.Error(), "keep --skip-covered") {
		t.Fatalf("got %v", err)
	}
	mustImportWith(t, cluster, Options{Distinct: true, SkipCovered: true}, export(270, 600))
	wantAllEnded(t, cluster, 600)
}
