package protocol

// IsSubscriber reports whether node receives the blocks of this epoch filtered, with only its member's envelopes.
// From protocol version 4 on, every node without a role does. Any other node is a holder, and receives them whole.
func (c *Configuration) IsSubscriber(node MemberIndex) bool {
	return c.IsVersion4() && !c.HasRole(node)
}

// GetRegionHolders returns the holders of a region in ascending order.
func (c *Epoch) GetRegionHolders(region string) []MemberIndex { return c.regionHolders[region] }

func (c *Epoch) indexHolders() {
	if !c.IsVersion4() {
		c.Holders, c.regionHolders = c.Peers, c.regionPeers
		return
	}
	c.regionHolders = map[string][]MemberIndex{}
	for _, node := range c.Peers {
		if region := c.Members[node].Region; c.HasRole(node) {
			c.Holders, c.regionHolders[region] = append(c.Holders, node), append(c.regionHolders[region], node)
		}
	}
}
