package testtier

import (
	"os"
	"path/filepath"
	"testing"
)

// ReleasesVariable names a directory that has the source of each earlier release in VERSION, and its programs in VERSION/bin.
const ReleasesVariable = "LINDQVIST_RELEASES"

// RequireRelease returns the path of the lindqvist executable of a release such as "0.3.0". It skips the test outside
// the full tier and if ReleasesVariable is unset, and fails it if that directory lacks the release.
func RequireRelease(t testing.TB, version string) string {
	t.Helper()
	RequireFull(t)
	directory := os.Getenv(ReleasesVariable)
	if directory == "" {
		t.Skipf("run .ci/build-releases DIRECTORY, and set %s=DIRECTORY", ReleasesVariable)
	}
	path := filepath.Join(directory, version, "bin", "lindqvist")
	if _, err := os.Stat(path); err != nil {
		t.Fatalf("%s=%s lacks release %s: %v", ReleasesVariable, directory, version, err)
	}
	return path
}
