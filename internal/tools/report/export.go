package report

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// Formats gives the writer of each export format.
var Formats = map[string]func(*Graph, io.Writer) error{
	"csv":     (*Graph).writeCSV,
	"dot":     (*Graph).writeDOT,
	"grafana": (*Graph).writeGrafana,
}

// writeCSV writes a row for each link. Each row repeats the range and the codes of
// the warnings, so that they survive sorting and filtering. The last two columns are there only if some row has requests.
func (g *Graph) writeCSV(w io.Writer) error {
	var codes []string
	for _, warning := range g.Warnings {
		codes = append(codes, string(warning.Code))
	}
	rows := [][]string{{"caller", "callee", "kind", "state", "flows", "via", "port", "unresolved", "from", "to", "warnings", "failed", "last_seen", "requests", "errors"}}
	for _, l := range g.links {
		var flows, failed, lastSeen, requests, errors string
		if l.Requests > 0 {
			requests, errors = strconv.FormatInt(l.Requests, 10), strconv.FormatInt(l.Errors, 10)
		}
		if l.flows > 0 {
			flows, failed = strconv.FormatInt(l.flows, 10), strconv.FormatInt(l.failed, 10)
		}
		if !l.lastSeen.IsZero() {
			lastSeen = exact(l.lastSeen)
		}
		rows = append(rows, []string{
			cell(l.caller), cell(l.callee), l.kind, cell(l.state), flows, cell(path(l.via)), port(l.port),
			strconv.FormatBool(l.unresolved), exact(g.From), exact(g.To), cell(strings.Join(codes, " ")), failed, lastSeen, requests, errors,
		})
	}
	if !slices.ContainsFunc(g.links, func(l link) bool { return l.Requests > 0 }) {
		for i, row := range rows {
			rows[i] = row[:len(row)-2]
		}
	}
	if len(g.Regions) > 0 {
		rows[0] = append(rows[0], "regions")
		for i, l := range g.links {
			rows[i+1] = append(rows[i+1], cell(regionCounts(l.regions)))
		}
	}
	if len(g.Labels) > 0 {
		rows[0] = append(rows[0], "caller_team", "caller_tier", "callee_team", "callee_tier")
		for i, l := range g.links {
			from, to := g.Labels[l.caller], g.Labels[l.callee]
			rows[i+1] = append(rows[i+1], cell(from.Team), cell(from.Tier), cell(to.Team), cell(to.Tier))
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// formulaStarts begin a formula in one spreadsheet or another.
const formulaStarts = "=+-@＝＋－＠"

// cell puts an apostrophe before text that a spreadsheet would run. Where the list
// separator is a semicolon, a new cell starts after each one, quoted or not.
func cell(text string) string {
	parts := strings.Split(Safe(text), ";")
	for i, part := range parts {
		if strings.IndexAny(strings.TrimLeft(part, ` "`), formulaStarts) == 0 {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}

// label says in words what a link's line style says.
func (l link) label() string {
	var words []string
	if l.flows > 0 {
		words = append(words, count(l.flows))
	}
	if l.failed > 0 {
		words = append(words, "("+count(l.failed)+" failed)")
	}
	if l.Requests > 0 {
		words = append(words, several(l.Requests, "request"))
	}
	if l.Errors > 0 {
		words = append(words, "("+several(l.Errors, "error")+")")
	}
	switch l.kind {
	case "relay", "late_relay":
		words = append(words, "relayed")
	case "front":
		words = append(words, "rejected at a front")
	case "hit":
		words = append(words, "hit")
	}
	words = append(words, l.state)
	if l.unresolved {
		words = append(words, "unresolved")
	}
	if l.port != 0 {
		words = append(words, "port "+port(l.port))
	}
	if len(l.via) > 0 {
		words = append(words, "via "+path(l.via))
	}
	if len(l.regions) > 0 {
		words = append(words, "("+regions(l.regions)+")")
	}
	return strings.Join(words, " ")
}

var dotEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, `&`, `&amp;`)

func dotText(s string) string { return dotEscaper.Replace(Safe(s)) }

// writeDOT writes a Graphviz graph, with the warnings in its title.
func (g *Graph) writeDOT(w io.Writer) error {
	var out strings.Builder
	out.WriteString("digraph leasemap {\n  rankdir=LR;\n  labelloc=t;\n  label=\"")
	for _, warning := range g.Warnings {
		fmt.Fprintf(&out, `WARNING: %s\l`, dotText(warning.Message))
	}
	if g.connectionsOnly {
		out.WriteString(`Only connections are seen, and not errors or slowness.\l`)
	}
	fmt.Fprintf(&out, "%s\\l\";\n  node [shape=box, style=rounded];\n", span(g.From, g.To))
	for _, name := range g.services() {
		if lines := caption(name, g.Labels[name]); len(lines) > 1 {
			for i := range lines {
				lines[i] = dotText(lines[i])
			}
			fmt.Fprintf(&out, "  \"%s\" [label=\"%s\"];\n", lines[0], strings.Join(lines, `\n`))
		}
	}
	for _, l := range g.links {
		style := "solid"
		switch {
		case l.state == string(api.Unconfirmed):
			style = "dashed, arrowhead=empty"
		case l.doubtful():
			style = "dotted, arrowhead=empty"
		case l.kind == "relay" || l.state == "late":
			style = "solid, color=gray"
		}
		fmt.Fprintf(&out, "  \"%s\" -> \"%s\" [label=\"%s\", style=%s];\n", dotText(l.caller), dotText(l.callee), dotText(l.label()), style)
	}
	out.WriteString("}\n")
	_, err := io.WriteString(w, out.String())
	return err
}

// The fields of Grafana's node graph panel.
type (
	grafanaNode struct {
		ID    string `json:"id"`
		Title string `json:"title"`
		Team  string `json:"detail__team,omitempty"`
		Tier  string `json:"detail__tier,omitempty"`
	}
	grafanaEdge struct {
		ID            string `json:"id"`
		Source        string `json:"source"`
		Target        string `json:"target"`
		MainStat      int64  `json:"mainstat,omitempty"`
		SecondaryStat string `json:"secondarystat"`
		Dashes        string `json:"strokeDasharray,omitempty"`
		Kind          string `json:"detail__kind"`
		Failed        int64  `json:"detail__failed,omitempty"`
		Requests      int64  `json:"detail__requests,omitempty"`
		Errors        int64  `json:"detail__errors,omitempty"`
		Summary       string `json:"detail__summary"`
	}
)

// writeGrafana writes the two tables of Grafana's node graph panel, and the warnings.
func (g *Graph) writeGrafana(w io.Writer) error {
	nodes, edges := []grafanaNode{}, []grafanaEdge{}
	for _, name := range g.services() {
		nodes = append(nodes, grafanaNode{ID: name, Title: name, Team: g.Labels[name].Team, Tier: g.Labels[name].Tier})
	}
	for i, l := range g.links {
		edge := grafanaEdge{
			ID: strconv.Itoa(i), Source: l.caller, Target: l.callee,
			MainStat: l.flows, SecondaryStat: l.state, Kind: l.kind, Failed: l.failed, Requests: l.Requests, Errors: l.Errors, Summary: l.label(),
		}
		if l.doubtful() {
			edge.Dashes = "5 5"
		}
		edges = append(edges, edge)
	}
	document, err := json.Marshal(map[string]any{
		"from": g.From, "to": g.To, "stale": g.Stale, "partial": g.Partial, "connections_only": g.connectionsOnly,
		"warnings": append([]api.Warning{}, g.Warnings...), "nodes": nodes, "edges": edges,
	})
	if err != nil {
		return err
	}
	text, err := JSON(document, false)
	if err != nil {
		return err
	}
	_, err = io.WriteString(w, text)
	return err
}
