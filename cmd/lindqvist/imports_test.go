package main

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const (
	modulePrefix   = "github.com/lindqvist-cooperative/ledger/"
	internalPrefix = modulePrefix + "internal/"
)

// layers lists the packages from the lowest layer to the highest. A package is in the layer of its
// longest listed prefix, and may import only its own layer and lower ones.
var layers = [][]string{
	{"codec", "protocol", "csvtable", "iso20022", "memo", "api/operationbuilder"}, // Formats.
	{"dag", "finality", "governance", "ledger", "catchup", "submission"},          // State machines.
	{"consensus", "receiptbuilder"},                                               // Their composition.
	{"storage", "transport", "broadcast", "backup"},                               // Disk and network.
	{"snapshot", "submission/outbox"},                                             // Services.
	{"client", "receipt", "audit", "paymentfile", "governance/administration"},    // Client side.
	{"api", "console"},               // HTTP.
	{"node"},                         // The running node.
	{"config", "ceremony", "devnet"}, // Its files.
	{"cli"},                          // Commands.
	{"lab", "cmd", "faulttest", "compatibility"}, // Programs and system tests.
}

func getLayer(t *testing.T, importPath string) int {
	t.Helper()
	name := strings.TrimPrefix(strings.TrimPrefix(importPath, internalPrefix), modulePrefix)
	for ; name != "."; name = path.Dir(name) {
		if layer := slices.IndexFunc(layers, func(names []string) bool { return slices.Contains(names, name) }); layer >= 0 {
			return layer
		}
	}
	t.Fatalf("%s is in no layer", importPath)
	return 0
}

func TestImportsPointToLowerLayers(t *testing.T) {
	for _, edge := range listFields(t, `{{range .Imports}}{{$.ImportPath}}>{{.}} {{end}}`, "../../...") {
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
	for _, name := range []string{"dag", "finality", "ledger", "consensus", "catchup", "governance", "submission"} {
		for _, imported := range listFields(t, `{{join .Imports " "}}`, internalPrefix+name) {
			root, _, _ := strings.Cut(imported, "/")
			if slices.Contains([]string{"net", "os", "sync", "syscall"}, root) || imported == "crypto/rand" {
				t.Errorf("%s imports %s", name, imported)
			}
		}
	}
}
