package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const (
	modulePrefix   = "github.com/lindqvist-cooperative/ledger/"
	internalPrefix = modulePrefix + "internal/"
	// importEdgesFormat makes `go list` print each import as IMPORTER>IMPORTED.
	importEdgesFormat = `{{range .Imports}}{{$.ImportPath}}>{{.}} {{end}}`
)

// layers lists the first directories of the packages, from the lowest layer to the highest. A package
// may import only its own layer and lower ones.
var layers = []string{
	"protocol", "core", "replica", "platform", "storage", "transport", "recovery",
	"receipt", "client", "paymentfile", "server", "tools", "lab", "cmd",
}

func getLayer(t *testing.T, importPath string) int {
	t.Helper()
	directory, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(importPath, internalPrefix), modulePrefix), "/")
	layer := slices.Index(layers, directory)
	if layer < 0 {
		t.Fatalf("%s is in no layer", importPath)
	}
	return layer
}

func TestPublicPackagesDependOnlyOnProtocolAndCore(t *testing.T) {
	for _, name := range []string{"client", "receipt"} {
		for _, dependency := range listFields(t, `{{join .Deps " "}}`, modulePrefix+name) {
			if strings.HasPrefix(dependency, internalPrefix) && getLayer(t, dependency) > slices.Index(layers, "core") {
				t.Errorf("%s depends on %s", name, dependency)
			}
		}
	}
}

func TestImportsPointToLowerLayers(t *testing.T) {
	for _, edge := range listFields(t, importEdgesFormat, "../../...") {
		importer, imported, _ := strings.Cut(edge, ">")
		if strings.HasPrefix(imported, modulePrefix) && getLayer(t, imported) > getLayer(t, importer) {
			t.Errorf("%s imports %s, which is in a higher layer", importer, imported)
		}
	}
}

// listFields returns the words that `go list` prints for format.
func listFields(t *testing.T, format, importPath string) []string {
	t.Helper()
	command := exec.Command("go", "list", "-f", format, importPath)
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list %s: %v", importPath, err)
	}
	return strings.Fields(string(output))
}

func TestLabIsNotLinked(t *testing.T) {
	for _, dependency := range listFields(t, `{{join .Deps " "}}`, ".") {
		if strings.HasPrefix(dependency+"/", internalPrefix+"lab/") || dependency == internalPrefix+"protocol/protocoltest" || dependency == "net/http/pprof" {
			t.Errorf("lindqvist links %s", dependency)
		}
	}
}

func TestDeterministicPackagesImportNoSystemAccess(t *testing.T) {
	for _, layer := range []string{"core", "replica"} {
		for _, edge := range listFields(t, importEdgesFormat, internalPrefix+layer+"/...") {
			importer, imported, _ := strings.Cut(strings.TrimPrefix(edge, internalPrefix), ">")
			root, _, _ := strings.Cut(imported, "/")
			// The replica's filters and caches also run on the goroutines that read the connections.
			allowsLocks := layer == "replica" || importer == "core/invariant" || strings.HasSuffix(importer, "test")
			if slices.Contains([]string{"net", "os", "syscall"}, root) || imported == "crypto/rand" || (root == "sync" && !allowsLocks) {
				t.Errorf("%s imports %s", importer, imported)
			}
		}
	}
}
