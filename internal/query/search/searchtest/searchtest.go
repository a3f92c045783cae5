// Package searchtest searches names the slow and obvious way, to check the index against.
package searchtest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"github.com/leasemap/leasemap/api"
)

// rank returns the first limit names to which measure gives a distance, and how many it does.
func rank(names []string, limit int, measure func(lowerName string) (distance int, ok bool)) (first []string, total int) {
	type match struct {
		name     string
		distance int
	}
	var found []match
	for _, name := range names {
		if distance, ok := measure(strings.ToLower(name)); ok && name != "" {
			found = append(found, match{name, distance})
		}
	}
	slices.SortFunc(found, func(a, b match) int {
		return cmp.Or(cmp.Compare(a.distance, b.distance), strings.Compare(a.name, b.name))
	})
	for _, m := range found[:min(len(found), cmp.Or(limit, len(found)))] {
		first = append(first, m.name)
	}
	return first, len(found)
}

// Find returns what Index.Find should. Empty names are left out.
func Find(names []string, typed string, limit int) (first []string, total int) {
	typed = strings.ToLower(typed)
	return rank(names, limit, func(name string) (int, bool) {
		switch at := strings.Index(name, typed); {
		case at < 0 || typed == "":
			return 0, at == 0
		case at == 0:
			return len(name), true
		default:
			return api.MaxNameBytes + len(name), true
		}
	})
}

// Suggest returns what Index.Suggest should.
func Suggest(names []string, typed string) []string {
	typed = strings.ToLower(typed)
	typos := min(3, max(1, len(typed)/3))
	distance := func(name string) int {
		if len(name) < len(typed)-typos || len(name) > len(typed)+typos {
			return typos + 1
		}
		return levenshtein.ComputeDistance(name, typed)
	}
	first, _ := rank(names, 5, func(name string) (int, bool) {
		d := distance(name)
		if _, short, ok := strings.Cut(name, "/"); ok {
			d = min(d, distance(short))
		}
		if d <= typos {
			return d, true
		}
		return typos + len(name), strings.Contains(name, typed)
	})
	return first
}

// SuggestByStart returns what the API suggests where Suggest has nothing: three names that
// have typed's leading words, and three that have as many of its letters as any name does.
func SuggestByStart(names []string, typed string) (suggestions []string) {
	letters, known := []rune(strings.ToLower(typed)), 0
	for _, name := range names {
		for name = strings.ToLower(name); known < len(letters) && strings.Contains(name, string(letters[:known+1])); {
			known++
		}
	}
	words := 0
	for i, letter := range letters[:min(known+1, len(letters))] {
		if strings.ContainsRune("-_./: ", letter) {
			words = i
		}
	}
	for _, start := range []string{string(letters[:words]), string(letters[:known])} {
		if len(start) >= 3 {
			found, _ := Find(names, start, 3)
			suggestions = append(suggestions, slices.DeleteFunc(found, func(name string) bool { return slices.Contains(suggestions, name) })...)
		}
	}
	return suggestions
}

// Jobs returns n different names, as schedulers give them to jobs.
func Jobs(random *rand.Rand, n int) []string {
	names := make([]string, n)
	for i := range names {
		unique := uint32(i) * 0x9E3779B1
		switch draw := random.IntN(10); {
		case draw < 5:
			names[i] = fmt.Sprintf("batch/job-%08x", unique)
		case draw < 7:
			names[i] = fmt.Sprintf("ci/build-%d", i)
		case draw < 9:
			names[i] = fmt.Sprintf("team-%d/%08x-Migrate", random.IntN(300), unique)
		default:
			names[i] = fmt.Sprintf("%s%07x", strings.ToLower(fmt.Sprintf("%X", random.Uint64()))[:4+random.IntN(8)], i)
		}
	}
	return names
}

// Typed returns what somebody might type to find a name: its start, a part, or the whole
// with a few slips.
func Typed(random *rand.Rand, name string) string {
	letters := []rune(name)
	switch end := random.IntN(len(letters) + 1); random.IntN(3) {
	case 0:
		return string(letters[:end])
	case 1:
		return string(letters[random.IntN(end+1):end])
	}
	if _, short, ok := strings.Cut(name, "/"); ok && random.IntN(3) == 0 {
		letters = []rune(short)
	}
	for range random.IntN(5) {
		at, wrong := random.IntN(len(letters)+1), []rune{[]rune(name + "0aé")[random.IntN(len([]rune(name))+3)]}
		letters = slices.Replace(letters, at, min(len(letters), at+random.IntN(2)), wrong[:random.IntN(2)]...)
	}
	return string(letters)
}
