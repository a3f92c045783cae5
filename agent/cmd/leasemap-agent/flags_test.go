package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestClusterAndLocalMakeAScope(t *testing.T) {
	for _, c := range []struct{ cluster, local, want string }{
		{"", "", "{ []}"},
		{"east", "", "{ []}"},
		{"east", "10.244.0.0/16, 10.96.0.0/12,", "{east [10.96.0.0/12 10.244.0.0/16]}"},
		{"", "10.244.0.0/16", "--local needs --cluster"},
		{"east", "10.244.0.1/16", "write 10.244.0.0/16"},
		{"east", "pods", `--local: ParseAddr("pods")`},
		{"(east)", "", "reserved"},
	} {
		if got := fmt.Sprint(parseScope(c.cluster, c.local)); !strings.Contains(got, c.want) {
			t.Errorf("--cluster %q --local %q gives %s, want %s", c.cluster, c.local, got, c.want)
		}
	}
}
