package governance

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CheckVersionStep refuses to activate protocol version 5 or a later one before version 4. It is a guard of nodes and
// commands and no rule of the ledger, because the released execution of version 3 enacts any higher version.
func CheckVersionStep(current, next *protocol.Configuration) error {
	if next.IsVersion5() && !current.IsVersion4() {
		return fmt.Errorf("protocol_version is %d, but the ledger runs version %d: activate version %d first", next.ProtocolVersion, current.ProtocolVersion, protocol.Version4)
	}
	return nil
}
