package diskformat

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestMigrationsRunInOrderFromTheStoredVersion(t *testing.T) {
	directory := Directory{FS: vfs.NewMem(), Path: "/", Member: "member-000"}
	var steps []string
	failingStep := "prepare 3"
	for version := 2; version <= 3; version++ {
		newStep := func(name string) func() error {
			return func() error {
				steps = append(steps, fmt.Sprint(name, " ", version))
				if steps[len(steps)-1] == failingStep {
					return errors.New("injected failure")
				}
				return nil
			}
		}
		directory.Migrations = append(directory.Migrations, Migration{newStep("prepare"), newStep("clean")})
	}
	requireMigration := func(directory Directory, expectedSteps, expectedError string) {
		t.Helper()
		steps = nil
		err := directory.Migrate()
		if actual := strings.Join(steps, ", "); actual != expectedSteps || !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Fatalf("expected steps %q and error %q, actual %q and %v", expectedSteps, expectedError, actual, err)
		}
	}
	requireMigration(directory, "prepare 2, clean 2, prepare 3", "disk format 3: injected failure")
	if err := directory.MigrateTo(2); err != nil {
		t.Fatalf("MigrateTo(2) reached the failing step of format 3: %v", err)
	}
	failingStep = ""
	requireMigration(directory, "clean 2, prepare 3, clean 3", "<nil>")
	requireMigration(directory, "clean 2, clean 3", "<nil>")
	directory.Migrations = directory.Migrations[:1]
	requireMigration(directory, "", "has disk format 3, but this release reads formats up to 2")
	directory.Member = "member-001"
	requireMigration(directory, "", "check data_directory")
}
