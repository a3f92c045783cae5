package report

import (
	"strings"

	"github.com/rivo/uniseg"
)

// A table is rows of cells under headers. A header that starts with ">" is of a
// column of numbers, set flush right. A column with no text in it is left out.
type table struct {
	mark
	marks   []mark // If the rows differ, one for each.
	headers []string
	rows    [][]string
	// total counts the rows that exist, of which the answer may hold only some.
	total int
}

// A mark goes before a row, so that the row keeps its meaning through grep.
type mark struct {
	tone tone
	sign string
}

var (
	doubtMark   = mark{unsure, "?"}
	failingMark = mark{alarm, "!"}
)

// tabulate makes a table with a row for each item.
func tabulate[T any](items []T, headers []string, row func(T) []string) table {
	t := table{headers: headers, total: len(items)}
	for _, item := range items {
		t.rows = append(t.rows, row(item))
	}
	return t
}

// of says that the rows are the first of total.
func (t table) of(total int) table {
	t.total = max(total, len(t.rows))
	return t
}

// doubted marks each row as one that may not be a real call.
func (t table) doubted() table {
	t.mark = doubtMark
	return t
}

// section prints a table under a heading, unless it has nothing to tell.
func (p *Page) section(t table, format string, args ...any) {
	if t.total == 0 {
		return
	}
	p.heading(t.tone, format, args...)
	p.table(t)
}

func (p *Page) table(t table) {
	t = t.labelled(p.labels)
	rows := t.rows
	if p.opts.Rows > 0 && len(rows) > p.opts.Rows {
		rows = rows[:p.opts.Rows]
	}
	if len(rows) > 0 {
		widths := t.widths(rows)
		p.line(faint, "  %s", t.layout(t.titles(), widths))
		for i, row := range rows {
			m := t.mark
			if t.marks != nil {
				m = t.marks[i]
			}
			p.line(m.tone, "%-2s%s", m.sign, t.layout(row, widths))
		}
	}
	if hidden := t.total - len(rows); hidden > 0 {
		p.line(faint, "  ... %s hidden; --limit 0 shows all", several(hidden, "more row"))
	}
}

func (t table) titles() []string {
	titles := make([]string, len(t.headers))
	for i, header := range t.headers {
		titles[i] = strings.TrimPrefix(header, ">")
	}
	return titles
}

func (t table) widths(rows [][]string) []int {
	widths := make([]int, len(t.headers))
	for i, title := range t.titles() {
		for _, row := range rows {
			if row[i] != "" {
				widths[i] = max(widths[i], len(title), uniseg.StringWidth(Safe(row[i])))
			}
		}
	}
	return widths
}

func (t table) layout(row []string, widths []int) string {
	var cells []string
	for i, cell := range row {
		if widths[i] == 0 {
			continue
		}
		cell = Safe(cell)
		padding := strings.Repeat(" ", widths[i]-uniseg.StringWidth(cell))
		if strings.HasPrefix(t.headers[i], ">") {
			cells = append(cells, padding+cell)
		} else {
			cells = append(cells, cell+padding)
		}
	}
	return strings.TrimRight(strings.Join(cells, "  "), " ")
}

// partition divides rows, keeping their order.
func partition[Row any](rows []Row, test func(Row) bool) (passed, failed []Row) {
	for _, row := range rows {
		if test(row) {
			passed = append(passed, row)
		} else {
			failed = append(failed, row)
		}
	}
	return passed, failed
}
