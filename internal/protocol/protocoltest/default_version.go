package protocoltest

import (
	"cmp"
	"fmt"
	"os"
	"strconv"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// VersionVariable names the environment variable that selects the protocol version of NewFixture, so that CI can
// repeat the tests on the previous version. A test of a rule that this version lacks must name its own.
const VersionVariable = "LINDQVIST_TEST_PROTOCOL_VERSION"

// GetDefaultVersion returns the value of VersionVariable, or else protocol.LatestVersion.
func GetDefaultVersion() uint32 {
	version, err := strconv.ParseUint(cmp.Or(os.Getenv(VersionVariable), strconv.Itoa(protocol.LatestVersion)), 10, 32)
	if err != nil {
		panic(fmt.Errorf("%s: %w", VersionVariable, err))
	}
	return uint32(version)
}
