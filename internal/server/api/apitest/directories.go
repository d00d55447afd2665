package apitest

// GetTokensDirectory returns the directory of the node's token store.
func (n *Node) GetTokensDirectory() string { return n.tokensDirectory }
