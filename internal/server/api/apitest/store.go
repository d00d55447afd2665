package apitest

import "github.com/lindqvist-cooperative/ledger/internal/storage/statestore"

// GetStore returns the node's state store.
func (n *Node) GetStore() *statestore.Store { return n.store }
