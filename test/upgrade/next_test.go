package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	nextName = "v-next"
	// nextMark starts each message in the next release's format. It logs nextSpoken when a region first asks it in that format.
	nextMark   = "\x02next-format"
	nextSpoken = "a region speaks the next format"
)

// nextRelease turns this tree into a release with one more cluster version, as journal/rolling-upgrades.md says to. At that version
// today's program can read no command, control entry, step or snapshot, and no request of another region.
// It has, by file, pairs of a text and what replaces it.
var nextRelease = map[string][]string{
	"internal/base/compat/compat.go": {"Newest = Second", "Newest = Second + 1"},
	"cmd/leasemap/serve.go": {
		"import (", `import ("github.com/leasemap/leasemap/internal/base/codec"`,
		"shedding.Store(streams)", "shedding.Store(streams); codec.SetNext(func() bool { return n.Version() == n.Host().Build().Newest })",
	},
	"internal/base/codec/codec.go": {
		"import (", `import ("bytes"; "sync/atomic"`,
		"func Append(", `const nextMark = "\x02next-format"
			var next atomic.Pointer[func() bool]
			func SetNext(f func() bool) { next.Store(&f) }
			func Next() bool { f := next.Load(); return f != nil && (*f)() }
			func Inverted(data []byte) []byte { data = bytes.Clone(data); for i := range data { data[i] ^= 0xff }; return data }
			func Append(dst []byte, v any) []byte {
				if !Next() { return AppendOld(dst, v) }
				return append(append(dst, nextMark...), Inverted(AppendOld(nil, v))...)
			}
			func AppendOld(`,
		"func Decode(data []byte, v any) error {", `func Decode(data []byte, v any) error {
			if rest, ok := bytes.CutPrefix(data, []byte(nextMark)); ok { data = Inverted(rest) }`,
	},
	"internal/base/hop/step.go": {
		"import (", `import ("github.com/leasemap/leasemap/internal/base/codec"`,
		"append(dst, stepVersion)", "append(dst, stepVersion+byte(packed.Bit(codec.Next())))",
		"data[0] > stepVersion", "data[0] > stepVersion+1",
	},
	"internal/cluster/replica/greet.go": {"codec.Append(nil, g)", "codec.AppendOld(nil, g)", "codec.Append(nil, w)", "codec.AppendOld(nil, w)"},
	"internal/region/wire.go": {
		"codec.Append(nil, v)", "codec.AppendOld(nil, v)",
		"r, err := http.NewRequestWithContext(", "if version == compat.Newest { request = codec.Inverted(request) }; r, err := http.NewRequestWithContext(",
	},
	"internal/serve/httpapi/regions.go": {
		"import (", `import (nextsync "sync"; "github.com/leasemap/leasemap/internal/base/codec"`,
		"var errNoFleet", "var spoken = nextsync.OnceFunc(func() { println(`" + nextSpoken + "`) }); var errNoFleet",
		"return serve(r.Context(), b.data)", `if r.Header.Get(region.VersionHeader) == "` + fmt.Sprint(todaysVersion+1) + `" { spoken(); return serve(r.Context(), codec.Inverted(b.data)) }
			return serve(r.Context(), b.data)`,
	},
}

// nextOverlay writes what "go build -overlay" takes, and returns its path.
func nextOverlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name, text string) string {
		path := filepath.Join(dir, strings.ReplaceAll(name, "/", "-"))
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for name, pairs := range nextRelease {
		path := must(filepath.Abs(filepath.Join("..", "..", name)))
		text := string(must(os.ReadFile(path)))
		for ; len(pairs) > 0; pairs = pairs[2:] {
			if strings.Count(text, pairs[0]) != 1 {
				t.Fatalf("%s no longer has %q exactly once: bring nextRelease up to date", name, pairs[0])
			}
			text = strings.Replace(text, pairs[0], pairs[1], 1)
		}
		replace[path] = write(name, text)
	}
	return write("overlay.json", string(must(json.Marshal(map[string]any{"Replace": replace}))))
}

func TestTheNextReleaseFitsThisTree(t *testing.T) { nextOverlay(t) }

func buildNext(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "leasemap")
	build := exec.Command("go", "build", "-overlay", nextOverlay(t), "-ldflags", "-X main.version="+nextName, "-o", path, "../../cmd/leasemap")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the next release: %v\n%s", err, out)
	}
	return path
}
