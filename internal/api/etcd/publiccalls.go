package etcd

import (
	"container/list"
	"sync"
	"time"
)

const (
	// maxPublicCalls bounds the open calls that need no token. They do not count toward maxOpenCalls.
	maxPublicCalls = 10_000
	// maxPublicRequestSize holds a name and a token, and needs no reservation while it arrives.
	maxPublicRequestSize = unmeteredSize / 2
)

// publicCalls bounds the number and the duration of the calls that need no token. At the limit it ends
// the oldest, because a refusal would let unfinished calls keep every client from authenticating.
type publicCalls struct {
	mutex sync.Mutex
	// connections has the *connection of each open call, oldest first.
	connections list.List
}

// addCall counts a call of client until remove is called.
func (p *publicCalls) addCall(client *connection) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections.Len() >= maxPublicCalls {
		p.connections.Remove(p.connections.Front()).(*connection).abort()
	}
	element, timer := p.connections.PushBack(client), time.AfterFunc(handshakeTimeout, client.abort)
	return func() {
		timer.Stop()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.connections.Remove(element)
	}
}
