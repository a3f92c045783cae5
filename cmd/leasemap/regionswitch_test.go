package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/serve/httpapi"
)

func TestRegionsAreRefusedWithoutTheSwitch(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	// Each line has a later fault, so that none starts a node.
	serve := []string{"--data", dir, "--region", "east", "--region-ranges", "10.0.0.0/10", "--zone", "@" + dir}
	up := []string{"--dir", dir, "--regions", "east=10.0.0.0/10", "--port", "70000"}
	upOne := []string{"--dir", dir, "--region", "east", "--region-ranges", "10.0.0.0/10", "--port", "70000"}
	refused := func(cmd *cobra.Command, args ...string) bool {
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return errors.Is(cmd.ExecuteContext(ended), httpapi.ErrRegionsOff)
	}
	for _, c := range []struct {
		variable, flag string
		want           bool
	}{{"", "=false", true}, {"0", "=false", true}, {"1", "=false", false}, {"", "", false}} {
		t.Setenv(regionSwitchVariable, c.variable)
		flag := "--" + regionSwitchFlag + c.flag
		got := [3]bool{refused(newServeCommand(), append(serve, flag)...), refused(newUpCommand(), append(up, flag)...), refused(newUpCommand(), append(upOne, flag)...)}
		if got != [3]bool{c.want, c.want, c.want} {
			t.Errorf("with %q in the environment and %s, refused are %v", c.variable, flag, got)
		}
	}
	if !refused(newDemoCommand(), "--regions") {
		t.Error("the demo of regions is not refused")
	}
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a refusal has left a directory: %v", err)
	}
}
