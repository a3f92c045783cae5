package packed

import (
	"math/rand/v2"
	"slices"
	"testing"
)

type triple [3]uint64

func appendTriples(rows []triple, columns int) []byte {
	return AppendTable(nil, rows, columns, func(rows []triple, into []Column) {
		for i, row := range rows {
			for c := range into {
				into[c][i] = row[c]
			}
		}
	})
}

func readTriples(data []byte, columns int) ([]triple, bool) {
	r := Reader{Rest: data}
	rows := ReadTable(&r, nil, columns, func(rows []triple, from []Column) {
		for i := range rows {
			for c := range from {
				rows[i][c] = from[c][i]
			}
		}
	})
	return rows, r.Done()
}

func randomTriples(random *rand.Rand) []triple {
	rows := make([]triple, random.IntN(1<<random.IntN(10)))
	for c := range len(triple{}) {
		usual, rare := random.IntN(65), random.IntN(65)
		for i := range rows {
			rows[i][c] = random.Uint64() >> usual
			if random.IntN(10) == 0 {
				rows[i][c] = random.Uint64() >> rare
			}
		}
	}
	return rows
}

func TestTablesOfAnyWidthsSurviveAndNoCutOneIsTaken(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		rows := randomTriples(random)
		data := appendTriples(rows, 3)
		if got, ok := readTriples(data, 3); !ok || !slices.Equal(got, rows) {
			t.Fatalf("got %v, want %v", got, rows)
		}
		cut := random.IntN(len(data))
		if _, ok := readTriples(data[:cut], 3); ok {
			t.Fatalf("the first %d of %d bytes were taken for a table", cut, len(data))
		}
	}
}

// Replicas on any processor must write the same files.
func TestVectorsChangeNoByte(t *testing.T) {
	had, random := hasVectors, rand.New(rand.NewPCG(1, 3))
	defer func() { hasVectors = had }()
	for range 2000 {
		rows := randomTriples(random)
		hasVectors = had
		data := appendTriples(rows, 3)
		hasVectors = false
		if got, _ := readTriples(data, 3); !slices.Equal(got, rows) || !slices.Equal(appendTriples(rows, 3), data) {
			t.Fatalf("%v is coded otherwise without vectors", rows)
		}
	}
}

func TestANewColumnIsZeroInOldTablesAndAnUnknownOneIsRefused(t *testing.T) {
	rows := []triple{{1, 2, 3}}
	if _, ok := readTriples(appendTriples(rows, 3), 2); ok {
		t.Error("a column was dropped in silence")
	}
	if got, ok := readTriples(appendTriples(rows, 2), 3); !ok || got[0] != (triple{1, 2, 0}) {
		t.Errorf("got %v", got)
	}
}

func TestOneLargeValueDoesNotWidenItsColumn(t *testing.T) {
	rows := slices.Repeat([]triple{{1}}, ChunkRows)
	rows[7][0] = 1 << 40
	if size := len(appendTriples(rows, 3)); size > 32 {
		t.Fatalf("the table takes %d bytes", size)
	}
}

func FuzzTable(f *testing.F) {
	f.Add(appendTriples([]triple{{1, 0, 1 << 60}, {2, 0, 1}}, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, ok := readTriples(data, 3)
		if again, _ := readTriples(appendTriples(rows, 3), 3); ok && !slices.Equal(again, rows) {
			t.Fatalf("%v comes back as %v", rows, again)
		}
	})
}
