package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"unsafe"
)

// A column is named and typed as in SQL, and holds its values as they are in memory,
// which on a little-endian machine is ClickHouse's Native format.
type column struct {
	name, kind string
	width      int
	values     []byte
}

func columnOf[T uint8 | uint16 | uint32 | uint64 | int64](name, kind string, values []T) column {
	width := int(unsafe.Sizeof(T(0)))
	return column{name, kind, width, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), width*len(values))}
}

// writeNative writes columns to a file in blocks of at most so many rows, and returns
// the table expression that reads it.
func writeNative(path string, blockRows int, columns ...column) (string, error) {
	file, err := os.Create(path)
	if err != nil {
		return "", err
	}
	out, rows := bufio.NewWriter(file), len(columns[0].values)/columns[0].width
	number := func(n int) { _, _ = out.Write(binary.AppendUvarint(nil, uint64(n))) } // Flush returns the error.
	for first := 0; first < rows; first += blockRows {
		n := min(blockRows, rows-first)
		number(len(columns))
		number(n)
		for _, c := range columns {
			for _, text := range []string{c.name, c.kind} {
				number(len(text))
				_, _ = out.WriteString(text)
			}
			_, _ = out.Write(c.values[first*c.width:][:n*c.width])
		}
	}
	var structure []string
	for _, c := range columns {
		structure = append(structure, c.name+" "+c.kind)
	}
	return "file(" + quote(path) + ", Native, " + quote(strings.Join(structure, ", ")) + ")", errors.Join(out.Flush(), file.Close())
}

// quote returns text as an SQL string.
func quote(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(text) + "'"
}
