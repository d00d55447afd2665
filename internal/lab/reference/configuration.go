package reference

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

// settingPattern captures the key and the value, also of a line that is commented out.
var settingPattern = regexp.MustCompile(`^(?:# )?([a-z_]+) = (.+)$`)

// RenderConfiguration returns each key of the default configuration file with its comment.
func RenderConfiguration() (string, error) {
	file := config.GetDefaultFile()
	text, err := file.Encode()
	if err != nil {
		return "", err
	}
	p := newPage("Configuration", "internal/server/config/node.toml.tmpl")
	header := []string{"Key", "Default", "Meaning"}
	var rows [][]string
	var comment []string
	for line := range strings.SplitSeq(string(text), "\n") {
		setting := settingPattern.FindStringSubmatch(line)
		switch {
		case setting != nil && len(comment) == 0:
			return "", fmt.Errorf("the key %s has no comment in node.toml.tmpl", setting[1])
		case setting != nil:
			rows = append(rows, []string{formatCode(setting[1]), formatDefault(setting[1], setting[2]), strings.Join(comment, " ")})
		case strings.HasPrefix(line, "# "):
			comment = append(comment, line[2:])
			continue
		case strings.HasPrefix(line, "["):
			p.addTable(header, rows)
			p.addBlock("## %s", line)
			rows = nil
			fallthrough
		default:
			p.addBlock("%s", strings.Join(comment, "\n"))
		}
		comment = nil
	}
	p.addTable(header, rows)
	return p.String(), nil
}

func formatDefault(key, value string) string {
	// TOML has no empty time, so the file shows an example of epochs_file_time.
	if value == `""` || key == "epochs_file_time" {
		return "none"
	}
	return formatCode(value)
}
