package receiver

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// untrustedLog records that sources send data of a signer that this node does not trust, while its head stays the same.
// That lasts for as long as this node has dropped an authority and they have not. The log stays in use meanwhile,
// because the node may be the one that is behind in a rotation.
type untrustedLog struct {
	head            block.Position
	firstAt, lastAt time.Duration
	isKnown         bool
}

func (u *untrustedLog) recordRefusal(now time.Duration, head block.Position) {
	if !u.isKnown || u.head != head {
		*u = untrustedLog{head: head, firstAt: now, isKnown: true}
	}
	u.lastAt = now
}

// isBlockedByLog reports whether the head has stayed the same through two exclusions of untrusted sources.
func (c *Core) isBlockedByLog() bool {
	untrusted := &c.attempt.untrustedLog
	return untrusted.head == c.local.Head && untrusted.lastAt-untrusted.firstAt >= 2*untrustedExclusion
}
