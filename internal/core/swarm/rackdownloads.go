package swarm

// GetRackFraction returns the highest share of the pieces of id on this node and its neighbors, of those that are downloading it. It is -1 if none is.
func (n *Node) GetRackFraction(id ContentID) float64 {
	fraction := -1.0
	if c := n.contentsByID[id]; c != nil && c.isIncomplete() {
		fraction = c.GetFraction()
	}
	for _, r := range n.neighbors {
		if holding := r.inventory.GetHolding(uint64(id)); holding != nil && holding.IsIncomplete() {
			fraction = max(fraction, holding.GetFraction())
		}
	}
	return fraction
}
