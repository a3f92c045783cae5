package main

import (
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// An assistant is the SDK's client of the real program.
type assistant struct {
	*mcp.ClientSession
	t *testing.T
}

func (a assistant) call(tool string, args map[string]any) (text string, failed bool) {
	a.t.Helper()
	result, err := a.CallTool(a.t.Context(), &mcp.CallToolParams{Name: tool, Arguments: args})
	rig.Check(a.t, err)
	return result.Content[0].(*mcp.TextContent).Text, result.IsError
}

// await waits for an answer that has all the parts.
func (a assistant) await(tool string, args map[string]any, parts ...string) (text string) {
	a.t.Helper()
	rig.Eventually(a.t, func() error {
		var failed bool
		text, failed = a.call(tool, args)
		lacks := slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
		return rig.Unless(!failed && !lacks, "%s %v: want %q in\n%s", tool, args, parts, text)
	})
	return text
}

// breakCheckout has 30 services call checkout for two minutes, and fail in the last. It returns the end.
func breakCheckout(t *testing.T, c *client.Client) time.Time {
	end := time.Now().Truncate(10 * time.Second)
	start := end.Add(-2 * time.Minute)
	address := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 4, 0, byte(i)}) }
	events := []api.Event{{Kind: api.Acquire, Time: start, Address: address(100), Workload: "checkout-1", Service: "checkout"}}
	var flows []api.Flow
	for i := range 30 {
		name := fmt.Sprint("caller-", i)
		events = append(events, api.Event{Kind: api.Acquire, Time: start, Address: address(i), Workload: name, Service: name})
		for second := range 120 {
			flows = append(flows, api.Flow{
				Time: start.Add(time.Duration(second) * time.Second), Failed: second >= 60,
				Src: netip.AddrPortFrom(address(i), uint16(40000+second)), Dst: netip.AddrPortFrom(address(100), 80),
			})
		}
	}
	probe, err := c.NewProbe(client.ProbeConfig{Source: "probe", WatchingSince: start})
	rig.Check(t, err)
	rig.Check(t, probe.Add(t.Context(), flows...))
	rig.Check(t, probe.Flush(t.Context()))
	leases := c.NewLeaseSource("scheduler")
	_, err = leases.Send(t.Context(), events, end)
	rig.Check(t, err)
	probe.Advance(end)
	rig.Check(t, probe.Close(t.Context()))
	return end
}

func TestAssistantFindsAnOutageAndIsToldWhatIsInDoubt(t *testing.T) {
	in := install(t)
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), &mcp.CommandTransport{Command: exec.Command(in.agent, "mcp", "--to", in.To())}, nil)
	rig.Check(t, err)
	a := assistant{session, t}

	tools, err := a.ListTools(t.Context(), nil)
	rig.Check(t, err)
	var names []string
	for _, tool := range tools.Tools {
		if tool.Annotations.ReadOnlyHint {
			names = append(names, tool.Name)
		}
	}
	if want := []string{"blast", "callers", "changes", "failing", "outages", "whois"}; !slices.Equal(names, want) || len(tools.Tools) != len(want) {
		t.Fatalf("of %d tools %q only read, want just %q", len(tools.Tools), names, want)
	}

	// Nothing has been watched yet.
	a.await("failing", nil, "INCOMPLETE", "NOT AN ALL-CLEAR")

	end := breakCheckout(t, in.Client).Format(time.RFC3339)
	about := func(more ...any) map[string]any {
		args := map[string]any{"service": "checkout", "to": end, "since": "2m"}
		for pair := range slices.Chunk(more, 2) {
			args[pair[0].(string)] = pair[1]
		}
		return args
	}
	a.await("failing", map[string]any{"to": end}, "checkout")
	a.await("outages", about("limit", 0), "caller-0", "caller-29")
	a.await("blast", about("match", "caller-17"), "caller-17")
	a.await("changes", about(), "checkout")
	a.await("callers", about("service", "caller-3", "callees", true), "checkout")
	a.await("whois", map[string]any{"address": "10.4.0.100:80", "at": end}, "checkout-1")
	if short := a.await("callers", about(), "20 more rows"); len(short) > 4000 {
		t.Errorf("the answer has %d bytes:\n%s", len(short), short)
	}
	if text := a.await("callers", about("service", "evil\x1b[2J"), "evil"); strings.Contains(text, "\x1b") {
		t.Errorf("a name's control characters are not escaped: %q", text)
	}

	for want, args := range map[string]map[string]any{
		"service can't be empty": about("service", ""),
		"since: want a length":   about("since", "yesterday"),
		"to: want a time":        about("to", "noon"),
		"limit must be":          about("limit", 201),
		"servcie":                about("servcie", "checkout"),
	} {
		if text, failed := a.call("callers", args); !failed || !strings.Contains(text, want) {
			t.Errorf("%v gives %q, want an error with %q", args, text, want)
		}
	}
	rig.Check(t, a.Close())
}
