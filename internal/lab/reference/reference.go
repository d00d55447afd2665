// Package reference generates pages of docs/reference from the definitions that the program itself uses.
// cmd/lindqvist/reference_test.go compares and updates the pages.
package reference

import (
	"fmt"
	"strings"
)

// page accumulates Markdown blocks.
type page struct{ blocks []string }

func newPage(title, source string) *page {
	p := &page{}
	p.addBlock("<!-- Generated from %s by `go generate ./cmd/lindqvist`. Do not edit. -->", source)
	p.addBlock("# %s", title)
	return p
}

// addBlock appends a paragraph, heading or code block, unless it is empty.
func (p *page) addBlock(format string, arguments ...any) {
	if block := fmt.Sprintf(format, arguments...); block != "" {
		p.blocks = append(p.blocks, block)
	}
}

var cellEscaper = strings.NewReplacer("|", `\|`, "\n", " ")

// addTable appends a table, unless it has no rows.
func (p *page) addTable(header []string, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	lines := []string{formatRow(header), strings.Repeat("|---", len(header)) + "|"}
	for _, row := range rows {
		lines = append(lines, formatRow(row))
	}
	p.addBlock("%s", strings.Join(lines, "\n"))
}

func formatRow(cells []string) string {
	row := "|"
	for _, cell := range cells {
		row += " " + cellEscaper.Replace(cell) + " |"
	}
	return row
}

func (p *page) String() string { return strings.Join(p.blocks, "\n\n") + "\n" }

func formatCode(text string) string { return "`" + text + "`" }

var fragmentReplacer = strings.NewReplacer(" ", "-", "/", "", "{", "", "}", "", ".", "")

// formatLink returns a link with label to the heading of the same page.
func formatLink(label, heading string) string {
	return fmt.Sprintf("[%s](#%s)", label, fragmentReplacer.Replace(strings.ToLower(heading)))
}
