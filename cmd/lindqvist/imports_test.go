package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const internalPrefix = "github.com/lindqvist-cooperative/ledger/internal/"

func listPackages(t *testing.T, field, importPath string) []string {
	t.Helper()
	command := exec.Command("go", "list", "-f", `{{join .`+field+` "\n"}}`, importPath)
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list %s: %v", importPath, err)
	}
	return strings.Fields(string(output))
}

func TestLabIsNotLinked(t *testing.T) {
	for _, dependency := range listPackages(t, "Deps", ".") {
		if strings.HasPrefix(dependency+"/", internalPrefix+"lab/") || dependency == internalPrefix+"protocol/protocoltest" || dependency == "net/http/pprof" {
			t.Errorf("lindqvist links %s", dependency)
		}
	}
}

func TestDeterministicPackagesImportNoSystemAccess(t *testing.T) {
	for _, name := range []string{"dag", "finality", "ledger", "consensus", "catchup"} {
		for _, imported := range listPackages(t, "Imports", internalPrefix+name) {
			root, _, _ := strings.Cut(imported, "/")
			if slices.Contains([]string{"net", "os", "sync", "syscall"}, root) || imported == "crypto/rand" {
				t.Errorf("%s imports %s", name, imported)
			}
		}
	}
}
