package node

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

func (c *Config) selectDatagramFilter() func(protocol.MessageType) bool {
	if !c.UsesDatagrams {
		return nil
	}
	return replica.AllowsDatagrams
}
