package httpapi

import (
	"bytes"
	"encoding"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/signin"
	"github.com/leasemap/leasemap/wire"
)

var update = flag.Bool("update", false, "rewrite openapi.json")

// TestOpenAPI derives the description from the route table and from package api's
// types and comments, and compares it with the one that is served.
func TestOpenAPI(t *testing.T) {
	d := &description{t: t, schemas: object{}, comments: map[string]string{}, enums: map[string][]string{}}
	d.readSource("../../../api/*.go")
	paths := map[string]object{}
	for _, rt := range newServer(Config{Stream: http.NotFoundHandler(), Backup: http.NotFoundHandler(), SignIn: new(signin.Service)}, defaultPatience).routes {
		if rt.summary == "" {
			continue
		}
		if paths[rt.path] == nil {
			paths[rt.path] = object{}
		}
		paths[rt.path][strings.ToLower(rt.method)] = d.operation(rt)
	}
	want, err := json.MarshalIndent(object{
		"openapi": "3.1.0",
		"info":    object{"title": "leasemap", "version": "1", "description": "Any node takes any request. A cluster on loopback needs no token."},
		"paths":   paths,
		"components": object{
			"schemas": d.schemas,
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer", "description": "The admin token has every scope. " +
				"A node with a sign-in provider also takes its ID tokens, and the cookie that " + api.SignInPath + " leads to. They have the scopes of their groups."}},
		},
	}, "", " ")
	if want = append(want, '\n'); err != nil {
		t.Fatal(err)
	}
	if *update {
		if err := os.WriteFile("openapi.json", want, 0o644); err != nil {
			t.Fatal(err)
		}
	} else if !bytes.Equal(openAPI, want) {
		t.Fatal("openapi.json is out of step with the routes or package api; run go generate ./internal/serve/httpapi")
	}
}

type object = map[string]any

func parameter(kind, format, description string) object {
	schema := object{"type": kind}
	if format != "" {
		schema["format"] = format
	}
	return object{"in": "query", "schema": schema, "description": description}
}

func parameters() map[string]object {
	return map[string]object{
		"after":         parameter("string", "", "The next of the page before."),
		"caller_team":   parameter("string", "", "Keeps only the calls from this team's services."),
		"caller_tier":   parameter("string", "", "Keeps only the calls from this tier's services."),
		"callee_team":   parameter("string", "", "Keeps only the calls to this team's services."),
		"callee_tier":   parameter("string", "", "Keeps only the calls to this tier's services."),
		"team":          parameter("string", "", "Lists only this team's services."),
		"tier":          parameter("string", "", "Lists only this tier's services."),
		"caller_region": parameter("string", "", "Keeps only the calls from this region, or from unknown."),
		"callee_region": parameter("string", "", "Keeps only the calls to or through this region, or to unknown."),
		"region":        parameter("string", "", "Asks only what this region has counted."),
		"from":          parameter("string", "date-time", "The start of the range. The default is since before to."),
		"to":            parameter("string", "date-time", "The end of the range, which is not part of it. The default is now."),
		"since":         parameter("string", "", "The length of the range, such as 90s, 5m or 7d, in place of from."),
		"caller":        parameter("string", "", "A service's name, a pattern such as shop/*, or (unattributed)."),
		"callee":        parameter("string", "", "A service's name, a pattern such as shop/*, or (unattributed)."),
		"service":       parameter("string", "", "The failing service, or a pattern such as shop/*."),
		"match":         parameter("string", "", "Only the rows that have this text, in any case, in a name other than one asked about."),
		"latest":        parameter("boolean", "", "Give each row's rate at the end of the range."),
		"distance":      parameter("integer", "", "Rank only the paths of so many calls."),
		"id":            parameter("string", "", "One outage, or the one that has taken its place. The range is then ignored."),
		"limit":         parameter("integer", "", "The most rows in each list. 0 gives as many as there can be."),
		"confirmed":     parameter("boolean", "", "List only the edges that are, or are not, confirmed."),
		"shares":        parameter("integer", "", "The most rows in each list of a breakdown. The default is limit, and 0 means all."),
		"by":            parameter("string", "", "workload, node, zone, version, port or address: what to break the edge's newest raw flows down by."),
		"failing":       parameter("string", "", "earlier, inconclusive or unconfirmed: keep and count only such failing rows."),
		"likely":        parameter("string", "", "real, ghost or none: list only the unconfirmed edges with that label."),
		"points":        parameter("integer", "", "The most points wanted."),
		"through":       parameter("string", "", "A range, a node: name, (unattributed) or a pattern that paths go on through. It may be repeated."),
		"depth":         parameter("integer", "", "The most calls between the service and a caller."),
		"factor":        parameter("number", "", "How many times a rate must rise or fall to be listed."),
		"base_from":     parameter("string", "date-time", "The start of the earlier range."),
		"base_to":       parameter("string", "date-time", "The end of the earlier range."),
		"q":             parameter("string", "", "Part of a name, in any case."),
		"address":       parameter("string", "", "An IPv4 or IPv6 address."),
		"network":       parameter("string", "", "A network's name, or (shared). The default is each one that has leased the address."),
		"at":            parameter("string", "date-time", "The default is now."),
		"source":        parameter("string", "", "A flow source's name."),
		"kind":          parameter("string", "", "flows or leases."),
		"state":         parameter("string", "", "declared, active, silent, ended or retired."),
	}
}

type description struct {
	t        *testing.T
	schemas  object
	comments map[string]string // By Type, and by Type.Field.
	enums    map[string][]string
}

func (d *description) operation(rt *route) object {
	content := func(v any) object { return object{"application/json": object{"schema": d.schema(reflect.TypeOf(v))}} }
	ok := object{"description": "OK"}
	if rt.answer != nil {
		ok["content"] = content(rt.answer)
	}
	responses := object{"200": ok, "default": object{"description": "A refusal", "content": content(api.ErrorResponse{})}}
	op := object{"summary": rt.summary, "responses": responses}
	if rt.request != nil {
		op["requestBody"] = object{"required": true, "content": content(rt.request)}
	}
	switch rt.path {
	case "/v1/flows":
		responses["202"] = object{"description": "In the late ledger", "content": content(rt.answer)}
		op["requestBody"].(object)["content"].(object)[wire.ContentType] = object{}
	case api.ProbedPath:
		op["requestBody"] = object{"required": true, "content": object{wire.ProbedContentType: object{}}}
	case api.BackupPath:
		responses["200"] = object{"description": "The archive", "content": object{"application/x-tar": object{}}}
	case api.SignInPath, api.SignInCallbackPath:
		responses["303"] = object{"description": "To the next step. After a failure that is the map's page, with a fragment that names the problem"}
		delete(responses, "200")
	case wire.StreamPath:
		responses["101"] = object{"description": "Upgraded to " + wire.StreamProtocol}
		delete(responses, "200")
	}
	var security, params []object
	for _, scope := range rt.scopes {
		security = append(security, object{"token": []any{scope}})
	}
	for _, name := range rt.params {
		p := parameters()[name]
		if p == nil {
			d.t.Fatalf("%s takes %s, which has no description", rt.path, name)
		}
		p["name"], p["required"] = name, needs(rt, name)
		params = append(params, p)
	}
	if security != nil {
		op["security"] = append(security, object{})
	}
	if params != nil {
		op["parameters"] = params
	}
	return op
}

// needs reports whether the route refuses a request that has every name but this one.
func needs(rt *route, name string) bool {
	p := parseParams("", nil)
	for _, other := range []string{"caller", "callee", "service", "address"} {
		if other != name {
			p.values.Set(other, "10.0.0.1")
		}
	}
	rt.ask(p)
	return p.refusal != nil
}

func (d *description) schema(t reflect.Type) object {
	switch {
	case t == reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return object{"type": "string"}
	}
	switch t.Kind() {
	case reflect.Pointer:
		return d.schema(t.Elem())
	case reflect.Slice, reflect.Array:
		return object{"type": "array", "items": d.schema(t.Elem())}
	case reflect.Map:
		return object{"type": "object", "additionalProperties": d.schema(t.Elem())}
	case reflect.Struct:
		d.schemas[t.Name()] = object{"type": "object", "description": d.comments[t.Name()], "properties": d.properties(t)}
		return object{"$ref": "#/components/schemas/" + t.Name()}
	case reflect.String:
		if values := d.enums[t.Name()]; values != nil && t != reflect.TypeFor[api.WarningCode]() { // Notices add more codes.
			return object{"type": "string", "enum": values}
		}
		return object{"type": "string"}
	case reflect.Bool:
		return object{"type": "boolean"}
	case reflect.Float64:
		return object{"type": "number"}
	}
	if zero := reflect.Zero(t); !zero.CanInt() && !zero.CanUint() {
		panic(fmt.Sprint("BUG: no schema for ", t))
	}
	return object{"type": "integer"}
}

func (d *description) properties(t reflect.Type) object {
	properties := object{}
	for field := range t.Fields() {
		if field.Anonymous {
			for name, schema := range d.properties(field.Type) {
				properties[name] = schema
			}
			continue
		}
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		schema := d.schema(field.Type)
		if comment := d.comments[t.Name()+"."+field.Name]; comment != "" {
			schema["description"] = comment
		}
		properties[name] = schema
	}
	return properties
}

func (d *description) readSource(pattern string) {
	files, _ := filepath.Glob(pattern)
	for _, name := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)
		if err != nil {
			d.t.Fatal(err)
		}
		for _, decl := range file.Decls {
			if decl, ok := decl.(*ast.GenDecl); ok {
				for _, spec := range decl.Specs {
					d.readSpec(spec, decl.Doc)
				}
			}
		}
	}
}

func (d *description) readSpec(spec ast.Spec, doc *ast.CommentGroup) {
	switch spec := spec.(type) {
	case *ast.TypeSpec:
		d.comments[spec.Name.Name] = strings.TrimSpace(doc.Text())
		if s, ok := spec.Type.(*ast.StructType); ok {
			for _, field := range s.Fields.List {
				for _, name := range field.Names {
					d.comments[spec.Name.Name+"."+name.Name] = strings.Join(strings.Fields(field.Doc.Text()), " ")
				}
			}
		}
	case *ast.ValueSpec:
		if kind, ok := spec.Type.(*ast.Ident); ok && len(spec.Values) == 1 {
			if literal, ok := spec.Values[0].(*ast.BasicLit); ok {
				value, _ := strconv.Unquote(literal.Value)
				d.enums[kind.Name] = append(d.enums[kind.Name], value)
			}
		}
	}
}
