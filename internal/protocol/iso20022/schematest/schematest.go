// Package schematest validates documents against the public ISO 20022 schemas, which are outside the repository.
package schematest

import (
	"bytes"
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// AssertValid runs xmllint with DEFINITION.xsd from the directory in LINDQVIST_ISO20022_SCHEMAS, by default shared/iso20022
// beside the repository of a package three levels deep. Without either, it skips only its own subtest.
func AssertValid(t *testing.T, definition string, document []byte) {
	t.Helper()
	t.Run(definition, func(t *testing.T) {
		schemaPath := filepath.Join(cmp.Or(os.Getenv("LINDQVIST_ISO20022_SCHEMAS"), "../../../../shared/iso20022"), definition+".xsd")
		command := exec.CommandContext(t.Context(), "xmllint", "--noout", "--nonet", "--schema", schemaPath, "-")
		if _, err := os.Stat(schemaPath); err != nil || command.Err != nil {
			t.Skipf("schema validation needs xmllint and %s", schemaPath)
		}
		command.Stdin = bytes.NewReader(document)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Errorf("%v: %s\n%s", err, output, document)
		}
	})
}
