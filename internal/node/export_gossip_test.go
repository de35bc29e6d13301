package node

// IsolateGossip drops every packet of the gossip port, and none of the consensus port.
func (n *Node) IsolateGossip() { n.endpoint.SetIsolated(true) }
